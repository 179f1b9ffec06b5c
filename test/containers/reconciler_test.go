package containers

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/platform/netns/netnstest"
)

func (h *host) getOverview() (overview api.Overview) {
	require.NoError(h.t, h.getJSON(api.OverviewPath, &overview))
	return overview
}

// countCompleteUpdates tells a repair that follows an event from one by the periodic audit.
func (h *host) countCompleteUpdates() int {
	count := int(h.getOverview().Counters["routes.complete_updates"])
	require.NotZero(h.t, count)
	return count
}

func (h *host) waitForNotice(text string) (notice string) {
	h.t.Helper()
	waitUntil(h.t, "the status has a notice with "+text, func() bool {
		notice = strings.Join(h.getOverview().Notices, "\n")
		return strings.Contains(notice, text)
	})
	return notice
}

func (h *host) waitForHealthyRouting() {
	h.t.Helper()
	waitUntil(h.t, "the status has no problem of routing", func() bool {
		status := h.getOverview().Routes
		return len(status.Problems) == 0 && status.Error == ""
	})
}

func (h *routedHost) hasRoute(address, gateway string) bool {
	output, _ := h.namespace.Command("ip", "route", "get", address).Output()
	return strings.Contains(string(output), "via "+gateway+" ")
}

func (h *routedHost) waitForRoute(address, gateway string) {
	h.t.Helper()
	waitUntil(h.t, h.address+" routes "+address+" to "+gateway, func() bool { return h.hasRoute(address, gateway) })
}

// runPlugin runs command of call in the host's namespace.
func (h *routedHost) runPlugin(command string, call pluginCall) {
	call.command = command
	direct := h.newPluginCommand(call)
	inHost := h.namespace.Command(direct.Path)
	inHost.Env, inHost.Stdin = direct.Env, direct.Stdin
	output, err := inHost.CombinedOutput()
	require.NoError(h.t, err, "%s", output)
}

func (h *routedHost) addNamespace(name string, call pluginCall) netnstest.Namespace {
	namespace := netnstest.Create(h.t, "/run", name)
	call.containerID, call.namespacePath = name, namespace.Path
	h.runPlugin("ADD", call)
	return namespace
}

func TestMasqueradeTranslatesOnlyWhatLeavesTheBlocks(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		const remoteAddress, ipv6Router, ipv6Uplink = "10.100.62.9", "2001:db8::1", "2001:db8::2"
		router := createUplink(t)
		router.Run("sh", "-ec", "ip address add "+ipv6Router+"/64 dev lan nodad; ip route add default via "+uplinkAddress)
		runCommand(t, "ip", "address", "add", ipv6Uplink+"/64", "dev", "uplink", "nodad")
		serveSourceAddress(t, router)
		host := startSingleHost(t, fleetBlock, "--masquerade")
		old, call := newVethContainer(t, "old")
		call.mainPlugin, call.fields = "ptp", `"ipMasq": true,`
		oldAddress := host.addContainer(call)
		host.runRinglet("block", "enable-ipv6", ipv6Prefix)
		client, call := newVethContainer(t, "client")
		_, addresses := host.attachContainer(call)
		host.runRinglet("block", "add", "10.100.62.0/24")
		router.Run("ip", "address", "add", remoteAddress, "dev", "lan")
		// A policy enforcer marks the packets that it accepts.
		runCommand(t, "iptables", "--append", "FORWARD", "--jump", "MARK", "--set-mark", "0x20000/0x20000")
		for _, damage := range []string{"true", "nft flush chain ip ringlet translate", "nft flush ruleset", "busybox sysctl -w net.ipv4.ip_forward=0 net.ipv6.conf.all.forwarding=0"} {
			runCommand(t, "sh", "-c", damage)
			waitForSuccess(t, "sh", "-ec", "nft list chain ip ringlet translate | grep 10.100.62; nft list table ip6 ringlet; cd /proc/sys/net; grep 1 ipv4/ip_forward; grep 1 ipv6/conf/all/forwarding")
			require.Equal(t, uplinkAddress, getSourceAddress(client, routerAddress), damage)
			require.Equal(t, ipv6Uplink, getSourceAddress(client, "["+ipv6Router+"]"), damage)
			require.Equal(t, addresses[0], getSourceAddress(client, remoteAddress), damage)
			require.Equal(t, oldAddress, getSourceAddress(old, remoteAddress), damage)
		}
		host.waitForHealthyRouting()

		t.Log("a restart keeps the same rules, and one without the option removes them")
		rules := runCommand(t, "nft", "--handle", "list", "ruleset")
		host.arguments = append(host.arguments, "--install-routes", "own")
		host.restartDaemon()
		waitUntil(t, "the first update is complete", func() bool { return host.getOverview().Routes.InstalledCount > 0 })
		require.Equal(t, rules, runCommand(t, "nft", "--handle", "list", "ruleset"))
		host.arguments = append(host.arguments, "--masquerade=false")
		host.restartDaemon()
		waitUntil(t, "the tables are gone", func() bool { return runCommand(t, "nft", "list", "tables") == "" })
	})
}

