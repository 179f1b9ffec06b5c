package containers

import (
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/netns/netnstest"
)

const (
	ptpNetwork    = `"type": "ptp"`
	bridgeNetwork = `"type": "bridge", "isGateway": true`
	// routerAddress is the test's own address on the hosts' network, as in the example configurations.
	routerAddress = "192.0.2.1"
	routedSeeds   = "192.0.2.11:6790,192.0.2.12:6790"
)

// routedHost is a network namespace with a daemon and at most one Podman container.
type routedHost struct {
	*host
	namespace                     netnstest.Namespace
	address, site                 string
	containerID, containerAddress string
}

func TestContainersOnTwoHostsReachEachOther(t *testing.T) {
	runIsolated(t, podmanPrograms, func() {
		configurePodman(t)
		hosts := startRoutedCluster(t, "--install-routes", "all")
		startContainers(hosts)
		requireConnectivity(t, hosts)

		// A static address from the other host's space is a CIDR of one address.
		static := hosts[1].findOwnedAddress()
		hosts[0].removeContainer()
		hosts[0].startContainer("--ip", static)
		requireConnectivity(t, hosts)

		// A split fails neither STATUS nor a container start.
		runCommand(t, "ip", "link", "set", "switch", "down")
		for _, local := range hosts {
			local.restartDaemon()
			require.Zero(t, local.callPlugin(pluginCall{command: "STATUS", version: "1.1.0"}))
			local.removeContainer()
			local.startContainer()
			local.removeContainer()
			local.waitForAllocationCount(0)
		}
	})
}

func TestInstalledRoutesFollowOwnership(t *testing.T) {
	runIsolated(t, nil, func() {
		const excluded = "10.33.0.9"
		hosts := startRoutedCluster(t, "--install-routes", "all", "--exclude", excluded)
		local, peer := hosts[0], hosts[1]
		local.namespace.Run("ip", "route", "add", "10.40.0.0/24", "via", routerAddress, "proto", "static")
		waitForRoutes := func() {
			t.Helper()
			waitUntil(t, "the routes match the ring", func() bool { return local.hasExpectedRoutes(peer) && peer.hasExpectedRoutes(local) })
		}
		waitForRoutes()
		local.runRinglet("allocate", "static", "--address", peer.findOwnedAddress())
		waitForRoutes()
		for _, routed := range hosts {
			require.Contains(t, routed.namespace.Run("ip", "route", "get", excluded), "via "+routerAddress+" ")
		}
		waitUntil(t, "the status counts the routes", func() bool {
			var overview struct {
				Routes struct {
					InstalledCount int `json:"installed_count"`
				}
			}
			return local.getJSON("/v1/overview", &overview) == nil && overview.Routes.InstalledCount == len(local.listInstalledRoutes())
		})

		// The routes stay while the daemon is down. It then corrects them.
		local.stopWithSignal(os.Interrupt)
		require.NotEmpty(t, local.listInstalledRoutes())
		local.namespace.Run("ip", "route", "add", "blackhole", "10.99.0.0/24", "proto", "82", "metric", "2048")
		local.restartDaemon()
		waitForRoutes()

		// An interface that goes down loses its routes.
		peer.namespace.Run("ip", "link", "set", "uplink", "down")
		peer.namespace.Run("ip", "link", "set", "uplink", "up")
		waitForRoutes()

		// A migration routes an old subnet to its bridge by hand.
		peer.namespace.Run("ip", "link", "add", "old0", "up", "type", "bridge")
		peer.namespace.Run("ip", "route", "add", fleetBlock, "dev", "old0")
		waitUntil(t, "no blackhole hides the bridge", func() bool {
			return peer.namespace.Run("ip", "route", "show", "type", "blackhole") == ""
		})

		local.runRinglet("release", "static")
		waitForSuccess(t, local.formatCommand("leave")...)
		require.NoError(t, local.wait())
		// The machine still reaches the other hosts' containers, as its NodePorts require.
		require.NotContains(t, local.namespace.Run("ip", "route", "show", "table", "all", "proto", "82"), "blackhole")
		require.True(t, local.hasRoute("10.32.9.9", peer.address) && local.hasRoute("10.47.9.9", peer.address), local.listInstalledRoutes())
		require.Contains(t, local.namespace.Run("ip", "route"), "10.40.0.0/24")
	})
}

