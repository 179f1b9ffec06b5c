package containers

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"ringlet/internal/platform/netns/netnstest"
)

// failRinglet returns the output of a command that must fail.
func (h *host) failRinglet(arguments ...string) string {
	h.t.Helper()
	output, err := newCommand(h.formatCommand(arguments...)...).CombinedOutput()
	require.Error(h.t, err, "%s", output)
	return string(output)
}

func (h *host) getCounter(name string) int {
	var status struct{ Counters map[string]int }
	require.NoError(h.t, h.getJSON("/v1/status", &status))
	return status.Counters[name]
}

// awaitCollections waits until the collector has run more often than the absence of fastCollection lasts.
func (h *host) awaitCollections() {
	expected := h.getCounter("gate.scans") + 8
	waitUntil(h.t, "the daemon has scanned eight times", func() bool { return h.getCounter("gate.scans") >= expected })
}

// destroyNamespace unmounts a namespace to which a scan has given a peer ID, and waits until
// the kernel has ended it. A busy kernel can take longer than the daemon waits.
func destroyNamespace(t *testing.T, namespace netnstest.Namespace) {
	t.Helper()
	file, err := os.Open(namespace.Path)
	require.NoError(t, err)
	peerID, err := netlink.GetNetNsIdByFd(int(file.Fd()))
	require.NoError(t, errors.Join(err, file.Close()))
	hasEnded := func() bool {
		return !slices.Contains(strings.Fields(runCommand(t, "ip", "netns", "list-id")), strconv.Itoa(peerID))
	}
	require.False(t, hasEnded(), "%s has no peer ID", namespace.Path)
	namespace.Unmount()
	waitUntil(t, namespace.Path+" has ended", hasEnded)
}

func (h *host) readSocket(path string) string {
	response, err := newSocketClient(h.runtimeDirectory+"/ringlet.sock", nil).Get("http://localhost" + path)
	require.NoError(h.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(h.t, err)
	return string(body)
}

func TestRunningSandboxKeepsItsAddressWhenContainerdLosesItsStore(t *testing.T) {
	runIsolated(t, containerdPrograms, func() {
		host := startStandardHost(t, smallBlock, slices.Concat(fastCollection, []string{"--gc-runtime", "cri", "--gc-network", "pods"})...)
		host.writeBridgeNetwork()
		containerd := startCRI(t)
		runSandbox(t, "web")
		expected, namespace := host.listAllocations(), listNamespaces(t)[0]
		wipeContainerd(t, containerd)
		host.awaitCollections()
		require.Empty(t, host.collectGarbage("", "--runtime", "cri", "--network", "pods"))
		killNamespaceProcesses(namespace)
		host.awaitCollections()
		require.Equal(t, expected, host.listAllocations())

		runCommand(t, "ip", "netns", "delete", strings.TrimPrefix(namespace, "/run/netns/"))
		host.waitForAllocationCount(0)
	})
}

// CRI-O mounts the namespace and calls ADD, but lists the sandbox only once it has
// started. gVisor then takes the address off the kernel's interface.
func TestSandboxThatNoRuntimeListsKeepsItsAddress(t *testing.T) {
	runIsolated(t, containerdPrograms, func() {
		host := startStandardHost(t, smallBlock, slices.Concat(fastCollection, []string{"--gc-runtime", "cri", "--gc-network", "pods"})...)
		startContainerd(t)
		namespace := netnstest.Create(t, "/run", "sandbox")
		host.addContainer(pluginCall{mainPlugin: "bridge", containerID: leakedContainer.containerID, namespacePath: namespace.Path})
		host.awaitCollections()
		namespace.Run("ip", "address", "flush", "dev", "eth0")
		host.restartDaemon()
		host.awaitCollections()
		require.Len(t, host.listAllocations(), 1)
		namespace.Unmount()
		host.waitForAllocationCount(0)
	})
}

// After a restart of its agent, Nomad repeats ADD in a new namespace, and sends DEL if that fails.
func TestRepeatedAddInAnotherNamespaceWithoutAScan(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock, "--scan", "off")
		for _, plugin := range []string{"bridge", vethPlugin} {
			first, second := netnstest.Create(t, "/run", "first-"+plugin), netnstest.Create(t, "/run", "second-"+plugin)
			// The daemon rejects this name, and must still learn the namespace.
			call := pluginCall{mainPlugin: plugin, command: "ADD", containerID: plugin, namespacePath: first.Path, arguments: "IgnoreUnknown=1;K8S_POD_NAME=" + strings.Repeat("n", 513)}
			address := host.addContainer(call)
			task := startProcessIn(t, first)
			call.namespacePath = second.Path
			require.Contains(t, host.callPlugin(call).Msg, "cannot inspect")
			host.deleteContainer(call)
			first.Unmount()
			require.Contains(t, host.callPlugin(call).Msg, "cannot inspect", "the process keeps the namespace without its path")
			host.deleteContainer(call)
			task.stopWithSignal(os.Kill)
			require.Equal(t, address, host.addContainer(call))
		}
	})
}