func TestDroppingForwardPolicyIsReportedWithItsRemedy(t *testing.T) {
	runIsolated(t, []string{"nft"}, func() {
		createUplink(t)
		host := startSingleHost(t, fleetBlock, "--masquerade")
		client, call := newVethContainer(t, "client")
		host.addContainer(call)
		for _, policy := range []string{
			"iptables -A FORWARD -m conntrack --ctstate ESTABLISHED -j ACCEPT; iptables -A FORWARD -i docker0 -j ACCEPT; iptables -P FORWARD DROP",
			"nft 'add table inet site { chain transit { type filter hook forward priority 0; policy drop; ip saddr 10.32.0.0/31 accept; }; }'",
		} {
			runCommand(t, "sh", "-ec", policy)
			runCommand(t, "sh", "-ec", strings.Split(host.waitForNotice("drops the traffic"), "`")[1])
			host.waitForHealthyRouting()
			client.Run(formatPing(routerAddress)...)
		}
		runCommand(t, "iptables", "-F", "FORWARD")
		host.waitForNotice("drops the traffic")
		runCommand(t, "sh", "-ec", "iptables -N USER; iptables -A FORWARD -m comment --comment text -j USER; iptables -A USER -s 10.0.0.0/8 -j ACCEPT")
		host.waitForHealthyRouting()
	})
}

func TestRoutesAreRepairedWithoutCompleteUpdates(t *testing.T) {
	runIsolated(t, nil, func() {
		hosts := startRoutedCluster(t, "--install-routes", "all")
		local, peer := hosts[0], hosts[1]
		waitUntil(t, "the routes match the ring", func() bool { return local.hasExpectedRoutes(peer) })
		local.namespace.Run("sh", "-ec", "ip link add other type bridge; ip address add 198.51.100.1/24 dev other")
		const roundCount = 4
		for _, runRound := range []func(round int){
			func(int) {
				local.namespace.Run("sh", "-ec", "ip link set other up; ip link set other down; ip route flush table all proto 82")
				waitUntil(t, "the routes have returned", func() bool {
					return local.hasExpectedRoutes(peer) && local.namespace.Run("ip", "route", "show", "table", "82") != ""
				})
			},
			func(round int) {
				joined := startRoutedHost(t, 3+round, "--cidr", fleetBlock, "--join", routedSeeds)
				joined.waitUntilServing()
				joined.runRinglet("allocate", "web")
				local.waitForRoute(joined.listAllocations()["web"], joined.address)
			},
		} {
			initialCount := local.countCompleteUpdates()
			for round := range roundCount {
				runRound(round)
			}
			require.Less(t, local.countCompleteUpdates()-initialCount, roundCount-1, "only periodic audits are complete")
		}
	})
}

func TestRoutesSurviveFailedLookups(t *testing.T) {
	runIsolated(t, nil, func() {
		// No name server listens on the hosts' loopback interfaces.
		require.NoError(t, os.RemoveAll("/etc/resolv.conf"))
		writeFile(t, "/etc/resolv.conf", "nameserver 127.0.0.1\n")
		writeFile(t, "/etc/hosts", "192.0.2.12 peer.test\n")
		createSwitch(t)
		flags := []string{"--install-routes", "all", "--cidr", fleetBlock, "--join", routedSeeds}
		local, peer := startRoutedHost(t, 1, flags...), startRoutedHost(t, 2, append(flags, "--advertise", "peer.test:6790")...)
		local.runRinglet("init")
		peer.waitUntilServing()
		address := peer.findOwnedAddress()
		local.waitForRoute(address, peer.address)

		writeFile(t, "/etc/hosts", "")
		local.restartDaemon()
		local.waitForNotice("peer.test:6790 has not resolved")
		require.True(t, local.hasRoute(address, peer.address))

		writeFile(t, "/etc/hosts", "192.0.2.99 peer.test\n")
		local.waitForRoute(address, "192.0.2.99")
		local.waitForHealthyRouting()
	})
}

func TestPeersAreRoutedOnAnyLinkAndOtherwiseReported(t *testing.T) {
	runIsolated(t, nil, func() {
		hosts := startRoutedCluster(t, "--install-routes", "all")
		local, peer := hosts[0], hosts[1]
		// dhcpcd adds the address without a route, and then the route itself.
		local.namespace.Run("sh", "-ec", fmt.Sprintf("ip address flush uplink; ip address add %s/24 dev uplink noprefixroute; ip route add default via %s dev uplink onlink", local.address, routerAddress))
		require.Contains(t, local.waitForNotice("is not on a link of this host"), `"host2"`)
		local.namespace.Run("ip", "route", "add", "192.0.2.0/24", "dev", "uplink", "proto", "dhcp", "metric", "1002")
		local.waitForRoute(peer.findOwnedAddress(), peer.address)
		local.waitForHealthyRouting()
	})
}

