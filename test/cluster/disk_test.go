package cluster_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/cluster"
)

// diskFaults are applied after a snapshot and later allocations.
var diskFaults = map[string]func(*cluster.Host) error{
	"restored": (*cluster.Host).RestoreDisk,
	"wiped":    (*cluster.Host).WipeDisk,
}

// A host that restarts or reboots while cut off keeps its allocations and serves.
func TestIsolatedHostServesAfterReboot(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	host := f.FindHost("a3")
	f.isolateHosts(host.Name)
	f.startContainers(host, 10)
	f.startContainers(f.startServing(host), 10)
	require.NoError(t, host.Reboot(f.newContext()))
	require.NoError(t, host.WaitUntilServing(f.newContext()))
	f.startContainers(host, 10)
	f.requireAllocationsKept(host)
}

// A data directory is cloned, and both copies run, split and then connected.
func TestClonedDataDirectory(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 3)
	original, clone := f.FindHost("a3"), f.addHost("a4")
	f.startContainers(original, 10)
	require.NoError(t, cluster.ReplaceDirectory(clone.DataDirectory, original.DataDirectory))
	clone.Flags["name"] = original.Name
	f.isolateHosts(clone.Name)
	require.NoError(t, clone.Start(f.newContext()))
	f.exhaustSpace(clone)
	f.startContainers(original, 10)

	require.NoError(t, f.Heal())
	require.NoError(t, clone.WaitUntilServing(f.newContext()))
	f.startContainers(clone, 10)
	f.startContainers(original, 10)
	f.requireWholeBlockUsable(clone)
	f.requireAllocationsKept(original)
}

// Every data directory is deleted or rolled back while containers run,
// under a stopped or a running daemon. The containers keep their addresses.
func TestDamagedDataDirectories(t *testing.T) {
	t.Parallel()
	for name, damageDisk := range diskFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startCluster(t, 3)
			for _, host := range f.Hosts() {
				require.NoError(t, host.SnapshotDisk())
				f.startContainers(host, 20)
			}
			f.startContainers(f.FindHost("a1"), 200)
			require.NoError(t, f.FindHost("a1").Kill())
			for _, host := range f.Hosts() {
				require.NoError(t, damageDisk(host))
			}
			for _, host := range f.Hosts() {
				f.requireAllocationsKept(f.startServing(host))
			}
			f.requireWholeBlockUsable(f.FindHost("a2"))
		})
	}
}

// A host gives space away, then reboots, cut off, from an older or an
// empty disk. It reissues nothing, then or after it has heard from its peers.
func TestRebootWithStaleDisk(t *testing.T) {
	t.Parallel()
	for name, damageDisk := range diskFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := startCluster(t, 3)
			stale, recipient := f.FindHost("a1"), f.FindHost("a2")
			require.NoError(t, stale.SnapshotDisk())
			f.startContainers(stale, 20)
			f.requireWholeBlockUsable(recipient)

			f.isolateHosts(stale.Name)
			require.NoError(t, stale.Kill())
			require.NoError(t, damageDisk(stale))
			require.NoError(t, stale.Reboot(f.newContext()))
			f.exhaustSpace(stale)

			require.NoError(t, f.Heal())
			require.NoError(t, stale.WaitUntilServing(f.newContext()))
			require.Len(t, stale.Identities(), 2)
			f.releaseContainers(recipient)
			f.requireWholeBlockUsable(stale)
		})
	}
}