// The router is BIRD. One host runs the example for BIRD, and the other that for FRR.
func TestRoutingDaemonsAnnounceOwnRoutes(t *testing.T) {
	runIsolated(t, append([]string{"bird", "vtysh", "/usr/lib/frr/bgpd"}, podmanPrograms...), func() {
		configurePodman(t)
		hosts := startRoutedCluster(t, "--install-routes", "own")
		writeFile(t, "/run/router.conf", `protocol device {}
			protocol kernel { ipv4 { export all; }; }
			template bgp host { local as 65000; connect delay time 1; ipv4 { import all; export all; next hop self; }; }
			protocol bgp from host { neighbor 192.0.2.11 as 65001; }
			protocol bgp from host { neighbor 192.0.2.12 as 65001; }`)
		runCommand(t, "busybox", "sysctl", "-w", "net.ipv4.ip_forward=1")
		startProcess(t, "bird", "-f", "-c", "/run/router.conf", "-s", "/run/router.ctl")
		// The example of commit 6a547762 leaves such routes behind.
		hosts[0].namespace.Run("ip", "route", "add", "10.47.9.0/29", "via", "192.0.2.1", "proto", "bird", "metric", "32")
		bird := startProcess(t, hosts[0].namespace.Command("bird", "-f", "-c", "../../packaging/routing/bird.conf", "-s", "/run/host.ctl").Args...)
		runCommand(t, "install", "-d", "-o", "frr", "/run/frr")
		require.NoError(t, unix.Mount("tmpfs", "/var/tmp", "tmpfs", 0, ""))
		for _, name := range []string{"zebra", "bgpd"} {
			startProcess(t, hosts[1].namespace.Command("/usr/lib/frr/"+name, "-f", os.DevNull, "-P", "0").Args...)
			waitForSuccess(t, "vtysh", "-d", name, "-c", "show version")
		}
		runCommand(t, "vtysh", "-f", "../../packaging/routing/frr.conf")

		startContainers(hosts)
		requireConnectivity(t, hosts)
		hosts[0].removeContainer()
		hosts[0].startContainer("--ip", hosts[1].findOwnedAddress())
		requireConnectivity(t, hosts)
		hosts[1].runRinglet("allocate", "static", "--address", hosts[0].findOwnedAddress())
		waitUntil(t, "the router has exactly the hosts' CIDRs", func() bool {
			expected := slices.Concat(hosts[0].formatRoutes("%s via "+hosts[0].address), hosts[1].formatRoutes("%s via "+hosts[1].address))
			slices.Sort(expected)
			return slices.Equal(expected, parseRoutes(runCommand(t, "ip", "route", "show", "proto", "bird")))
		})

		// FRR also announces a static address behind ptp.
		hosts[1].removeContainer()
		hosts[1].writeNetwork(hosts[1].address, ptpNetwork)
		hosts[1].namespace.Run("ip", "link", "delete", "cni0")
		hosts[1].startContainer("--ip", hosts[0].findOwnedAddress())
		requireConnectivity(t, hosts)

		t.Log("BIRD deletes the routes of its previous run, and its own end with it")
		waitUntil(t, "BIRD has only current routes", func() bool {
			installed := hosts[0].namespace.Run("ip", "route", "show", "proto", "bird")
			return installed != "" && !strings.Contains(installed, "10.47.9.0/29")
		})
		bird.stopWithSignal(unix.SIGTERM)
		require.Empty(t, hosts[0].namespace.Run("ip", "route", "show", "proto", "bird"))
	})
}