func TestHostWithoutIPv6KeepsItsIPv4Routes(t *testing.T) {
	runIsolated(t, nil, func() {
		hosts := startRoutedCluster(t, "--install-routes", "all", "--masquerade")
		local, peer := hosts[0], hosts[1]
		local.runRinglet("block", "enable-ipv6", ipv6Prefix)
		waitUntil(t, "the IPv6 routes exist", func() bool {
			return strings.Contains(local.namespace.Run("ip", "-6", "route", "show", "proto", "82"), "via")
		})
		local.namespace.Run("busybox", "sysctl", "-w", "net.ipv6.conf.all.disable_ipv6=1")
		local.waitForNotice("IPv6 disabled")
		require.Empty(t, local.getOverview().Routes.Error)
		peer.runRinglet("allocate", "web")
		local.waitForRoute(peer.listAllocations()["web"], peer.address)
	})
}

func TestBridgeLearnsThatAStaticAddressHasMoved(t *testing.T) {
	runIsolated(t, nil, func() {
		const address = "10.32.9.9"
		hosts := startRoutedCluster(t, "--install-routes", "all")
		dynamic := pluginCall{mainPlugin: "bridge", fields: `"isGateway": true,`}
		static := dynamic
		static.arguments = "IgnoreUnknown=1;IP=" + address
		client := hosts[0].addNamespace("client", dynamic)
		client.Run("busybox", "sysctl", "-w", "net.ipv4.neigh.eth0.base_reachable_time_ms=3600000")
		static.containerID, static.namespacePath = "server", hosts[0].addNamespace("server", static).Path
		client.Run(formatPing(address)...)
		waitUntil(t, "the host routes its CIDRs to the bridge", func() bool {
			// The lookup fails while the route is still a blackhole.
			output, _ := hosts[0].namespace.Command("ip", "route", "get", "fibmatch", address).Output()
			return strings.Contains(string(output), "dev cni0 proto 82")
		})

		hosts[0].runPlugin("DEL", static)
		hosts[1].addNamespace("moved", static)
		waitForSuccess(t, client.Command("busybox", "ping", "-c", "1", "-W", "1", address).Args...)
	})
}

func TestImportRoutesOnlyClaimedAddresses(t *testing.T) {
	runIsolated(t, nil, func() {
		createSwitch(t)
		var hosts []*routedHost
		for _, number := range []int{1, 2} {
			added := startRoutedHost(t, number, "--cidr", fleetBlock, "--join", routedSeeds, "--install-routes", "all")
			added.namespace.Run("ip", "route", "add", fmt.Sprintf("10.32.%d.0/24", 3-number), "via", fmt.Sprint("192.0.2.1", 3-number), "proto", "static")
			hosts = append(hosts, added)
		}
		var containers []netnstest.Namespace
		addOldContainers := func() {
			for index, local := range hosts {
				containers = append(containers, local.addNamespace(fmt.Sprint("old", len(containers)), pluginCall{mainPlugin: "ptp", ipamField: fmt.Sprintf(
					`"ipam": {"type": "host-local", "dataDir": "/run/host-local%d", "subnet": "10.32.%[1]d.0/24", "routes": [{"dst": "0.0.0.0/0"}]}`, index+1)}))
			}
		}
		requireTraffic := func(count int) {
			for index, container := range containers[:count] {
				container.Run(formatPing(fmt.Sprintf("10.32.%d.%d", 2-index%2, 2+index/2))...)
			}
		}
		addOldContainers()
		hosts[0].runRinglet("init", "--import")
		// One founder's share holds both subnets, so one host claims from itself and the other from its peer.
		for index, local := range hosts {
			waitUntil(t, "the host has joined", func() bool { return local.getState() == "importing" })
			local.namespace.Run(local.formatCommand("import", fmt.Sprintf("/run/host-local%d/pods", index+1))...)
			require.Equal(t, fmt.Sprintf("10.32.%d.1/32\n10.32.%[1]d.2/32\n10.32.%[1]d.255/32", index+1), local.runRinglet("routes"))
		}
		waitForRoutes := func() {
			waitUntil(t, "the routes match the ring", func() bool { return hosts[0].hasExpectedRoutes(hosts[1]) && hosts[1].hasExpectedRoutes(hosts[0]) })
		}
		waitForRoutes()
		addOldContainers()
		requireTraffic(len(containers))

		t.Log("the imported containers need no old route")
		for _, local := range hosts {
			local.namespace.Run("ip", "route", "flush", "proto", "static")
		}
		requireTraffic(len(hosts))

		hosts[0].runRinglet("import", "--finish", "--ignore-sandboxes")
		for index, local := range hosts {
			local.waitUntilServing()
			hosts[1-index].waitForRoute(local.findOwnedAddress(), local.address)
		}
		waitForRoutes()
	})
}
