package containers

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Under load, an address can move several times before a wave tells the other hosts. A killed daemon learns
// of no move, so the sender's packets pass all three previous owners.
func TestAddressIsReachableThroughAChainOfGrantsThatNoGossipHasSpread(t *testing.T) {
	for _, mode := range []string{"all", "auto", "vxlan"} {
		t.Run(mode, func(t *testing.T) {
			runIsolated(t, tunnelPrograms, func() {
				hosts := startChainHosts(t, mode)
				sender, owners := hosts[0], hosts[1:]
				sender.attachContainer("sender", pluginCall{mainPlugin: vethPlugin})
				static := owners[0].findOwnedAddress()
				for _, local := range hosts {
					waitUntil(t, "the host has installed its routes", func() bool { return local.getOverview().Routes.InstalledCount >= len(hosts) })
				}
				sender.stopWithSignal(os.Kill)
				for index, next := range owners[1 : len(owners)-1] {
					next.runRinglet("allocate", "transient", "--address", static)
					next.runRinglet("release", "transient")
					previous := owners[index]
					waitUntil(t, "the donor routes to its recipient", func() bool { return strings.Contains(previous.describeRoute(static), " via ") })
					previous.stopWithSignal(os.Kill)
				}
				last := owners[len(owners)-1]
				last.attachContainer("moved", pluginCall{mainPlugin: vethPlugin, arguments: "IP=" + static})
				require.Equal(t, sender.containerAddresses[0], waitForExchange(t, sender.container, last.container, static))
			})
		})
	}
}

// startChainHosts starts five hosts. Unless mode needs one link, one is in the second rack.
func startChainHosts(t *testing.T, mode string) (hosts []*rackHost) {
	createRacks(t)
	seed := net.JoinHostPort(ipv4Racks[0]+"10", "6790")
	for index := range 5 {
		rack := ipv4Racks[0]
		if mode != "all" && index%3 == 2 {
			rack = ipv4Racks[1]
		}
		hosts = append(hosts, newRackHost(t, fmt.Sprint(rack, 10+index), "--install-routes", mode, "--masquerade", "--join", seed))
		hosts[index].startDaemon()
	}
	hosts[0].runRinglet("init")
	for _, local := range hosts {
		local.waitUntilServing()
	}
	return hosts
}