func TestDockerContainersKeepTheirAddressAcrossHosts(t *testing.T) {
	requireDockerTraffic(t, "all", "uplink")
}

func TestDockerContainersKeepTheirAddressInTheTunnel(t *testing.T) {
	requireDockerTraffic(t, "vxlan", "ringlet0")
}

// requireDockerTraffic makes the test's own namespace the second host, where Docker runs with its firewall.
// Docker's packets must reach the first host on arrivalInterface.
func requireDockerTraffic(t *testing.T, mode, arrivalInterface string) {
	runIsolated(t, slices.Concat([]string{"dockerd", "docker"}, containerdPrograms, podmanPrograms), func() {
		configurePodman(t)
		require.NoError(t, os.RemoveAll(rootFilesystem)) // startContainerd creates it again.
		startContainerd(t)
		createSwitch(t)
		flags := []string{"--install-routes", mode, "--cidr", fleetBlock, "--join", routerAddress + ":6790,192.0.2.11:6790"}
		remote := startRoutedHost(t, 1, flags...)
		local := startHost(t, nil, append(flags, "--docker", "--scan", "peers", "--name", "docker", "--listen", routerAddress+":6790")...)
		// The daemon looks for Docker beside its runtime directory.
		runCommand(t, "ln", "-s", "/run/docker.sock", "/run/docker.pid", filepath.Dir(local.runtimeDirectory))
		local.runRinglet("init")
		remote.waitUntilServing()
		remote.writeNetwork(remote.address, ptpNetwork)
		remote.startContainer()

		dockerd := startRoutedDockerd(t)
		id := runCommand(t, "docker", "run", "--detach", "--name", "web", "--network", "pods", imageName)
		address := parseProbe(t, runCommand(t, "docker", "exec", id, "sh", "-c", probeScript))

		remote.namespace.Run("iptables", "--append", "FORWARD", "--in-interface", arrivalInterface, "--source", address, "--jump", "ACCEPT")
		remote.namespace.Run("iptables", "--append", "FORWARD", "--destination", remote.containerAddress, "--jump", "DROP")
		waitForSuccess(t, "docker", "exec", id, "ping", "-c", "1", "-W", "1", remote.containerAddress)
		runCommand(t, "podman", "exec", remote.containerID, "ping", "-c", "1", address)
		remote.namespace.Run(formatPing(address)...)
		waitUntil(t, "another host names the container", func() bool { return strings.Contains(remote.runRinglet("lookup", address), " web\n") })
		waitUntil(t, "no notice names the firewall", func() bool { return !strings.Contains(local.runRinglet("status"), "FORWARD") })
		runCommand(t, "docker", "rm", "--force", id)
		dockerd.stopWithSignal(os.Interrupt)
		remote.removeContainer()
	})
}

func createSwitch(t *testing.T) {
	runCommand(t, "ip", "link", "add", "switch", "up", "address", "02:00:00:00:00:01", "type", "bridge")
	runCommand(t, "ip", "address", "add", routerAddress+"/24", "dev", "switch")
}

// startRoutedCluster starts two serving hosts on one layer-2 network.
func startRoutedCluster(t *testing.T, flags ...string) []*routedHost {
	createSwitch(t)
	flags = append(flags, "--cidr", fleetBlock, "--join", routedSeeds)
	hosts := []*routedHost{startRoutedHost(t, 1, flags...), startRoutedHost(t, 2, flags...)}
	hosts[0].runRinglet("init")
	for _, local := range hosts {
		local.waitUntilServing()
	}
	return hosts
}

func startRoutedHost(t *testing.T, number int, flags ...string) *routedHost {
	started := newRoutedHost(t, number, slices.Concat(flags, []string{"--scan", "peers"})...)
	started.startDaemon()
	return started
}