func TestRepeatedAddInAnotherNamespace(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		first, second := netnstest.Create(t, "/run", "first"), netnstest.Create(t, "/run", "second")
		call := pluginCall{mainPlugin: "bridge", command: "ADD", containerID: "0b7e5c1a-52c4-8f0e-3d1b-6f2a9c4e7d10", namespacePath: first.Path}
		address := host.addContainer(call)
		task := startProcessIn(t, first)
		host.restartDaemon()
		call.namespacePath = second.Path
		require.Contains(t, host.callPlugin(call).Msg, "still on an interface")
		host.deleteContainer(call)
		require.Len(t, host.listAllocations(), 1)

		task.stopWithSignal(os.Kill)
		destroyNamespace(t, first)
		require.Equal(t, address, host.addContainer(call))
		host.runRinglet("check")
	})
}

func TestPausedPodmanContainerKeepsItsAddress(t *testing.T) {
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		host := startSingleHost(t, smallBlock)
		host.writeBridgeNetwork()
		host.fillBlock(smallBlockCapacity - 1)
		run := []string{"podman", "run", "--detach", "--network", "pods", "--rootfs", rootFilesystem, "sleep", "600"}
		id := runCommand(t, run...)
		address := host.listAllocations()["cni/pods/"+id+"/eth0"]
		runCommand(t, "podman", "pause", id)
		list := runCommand(t, "podman", "ps", "--quiet") + "\nfiller0\nfiller1\nfiller2\nfiller3\n"
		require.Empty(t, host.collectGarbage(list, "--list", "-", "--network", "pods"))

		host.runRinglet("release", "cni/pods/"+id+"/eth0")
		require.Error(t, newCommand(run...).Run())
		host.restartDaemon()
		require.Error(t, newCommand(run...).Run())
		waitUntil(t, "check names the address", func() bool {
			output, _ := newCommand(host.formatCommand("check")...).Output()
			return strings.Contains(string(output), address+": configured in")
		})
		require.Contains(t, host.readSocket("/metrics"), "ringlet_configured_unallocated_addresses 1\n")

		runCommand(t, "podman", "unpause", id)
		runCommand(t, "podman", "rm", "--force", "--time", "0", id)
		runCommand(t, "podman", "rm", "--force", "--time", "0", runCommand(t, run...))
		host.runRinglet("check")
	})
}

// crashPodmanContainer ends a container as a power loss does, without a DEL.
func crashPodmanContainer(t *testing.T, id string) {
	runCommand(t, "mv", pluginDirectory+"/ringlet-ipam", "/run/ringlet-ipam")
	require.NoError(t, os.Symlink("/bin/true", pluginDirectory+"/ringlet-ipam"))
	runCommand(t, "podman", "rm", "--force", "--time", "0", id)
	runCommand(t, "mv", "/run/ringlet-ipam", pluginDirectory+"/ringlet-ipam")
}

