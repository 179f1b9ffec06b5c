package containers

import (
	"io"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startDockerd(t *testing.T) process {
	dockerd := startProcess(t, "dockerd", "--storage-driver", "vfs", "--iptables=false", "--live-restore", "--containerd", "/run/containerd/containerd.sock")
	waitForSuccess(t, "docker", "version")
	return dockerd
}

// startRoutedDockerd starts Docker with its firewall in the namespace of the switch, and creates the manual's network "pods".
func startRoutedDockerd(t *testing.T) process {
	// The kernel passes bridged packets through FORWARD, but a real switch is outside the Docker host.
	runCommand(t, "iptables", "--append", "FORWARD", "--in-interface", "switch", "--out-interface", "switch", "--jump", "ACCEPT")
	dockerd := startProcess(t, "dockerd", "--storage-driver", "vfs", "--containerd", "/run/containerd/containerd.sock")
	waitForSuccess(t, "docker", "load", "--input", imageArchive)
	// Docker sets this policy only if it enables forwarding before the daemon does.
	runCommand(t, "iptables", "--policy", "FORWARD", "DROP")
	runCommand(t, "sh", "-ec", strings.Join(readManualCommands(t, "routing.md", "## Docker"), "\n"))
	return dockerd
}

func TestDocker(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startSingleHost(t, fleetBlock, "--docker")
		startContainerd(t)
		dockerd := startDockerd(t)
		runCommand(t, "docker", "load", "--input", imageArchive)

		runCommand(t, "ip", "route", "add", "10.33.0.0/24", "dev", "lo")
		output, err := newCommand("docker", "network", "create", "--ipam-driver", "ringlet", "pods").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "pass --subnet "+fleetBlock)
		runCommand(t, "docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "--aux-address", "router=10.40.0.1", "pods")

		id := runCommand(t, "docker", "run", "--detach", "--network", "pods", imageName)
		address := parseProbe(t, runCommand(t, "docker", "exec", id, "sh", "-c", probeScript))
		expected := host.listAllocations()
		require.ElementsMatch(t, []string{address}, slices.Collect(maps.Values(expected)))
		output, err = newCommand("docker", "run", "--rm", "--network", "pods", "--ip", address, imageName, "sleep", "0").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "in use")
		for range 2 {
			static := runCommand(t, "docker", "run", "--rm", "--network", "pods", "--ip", "10.40.0.9", imageName, "sh", "-c", probeScript)
			require.Equal(t, "10.40.0.9", parseProbe(t, static))
		}
		host.waitForAllocationCount(len(expected))

		// The allocations outlast a restart of both daemons.
		dockerd.stopWithSignal(os.Interrupt)
		host.restartDaemon()
		dockerd = startDockerd(t)
		require.Equal(t, expected, host.listAllocations())
		require.NotEqual(t, address, parseProbe(t, runCommand(t, "docker", "run", "--rm", "--network", "pods", imageName, "sh", "-c", probeScript)))
		host.waitForAllocationCount(len(expected))

		host.requestDockerAddress(fleetBlock, "10.40.0.10")
		require.Equal(t, []string{"10.40.0.10"}, host.collectGarbage("", "--runtime", "docker"))

		runCommand(t, "docker", "rm", "--force", id)
		runCommand(t, "docker", "network", "rm", "pods")
		host.waitForAllocationCount(0)
		dockerd.stopWithSignal(os.Interrupt)
	})
}

// requestDockerAddress sends the request of a container start to the driver. An empty
// address asks for any. It returns the new allocation.
func (h *host) requestDockerAddress(cidr, address string) (id, assigned string) {
	h.t.Helper()
	earlier := h.listAllocations()
	h.callDockerDriver("RequestAddress", cidr, address)
	for id, assigned = range h.listAllocations() {
		if earlier[id] == "" {
			return id, assigned
		}
	}
	require.FailNow(h.t, "the driver made no allocation")
	return "", ""
}

// Docker does not release the IPv4 address of a start whose IPv6 request has failed.
func TestDockerStaticAddressIsFreeAfterARefusedIPv6Address(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		startDockerHost(t, fleetBlock).runRinglet("block", "enable-ipv6", ipv6Prefix)
		runCommand(t, "docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "--ipv6", "--subnet", ipv6Prefix, "pods")
		formatRun := func(ipv4, ipv6 string) []string {
			return []string{"docker", "run", "--detach", "--network", "pods", "--ip", ipv4, "--ip6", ipv6, imageName}
		}
		runCommand(t, formatRun("10.32.0.5", "fd00:32::5")...)
		require.Error(t, newCommand(formatRun("10.32.0.6", "fd00:32::5")...).Run())
		runCommand(t, formatRun("10.32.0.6", "fd00:32::6")...)
	})
}

