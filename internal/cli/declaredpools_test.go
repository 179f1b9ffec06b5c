package cli_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestPoolRemoveRefusesAPoolThatTheChartDeclares(t *testing.T) {
	const refusal = "the chart's value pools declares"
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(api.GetDeclaredPoolsPath(directory), []byte("batch\npayments\n"), 0o600))
	require.Contains(t, runCommand(t, 1, "pool", "remove", "payments", "--runtime-dir", directory), refusal)
	require.NotContains(t, runCommand(t, 1, "pool", "remove", "pay", "--runtime-dir", directory), refusal)
}
