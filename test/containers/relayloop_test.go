package containers

import (
	"fmt"
	"net/netip"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each path names the hosts that a packet's routes lead through. Host 2 is behind the router, so auto mixes
// direct and encapsulated hops. The host that the packet reaches for the second time must drop it.
func TestNoHostForwardsAPacketTwice(t *testing.T) {
	paths := [][]int{{0, 2, 0}, {0, 1, 0}, {0, 1, 2, 0}, {0, 1, 2, 1}, {2, 0, 1, 0}, {0, 2, 1, 3, 2}, {0, 2, 1, 3, 1}}
	for _, mode := range []string{"auto", "vxlan"} {
		t.Run(mode, func(t *testing.T) {
			runIsolated(t, tunnelPrograms, func() {
				hosts := startChainHosts(t, mode)
				hosts[0].runRinglet("block", "enable-ipv6", ipv6Prefix)
				for _, local := range hosts {
					waitUntil(t, "the host has routes of IPv6", func() bool {
						return local.namespace.Run("ip", "-6", "route", "show", "proto", "82") != ""
					})
					local.attachContainer(local.address, pluginCall{mainPlugin: vethPlugin})
				}
				requireContainerTraffic(t, hosts)
				for _, local := range hosts {
					local.stopWithSignal(os.Kill)
				}
				for familyIndex, text := range hosts[4].containerAddresses {
					destination := netip.MustParseAddr(text)
					for _, path := range paths {
						destination = destination.Next()
						requireSingleForwarding(t, hosts, path, destination, familyIndex)
					}
				}
			})
		})
	}
}

var routeTargetPattern = regexp.MustCompile(`nhid \d+|via \S+ dev \S+`)

func requireSingleForwarding(t *testing.T, hosts []*rackHost, path []int, destination netip.Addr, familyIndex int) {
	family := []string{"ip", "ip6"}[familyIndex]
	for index, hostIndex := range path[:len(path)-1] {
		local, next := hosts[hostIndex].namespace, hosts[path[index+1]]
		target := routeTargetPattern.FindString(local.Run("ip", "route", "get", "fibmatch", next.containerAddresses[familyIndex]))
		local.Run("sh", "-ec", `ip route add $0 $1; nft "add table $2 count$3 {
			chain arrived { type filter hook prerouting priority -400; $2 daddr $0 counter; };
			chain sent { type filter hook postrouting priority 0; $2 daddr $0 counter; }; }"`,
			destination.String(), target, family, fmt.Sprint(destination.As16()[15]))
	}
	socket := listenUDP(t, hosts[path[0]].container, destination.String())
	_, err := socket.WriteToUDPAddrPort([]byte{1}, netip.AddrPortFrom(destination, 9))
	require.NoError(t, err)
	hasCount := func(hostIndex int, chain string, count int) bool {
		listing := hosts[hostIndex].namespace.Run("nft", "list", "chain", family, fmt.Sprint("count", destination.As16()[15]), chain)
		return strings.Contains(listing, fmt.Sprintf("packets %d ", count))
	}
	waitUntil(t, fmt.Sprint("the packet has returned on the path ", path), func() bool {
		return !hasCount(path[len(path)-1], "arrived", 0) && !hasCount(path[len(path)-1], "arrived", 1)
	})
	for _, hostIndex := range path {
		require.True(t, hasCount(hostIndex, "sent", 1), "host %d of the path %v to %s", hostIndex, path, destination)
	}
}