func TestPodmanWithoutItsSocketLeaksNothing(t *testing.T) {
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		host := startStandardHost(t, fleetBlock)
		host.writeNetwork("pods", `"type": "ptp", "capabilities": {"ips": true}`)
		run := []string{"podman", "run", "--detach", "--network", "pods", "--ip", "10.40.0.9", "--rootfs", rootFilesystem, "sleep", "600"}
		predecessor := runCommand(t, run...)
		host.runRinglet("allocate", "router")
		require.Error(t, newCommand(run...).Run())
		crashPodmanContainer(t, predecessor)
		// An allocation is in use while its namespace exists, and the kernel destroys that in the background.
		waitUntil(t, "the container's namespace has ended", func() bool { return runCommand(t, "ip", "netns", "list-id") == "" })
		require.Contains(t, host.runRinglet("gc", "--dry-run", "--min-age", "0s"), "Would release 1 address.")
		require.Contains(t, host.runRinglet("gc"), "Released 0 addresses.")
		require.Len(t, host.listAllocations(), 2)

		// Collection would take an hour, and the static address returns at once.
		var successor []byte
		waitUntil(t, "the successor starts", func() bool {
			successor, _ = newCommand(run...).Output()
			return len(successor) > 0
		})
		crashPodmanContainer(t, strings.TrimSpace(string(successor)))
		host.arguments = append(host.arguments, "--gc-interval", "1s", "--gc-min-age", "700ms")
		host.rebootMachine()
		waitUntil(t, "a metric counts the leak", func() bool { return strings.Contains(host.readSocket("/metrics"), "ringlet_suspected_leaks 1\n") })
		host.waitForAllocationCount(1)
		require.Contains(t, host.listAllocations(), "router")
	})
}

func TestDockerStaticAddressReturnsAfterALostRelease(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startStandardHost(t, fleetBlock, "--docker")
		startContainerd(t)
		dockerd := startDockerd(t)
		runCommand(t, "docker", "load", "--input", imageArchive)
		// At cluster version 1, an auxiliary address is such an allocation.
		host.requestDockerAddress(fleetBlock, "10.40.0.1")
		host.runRinglet("reserve", "10.40.0.1")
		runCommand(t, "docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "--aux-address", "router=10.40.0.1", "pods")
		run := []string{"docker", "run", "--detach", "--network", "pods", "--ip", "10.40.0.9", imageName}
		loseRelease := func(id string) {
			waitUntil(t, "the daemon has recorded the namespace", func() bool { return strings.Contains(host.readSocket("/v1/allocations"), "/run/docker/netns/") })
			host.stopWithSignal(os.Kill)
			// Another host takes the release, and ignores it.
			other := startSingleHost(t, fleetBlock, "--docker")
			runCommand(t, "docker", "rm", "--force", id)
			other.stopWithSignal(os.Kill)
			host.restartDaemon()
			require.Len(t, host.listAllocations(), 2)
		}
		loseRelease(runCommand(t, run...))
		successor := runCommand(t, run...)

		// With Docker stopped, the container's address returns and the auxiliary one stays.
		loseRelease(successor)
		dockerd.stopWithSignal(os.Interrupt)
		host.arguments = append(host.arguments, fastCollection...)
		host.restartDaemon()
		host.waitForAllocationCount(1)
		host.awaitCollections()
		require.Contains(t, host.readSocket("/v1/allocations"), "10.40.0.1")
	})
}

func TestCheckAndStatusShowADuplicateInTheKernel(t *testing.T) {
	runIsolated(t, nil, func() {
		host := startSingleHost(t, fleetBlock)
		first, second := netnstest.Create(t, "/run", "first"), netnstest.Create(t, "/run", "second")
		address := host.addContainer(pluginCall{containerID: "web", namespacePath: first.Path})
		first.AddInterface(address)
		second.AddInterface(gateway)
		first.Run("ip", "address", "add", gateway, "dev", "eth0")
		host.runRinglet("check")

		second.Run("ip", "address", "add", address, "dev", "eth0")
		require.Contains(t, host.failRinglet("check"), address+": DUPLICATE in 2 namespaces")
		require.Contains(t, host.runRinglet("status"), address+": DUPLICATE in 2 namespaces")
		require.Contains(t, host.readSocket("/metrics"), "ringlet_configured_duplicate_addresses 1\n")
	})
}

