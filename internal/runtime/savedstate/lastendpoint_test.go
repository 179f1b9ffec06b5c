package savedstate

import (
	"log/slog"
	"os"
	"testing"

	"ringlet/internal/platform/storage"

	"github.com/stretchr/testify/require"
)

func TestLastAliveThatAPowerLossHasZeroedNamesNoEndpoint(t *testing.T) {
	for content, expected := range map[string]string{
		string(make([]byte, 16)): "",
		"192.0.2.1:7946":         "192.0.2.1:7946",
		"[2001:db8::1]:7946":     "[2001:db8::1]:7946",
		"a-001.example.com:7946": "a-001.example.com:7946",
	} {
		options := storage.Options{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir()}
		rebooted, err := Open(options, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(rebooted.getLastAlivePath(), []byte(content), 0o600))
		require.Equal(t, expected, rebooted.LoadProgress().LastEndpoint)
		require.NoError(t, rebooted.Close())
	}
}