func newRoutedHost(t *testing.T, number int, flags ...string) *routedHost {
	name := fmt.Sprint("host", number)
	started := &routedHost{namespace: netnstest.Create(t, "/run", name), address: fmt.Sprint("192.0.2.1", number)}
	started.namespace.Run("ip", "link", "add", "uplink", "up", "type", "veth", "peer", "name", name, "netns", "1")
	runCommand(t, "ip", "link", "set", name, "up", "master", "switch")
	started.namespace.Run("ip", "link", "set", "lo", "up")
	started.namespace.Run("ip", "address", "add", started.address+"/24", "dev", "uplink")
	started.namespace.Run("ip", "route", "add", "default", "via", routerAddress)
	started.host = newHost(t, started.namespace.Command().Args, slices.Concat(flags, []string{"--name", name, "--listen", started.address + ":6790"})...)
	return started
}

// startContainers uses ringlet-veth on the first host and a bridge on the second.
func startContainers(hosts []*routedHost) {
	for index, networkFields := range []string{vethNetwork, bridgeNetwork} {
		hosts[index].writeNetwork(hosts[index].address, networkFields)
		hosts[index].startContainer()
	}
}

func requireConnectivity(t *testing.T, hosts []*routedHost) {
	t.Helper()
	for index, local := range hosts {
		waitForSuccess(t, "podman", "exec", local.containerID, "ping", "-c", "1", "-W", "1", hosts[1-index].containerAddress)
	}
}

// findOwnedAddress returns an address in the middle of the host's largest CIDR.
func (h *routedHost) findOwnedAddress() string {
	var cidrs []netip.Prefix
	for text := range strings.FieldsSeq(h.runRinglet("routes")) {
		cidrs = append(cidrs, netip.MustParsePrefix(text))
	}
	octets := slices.MinFunc(cidrs, func(left, right netip.Prefix) int { return left.Bits() - right.Bits() }).Addr().As4()
	octets[2], octets[3] = octets[2]+99, 99
	return netip.AddrFrom4(octets).String()
}

// formatRoutes formats each of the host's CIDRs as `ip route` prints it.
func (h *routedHost) formatRoutes(format string) (routes []string) {
	for cidr := range strings.FieldsSeq(h.runRinglet("routes")) {
		routes = append(routes, fmt.Sprintf(format, strings.TrimSuffix(cidr, "/32")))
	}
	return routes
}

// parseRoutes returns the sorted routes of `ip route`, without their interfaces and metrics.
func parseRoutes(output string) (routes []string) {
	for line := range strings.Lines(output) {
		line, _, _ = strings.Cut(line, " metric ")
		line, _, _ = strings.Cut(line, " dev ")
		routes = append(routes, line)
	}
	slices.Sort(routes)
	return routes
}

func (h *routedHost) listInstalledRoutes() []string {
	return parseRoutes(h.namespace.Run("ip", "route", "show", "proto", "82"))
}

func (h *routedHost) hasExpectedRoutes(peer *routedHost) bool {
	expected := slices.Concat(h.formatRoutes("blackhole %s"), peer.formatRoutes("%s via "+peer.address))
	slices.Sort(expected)
	return slices.Equal(expected, h.listInstalledRoutes())
}

func (h *routedHost) startContainer(flags ...string) {
	h.containerID = h.runPodman(slices.Concat([]string{"run", "--detach", "--network", h.address}, flags, []string{"--rootfs", rootFilesystem, "sleep", "600"})...)
	h.containerAddress = parseInterfaceAddresses(h.runPodman("exec", h.containerID, "ip", "address", "show", "eth0"))[0].String()
}

func (h *routedHost) removeContainer() { h.runPodman("rm", "--force", "--time", "0", h.containerID) }

func (h *routedHost) runPodman(arguments ...string) string {
	return runCommand(h.t, append(h.namespace.Command("podman").Args, arguments...)...)
}
