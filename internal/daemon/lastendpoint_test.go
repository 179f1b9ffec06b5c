package daemon

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLastAliveThatAPowerLossHasZeroedNamesNoEndpoint(t *testing.T) {
	for content, expected := range map[string]string{
		string(make([]byte, 16)): "",
		"192.0.2.1:7946":         "192.0.2.1:7946",
		"[2001:db8::1]:7946":     "[2001:db8::1]:7946",
		"a-001.example.com:7946": "a-001.example.com:7946",
	} {
		var config Config
		config.Storage.DataDirectory, config.Storage.RuntimeDirectory = t.TempDir(), t.TempDir()
		rebooted := &instance{config: &config}
		require.NoError(t, os.WriteFile(rebooted.getLastAlivePath(), []byte(content), 0o600))
		require.Equal(t, expected, rebooted.loadProgress().LastEndpoint)
	}
}