// The old allocator's records lack a running container, and name another by its own ID.
func TestImportClaimsEveryConfiguredAddress(t *testing.T) {
	runIsolated(t, nil, func() {
		const unlistedAddress, listedAddress = "10.32.0.4", "10.32.0.5"
		flags := slices.Concat(fastCollection, []string{"--cidr", smallBlock, "--join", "127.0.0.1:6790"})
		other := startHost(t, nil, append(flags, "--name", "a-001", "--listen", "127.0.0.1:6790", "--scan", "off")...)
		other.runRinglet("init", "--import")
		other.runRinglet("allocate", "stopped", "--address", unlistedAddress)
		unlisted, listed := netnstest.Create(t, "/run", "unlisted"), netnstest.Create(t, "/run", "listed")
		unlisted.AddInterface(unlistedAddress)
		listed.AddInterface(listedAddress)
		host := startHost(t, nil, append(flags, "--name", "a-002", "--listen", "127.0.0.1:6791")...)
		waitUntil(t, "the host has joined", func() bool { return host.getState() == "importing" })
		require.Contains(t, host.failRinglet("leave"), "addresses on interfaces")

		writeFile(t, "/run/list", listedAddress+" web\n")
		require.Regexp(t, unlistedAddress+` is configured in "/run/unlisted".*"stopped" on host "a-001"`, host.failRinglet("import", "/run/list"))
		other.runRinglet("release", "stopped")
		other.runRinglet("import", "--empty")
		other.failRinglet("import", "--finish", "--ignore-sandboxes")
		host.runRinglet("import", "/run/list")
		other.runRinglet("import", "--finish", "--ignore-sandboxes")
		other.fillBlock(smallBlockCapacity - 2)
		other.failRinglet("allocate", "extra")

		unlisted.Unmount()
		listed.Unmount()
		host.waitForAllocationCount(0)
		other.runRinglet("allocate", "first", "--address", unlistedAddress)
		other.runRinglet("allocate", "second", "--address", listedAddress)
	})
}

func TestDaemonWithoutPrivilegesSaysSoAndCollectsNothing(t *testing.T) {
	runIsolated(t, []string{"setpriv"}, func() {
		host := startSingleHost(t, fleetBlock, fastCollection...)
		require.NotContains(t, host.runRinglet("status"), "may not inspect")
		host.arguments = append([]string{"setpriv", "--bounding-set=-all", "--inh-caps=-all"}, host.arguments...)
		host.restartDaemon()
		require.Contains(t, host.runRinglet("status"), "may not inspect all network namespaces: it lacks CAP_SYS_ADMIN")
		namespace := netnstest.Create(t, "/run", "web")
		host.addContainer(pluginCall{containerID: "web", namespacePath: namespace.Path})
		namespace.Unmount()
		host.awaitCollections()
		require.Len(t, host.listAllocations(), 1)
	})
}

func TestDockerCollectionIgnoresSwarmAndStartsNoDockerd(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startStandardHost(t, fleetBlock, "--docker", "--gc-interval", "1s")
		startContainerd(t)
		dockerd := startProcess(t, "dockerd", "--storage-driver", "vfs", "--iptables=false", "--containerd", "/run/containerd/containerd.sock")
		waitForSuccess(t, "docker", "version")
		// Collection needs an allocation that outlasts dockerd.
		host.requestDockerAddress(fleetBlock, "10.40.0.1")
		host.runRinglet("reserve", "10.40.0.1")
		runCommand(t, "docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "--aux-address", "router=10.40.0.1", "pods")
		runCommand(t, "docker", "swarm", "init", "--advertise-addr", "127.0.0.1", "--listen-addr", "127.0.0.1")
		runCommand(t, "docker", "network", "create", "--driver", "overlay", "services")
		require.Contains(t, runCommand(t, "docker", "network", "inspect", "services"), `"Containers": null`)
		host.requestDockerAddress(fleetBlock, "10.40.0.10")
		require.Equal(t, []string{"10.40.0.10"}, host.collectGarbage("", "--runtime", "docker"))

		// systemd keeps the socket of a stopped dockerd, and starts it for any connection.
		dockerd.stopWithSignal(os.Interrupt)
		require.NoError(t, os.RemoveAll("/run/docker.sock"))
		listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: "/run/docker.sock"})
		require.NoError(t, err)
		var isConnected atomic.Bool
		go func() {
			_, err := listener.Accept()
			isConnected.Store(err == nil)
		}()
		expected := host.getCounter("gate.scans") + 4
		waitUntil(t, "collection has run, or has connected", func() bool { return isConnected.Load() || host.getCounter("gate.scans") >= expected })
		require.False(t, isConnected.Load())
	})
}
