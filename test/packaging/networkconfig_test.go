package packaging

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// containerd and CRI-O use the first file by name.
func TestManualInstallsTheNetworkConfigBetweenMultusAndTheRuntimesDefaults(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cni.md")
	require.NoError(t, err)
	match := regexp.MustCompile(`sudo install .*\.conflist /etc/cni/net\.d/(\S+)`).FindStringSubmatch(string(manual))
	require.NotNil(t, match)
	require.Greater(t, match[1], "00-multus.conflist")
	for _, name := range []string{"10-containerd-net.conflist", "10-crio-bridge.conflist", "100-crio-bridge.conf"} {
		require.Less(t, match[1], name)
	}
}
