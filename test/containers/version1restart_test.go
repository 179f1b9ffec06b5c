package containers

import (
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const vanishedID, returnedID = "cni/pods/vanished/eth0", "cni/pods/returned/eth0"

// rebootAtClusterVersion1 returns a host that has vanishedID and returnedID from an earlier boot, and collects from its next start.
func rebootAtClusterVersion1(t *testing.T) *host {
	host := newHost(t, nil, "--cidr", "10.32.0.0/23", "--name", "a-1", "--listen", "127.0.0.1:0")
	require.NoError(t, os.CopyFS(host.dataDirectory, os.DirFS("../compatibility/testdata/format-1/a-1")))
	host.runRinglet("adopt-state", "--data-dir", host.dataDirectory)
	host.startDaemon()
	host.runRinglet("confirm-state")
	host.waitUntilServing()
	host.runRinglet("allocate", vanishedID)
	host.runRinglet("allocate", returnedID)
	bootIDPath := t.TempDir() + "/boot_id"
	require.NoError(t, os.WriteFile(bootIDPath, []byte("00000000-0000-4000-8000-000000000002\n"), 0o600))
	runCommand(t, "mount", "--bind", bootIDPath, "/proc/sys/kernel/random/boot_id")
	host.rebootMachine()
	host.arguments = slices.Concat(host.arguments, fastCollection)
	return host
}

func TestRestartAtClusterVersion1KeepsTheBootOfEachAllocation(t *testing.T) {
	runIsolated(t, nil, func() {
		host := rebootAtClusterVersion1(t)
		host.runRinglet("allocate", returnedID)
		host.stopWithSignal(syscall.SIGTERM)
		host.restartDaemon()
		waitUntil(t, "the allocation is collected", func() bool { return host.listAllocations()[vanishedID] == "" })
		host.awaitCollections()
		require.Contains(t, host.listAllocations(), returnedID)
	})
}

// An older release neither reads nor removes the file.
func TestBootsThatWereSavedBeforeAnotherDaemonRanAreIgnored(t *testing.T) {
	runIsolated(t, nil, func() {
		host := rebootAtClusterVersion1(t)
		host.stopWithSignal(syscall.SIGTERM)
		path := host.runtimeDirectory + "/allocation-boots.json"
		require.NoError(t, os.Rename(path, path+".hidden"))
		arguments := host.arguments
		host.arguments = arguments[:len(arguments)-len(fastCollection)]
		host.restartDaemon()
		host.runRinglet("allocate", returnedID)
		require.NoError(t, os.Rename(path+".hidden", path))
		host.arguments = arguments
		host.restartDaemon()
		host.awaitCollections()
		require.Contains(t, host.listAllocations(), returnedID)
	})
}

func TestKillAtClusterVersion1KeepsTheBootOfEachAllocation(t *testing.T) {
	for name, releasesFirst := range map[string]bool{"repeated": false, "recreated": true} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, nil, func() {
				host := rebootAtClusterVersion1(t)
				if releasesFirst {
					host.runRinglet("release", returnedID)
				}
				host.runRinglet("allocate", returnedID)
				host.stopWithSignal(syscall.SIGKILL)
				host.restartDaemon()
				waitUntil(t, "the allocation is collected", func() bool { return host.listAllocations()[vanishedID] == "" })
				host.awaitCollections()
				require.Contains(t, host.listAllocations(), returnedID)
			})
		})
	}
}
