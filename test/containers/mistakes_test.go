package containers

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
)

// Docker puts an address on its interface long after its request, and lists the endpoint only then.
func TestAddressOfAStartingContainerIsNotReusedAfterAManualRelease(t *testing.T) {
	for name, release := range map[string]func(h *host, id string){
		"release": func(h *host, id string) { h.runRinglet("release", id) },
		"gc": func(h *host, _ string) {
			require.Len(h.t, h.collectGarbage("", "--runtime", "docker"), 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
				host := startStandardHost(t, smallBlock, "--docker")
				host.fillBlock(smallBlockCapacity - 1)
				startContainerd(t)
				startDockerd(t)
				id, address := host.requestDockerAddress(smallBlock, "")
				release(host, id)
				require.Contains(t, host.failRinglet("allocate", "next"), "no_space")

				namespace := netnstest.Create(t, "/run", "started")
				namespace.AddInterface(address)
				require.Contains(t, host.failRinglet("allocate", "next"), "no_space")
				namespace.Unmount()
				waitForSuccess(t, host.formatCommand("allocate", "next")...)
			})
		})
	}
}

// startTwoHosts returns a host that sees no namespace, and one that sees all.
func startTwoHosts(t *testing.T) (remote, local *host) {
	flags := []string{"--cidr", smallBlock, "--join", "127.0.0.1:6790"}
	remote = startHost(t, nil, append(flags, "--name", "a-001", "--listen", "127.0.0.1:6790", "--scan", "off")...)
	remote.runRinglet("init")
	local = startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791")...)
	local.waitUntilServing()
	return remote, local
}

func TestPlanChangeIsRefusedWhileAnotherHostHasOneOfItsAddresses(t *testing.T) {
	runIsolated(t, nil, func() {
		remote, local := startTwoHosts(t)
		container := netnstest.Create(t, "/run", "container")
		container.AddInterface("10.8.0.5")
		container.Run("ip", "address", "add", "10.8.0.1", "dev", "eth0")
		require.Contains(t, remote.failRinglet("block", "add", addedBlock), `has: 10.8.0.5 on host "a-002";`)
		require.NotContains(t, remote.runRinglet("block", "list"), addedBlock)
		remote.runRinglet("block", "add", addedBlock, "--exclude", "10.8.0.5")

		// A container that has its allocation prevents nothing.
		waitForSuccess(t, local.formatCommand("allocate", "web", "--address", "10.8.0.9")...)
		container.Run("ip", "address", "add", "10.8.0.9", "dev", "eth0")
		waitForSuccess(t, remote.formatCommand("reserve", "10.8.0.8/29")...)
		router := netnstest.Create(t, "/run", "router")
		router.AddInterface("10.8.0.10")
		require.Contains(t, remote.failRinglet("unreserve", "10.8.0.8/29"), `has: 10.8.0.10 on host "a-002";`)
		require.Contains(t, remote.failRinglet("reserve", "--static", "10.8.0.8/29"), `has: 10.8.0.10 on host "a-002";`)
		destroyNamespace(t, router)
		remote.runRinglet("unreserve", "10.8.0.8/29")
	})
}

func TestLostIdentityIsNotReclaimedWhileItsContainersRun(t *testing.T) {
	runIsolated(t, nil, func() {
		remote, local := startTwoHosts(t)
		third := startHost(t, nil, "--cidr", smallBlock, "--join", "127.0.0.1:6790", "--name", "a-003", "--listen", "127.0.0.1:6792", "--scan", "off")
		third.waitUntilServing()
		waitUntil(t, "all three hosts vote", func() bool { return strings.Count(remote.readSocket("/v1/members"), `"voter":true`) == 3 })
		container := netnstest.Create(t, "/run", "container")
		address := local.addContainer(pluginCall{containerID: "web", namespacePath: container.Path})
		container.AddInterface(address)
		var status struct {
			HostID string `json:"host_id"`
		}
		require.NoError(t, local.getJSON("/v1/status", &status))
		local.stopWithSignal(os.Kill)
		require.NoError(t, os.RemoveAll(local.dataDirectory))
		local.rebootMachine()

		expected := address + ` on host "a-002"`
		require.Contains(t, remote.failRinglet("reclaim", status.HostID, "--destroyed"), expected)
		container.Unmount()
		waitForSuccess(t, remote.formatCommand("reclaim", status.HostID, "--destroyed")...)
		waitForSuccess(t, remote.formatCommand("allocate", "next", "--address", address)...)
	})
}

func TestRebootAfterTheMigrationOfVersion1LeaksNothing(t *testing.T) {
	runIsolated(t, nil, func() {
		const name = "a-1"
		host := newHost(t, nil, slices.Concat(fastCollection, []string{"--cidr", "10.32.0.0/23", "--name", name, "--listen", "127.0.0.1:0"})...)
		require.NoError(t, os.CopyFS(host.dataDirectory, os.DirFS("../compatibility/testdata/format-1/"+name)))
		host.runRinglet("adopt-state", "--data-dir", host.dataDirectory)
		host.startDaemon()
		host.runRinglet("confirm-state")
		host.waitUntilServing()
		require.Contains(t, host.runRinglet("cluster-version"), "The cluster version is 4.")
		const id = "cni/pods/vanished/eth0"
		host.runRinglet("allocate", id)
		host.restartDaemon()
		host.awaitCollections()
		require.Contains(t, host.listAllocations(), id, "a sandbox can have an address that the kernel does not show")

		bootIDPath := t.TempDir() + "/boot_id"
		require.NoError(t, os.WriteFile(bootIDPath, []byte("00000000-0000-4000-8000-000000000002\n"), 0o600))
		runCommand(t, "mount", "--bind", bootIDPath, "/proc/sys/kernel/random/boot_id")
		host.rebootMachine()
		waitUntil(t, "the allocation is collected", func() bool { return host.listAllocations()[id] == "" })
	})
}

func TestDaemonRestoresItsDeletedRuntimeDirectory(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, smallBlock)
		host.runRinglet("allocate", "web")
		expected := host.listAllocations()
		require.NoError(t, os.RemoveAll(host.runtimeDirectory))
		host.waitUntilServing()
		require.Equal(t, expected, host.listAllocations())

		// The new mirror covers the loss of the data directory.
		host.stopWithSignal(os.Kill)
		require.NoError(t, os.RemoveAll(host.dataDirectory))
		host.restartDaemon()
		require.Equal(t, expected, host.listAllocations())
	})
}

func TestDockerContainerGetsBothAddressesOfOneAllocation(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startStandardHost(t, smallBlock, "--docker")
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		startContainerd(t)
		startDockerd(t)
		runCommand(t, "docker", "load", "--input", imageArchive)
		runCommand(t, "docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", smallBlock, "--ipv6", "--subnet", ipv6Prefix, "pods")
		run := []string{"docker", "run", "--detach", "--network", "pods", "--ip6", "fd00:32::4"}
		id := runCommand(t, slices.Concat(run, []string{"--ip", "10.32.0.4", imageName})...)
		runCommand(t, "docker", "restart", "--time", "0", id)
		require.Regexp(t, `(?s)10\.32\.0\.4/.*fd00:32::4/`, runCommand(t, "docker", "exec", id, "ip", "address"))
		require.Len(t, host.listAllocations(), 1)
		runCommand(t, "docker", "rm", "--force", id)
		host.waitForAllocationCount(0)

		runCommand(t, slices.Concat(run, []string{"--ip", "10.32.0.4", imageName})...)
		output, _ := newCommand(append(run, imageName)...).CombinedOutput()
		require.Contains(t, string(output), "the address is in use")
	})
}