// N647: the first start gets 10.32.0.2 for IPv4. With only one network, the --ip6 could also replace that allocation.
func TestDockerIPv6AddressIsThePartnerOfADynamicAddress(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startDockerHost(t, fleetBlock)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		runCommand(t, "docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "--ipv6", "--subnet", ipv6Prefix, "pods")
		runCommand(t, "ip", "link", "add", "lan", "up", "type", "veth")
		runCommand(t, "docker", "network", "create", "--driver", "macvlan", "--opt", "parent=lan", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "other")
		id := runCommand(t, "docker", "run", "--detach", "--network", "pods", "--ip6", "fd00:32::2", imageName)
		require.Contains(t, runCommand(t, "docker", "exec", id, "ip", "address"), "inet 10.32.0.2/")
		require.Len(t, host.listAllocations(), 1)
		host.runRinglet("check")
		runCommand(t, "docker", "rm", "--force", id)
		host.waitForAllocationCount(0)
	})
}

// N414: the test's own request stands for a second engine, whose allocations have no name.
func TestReservedAuxiliaryAddressOfAnUnnamedContainerIsRefused(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startDockerHost(t, fleetBlock)
		_, address := host.requestDockerAddress(fleetBlock, "")
		runCommand(t, "sh", "-ec", `ip netns add pod; ip link add pod up type veth peer name eth0 netns pod
			ip -n pod link set eth0 up; ip -n pod address add `+address+`/12 dev eth0`)
		host.runRinglet("reserve", address)
		output, err := newCommand("docker", "network", "create", "--ipam-driver", "ringlet", "--subnet", fleetBlock, "--aux-address", "router="+address, "pods").CombinedOutput()
		require.Error(t, err)
		require.Contains(t, string(output), "in use")
	})
}

func TestDockerNetworkUsesItsSecondSubnet(t *testing.T) {
	runIsolated(t, append([]string{"dockerd", "docker"}, containerdPrograms...), func() {
		host := startDockerHost(t, "10.32.0.0/30")
		host.runRinglet("block", "add", "10.33.0.0/30")
		runCommand(t, "ip", "link", "add", "lan", "up", "type", "veth")
		runCommand(t, strings.Fields("docker network create --driver macvlan --opt parent=lan --ipam-driver ringlet --subnet 10.32.0.0/30 --subnet 10.33.0.0/30 lan")...)
		var ids, routes []string
		for index := range 2 {
			ids = append(ids, runCommand(t, "docker", "run", "--detach", "--network", "lan", imageName))
			routes = append(routes, strings.Fields(runCommand(t, "docker", "exec", ids[index], "ip", "route"))[2])
		}
		require.ElementsMatch(t, []string{"10.32.0.1", "10.33.0.1"}, routes)
		runCommand(t, "docker", "rm", "--force", ids[0], ids[1])
		host.waitForAllocationCount(0)
	})
}

func startDockerHost(t *testing.T, cidr string) *host {
	host := startStandardHost(t, cidr, "--docker")
	startContainerd(t)
	startDockerd(t)
	runCommand(t, "docker", "load", "--input", imageArchive)
	return host
}

// Without Docker's API, the claim must wait for the deferred release, for longer than a request's timeout.
func TestDockerClaimOutlastsADeferredRelease(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.40.0.9"
		host := startSingleHost(t, fleetBlock, "--docker")
		// These make the scan after the release slower than the claim.
		runCommand(t, "sh", "-c", "for _ in $(seq 500); do sleep 600 >/dev/null 2>&1 & done")
		host.requestDockerAddress(fleetBlock, address)
		host.callDockerDriver("ReleaseAddress", fleetBlock, address)
		host.requestDockerAddress(fleetBlock, address)
	})
}

func TestAPIServesWhileAStoppingDaemonAwaitsADeferredRelease(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.40.0.9"
		host := startSingleHost(t, fleetBlock, "--docker")
		// The release is deferred until 3 s after the request.
		earliestRelease := time.Now().Add(2 * time.Second)
		host.requestDockerAddress(fleetBlock, address)
		host.callDockerDriver("ReleaseAddress", fleetBlock, address)
		require.NoError(t, host.Signal(syscall.SIGTERM))
		waitUntil(t, "the API has stopped", func() bool { return host.getState() == "" })
		require.Positive(t, time.Since(earliestRelease))
		require.NoError(t, host.wait())
		host.restartDaemon()
		require.Empty(t, host.listAllocations())
	})
}

func (h *host) callDockerDriver(method, cidr, address string) {
	h.t.Helper()
	body := strings.NewReader(`{"PoolID": "ringlet/` + cidr + `", "Address": "` + address + `"}`)
	response, err := newSocketClient("/run/docker/plugins/ringlet.sock", nil).Post("http://localhost/IpamDriver."+method, "application/json", body)
	require.NoError(h.t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(h.t, err)
	require.Equal(h.t, http.StatusOK, response.StatusCode, "%s", reply)
}
