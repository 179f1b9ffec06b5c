package containers

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// version1ID is an allocation of the saved host that no interface has.
const version1ID = "cni/network/container/eth0"

// startVersion1Host starts a host on a log of cluster version 1, without a mirror. lastBootID is what
// the previous release has recorded beside that log.
func startVersion1Host(t *testing.T, lastBootID string) *host {
	flags := []string{"--cidr", "10.32.0.0/23", "--name", "a-1", "--listen", "127.0.0.1:0"}
	host := newHost(t, nil, slices.Concat(fastCollection, flags)...)
	require.NoError(t, os.CopyFS(host.dataDirectory, os.DirFS("../compatibility/testdata/format-1/a-1")))
	host.runRinglet("adopt-state", "--data-dir", host.dataDirectory)
	require.NoError(t, os.WriteFile(filepath.Join(host.dataDirectory, "last-boot"), []byte(lastBootID), 0o600))
	host.startDaemon()
	return host
}

func TestLostMirrorAtClusterVersion1IsNoReboot(t *testing.T) {
	runIsolated(t, nil, func() {
		bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
		require.NoError(t, err)
		host := startVersion1Host(t, strings.TrimSpace(string(bootID)))
		host.runRinglet("confirm-state")
		host.awaitCollections()
		require.Contains(t, host.listAllocations(), version1ID)
	})
}

func TestMigrationKeepsTheEarlierBootOfVersion1Allocations(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startVersion1Host(t, "00000000-0000-4000-8000-000000000002")
		host.stopWithSignal(os.Kill)
		host.startDaemon()
		host.runRinglet("confirm-state")
		waitUntil(t, "the allocation is collected", func() bool { return host.listAllocations()[version1ID] == "" })
	})
}
