package cli_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

func TestUnknownSubcommandFails(t *testing.T) {
	for _, parent := range []string{"block", "key", "cluster-version"} {
		require.Contains(t, runCommand(t, 1, parent, "enable-ip6", "--config", os.DevNull), `unknown command "enable-ip6"`)
	}
}

func TestUsageErrorBeforeTheJSONFlagIsPrintedAsJSON(t *testing.T) {
	for _, arguments := range [][]string{{"statsu", "--json"}, {"status", "--unknown", "--json"}} {
		require.Contains(t, decodeOutput[api.Error](t, runCommand(t, 1, arguments...)).Message, "unknown")
	}
}
