package containers

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/knownbug"
)

// addForeignContainer attaches a container of another program, with the address network+"2", which that program masquerades.
func (h *rackHost) addForeignContainer(name, network string) netnstest.Namespace {
	container := netnstest.Create(h.t, "/run", name)
	h.namespace.Run("sh", "-ec", `ip link add $0 up type veth peer name eth0 netns $2; ip address add ${1}1/24 dev $0
		iptables -t nat -A POSTROUTING -s ${1}0/24 ! -o $0 -j MASQUERADE`, name, network, container.Path)
	container.Run("sh", "-ec", "ip link set eth0 up; ip address add ${0}2/24 dev eth0; ip route add default via ${0}1", network)
	return container
}

func TestContainerWithAnUnroutedAddressReachesAMemberInTheTunnel(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--exclude", "10.40.0.0/24")
		local, remote := hosts[0], hosts[2]
		local.runRinglet("reserve", "10.41.0.0/24")
		waitForSuccess(t, local.namespace.Command("sh", "-c", "nft list set ip ringlet_vxlan unrouted | grep 10.41.0.0").Args...)
		for name, network := range map[string]string{"excluded": "10.40.0.", "reserved": "10.41.0."} {
			require.Equal(t, local.address, waitForExchange(t, local.addForeignContainer(name, network), remote.namespace, remote.address))
		}
		require.Equal(t, local.containerAddresses[0], waitForExchange(t, local.container, remote.namespace, remote.address))
	})
}

func TestContainerThatAwaitsItsImportReachesAMemberInTheTunnel(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		createRacks(t)
		localAddress, remoteAddress := ipv4Racks[0]+"11", ipv4Racks[1]+"13"
		flags := []string{"--install-routes", "auto", "--join", localAddress + ":6790", "--join", remoteAddress + ":6790"}
		local, remote := newRackHost(t, localAddress, flags...), newRackHost(t, remoteAddress, flags...)
		local.startDaemon()
		remote.startDaemon()
		local.runRinglet("init", "--import")
		for _, pair := range [][2]*rackHost{{local, remote}, {remote, local}} {
			waitUntil(t, "the host has a tunnel route to its peer", func() bool {
				output, _ := pair[0].namespace.Command("ip", "route", "get", pair[1].address, "from", "10.40.0.2", "iif", "uplink", "mark", "0x40").Output()
				return strings.Contains(string(output), "ringlet0")
			})
		}
		container := local.addForeignContainer("old", "10.40.0.")
		// Masquerading takes the address on lo, which every machine has.
		var violation error
		if exchangeDatagram(t, container, remote.namespace, remoteAddress) == "" {
			violation = errors.New("no reply beside an anycast address")
		}
		knownbug.ExpectFailure(t, "N692", violation, "anycast address")

		local.namespace.Run("ip", "address", "delete", "172.31.0.1/32", "dev", "lo")
		require.Equal(t, localAddress, waitForExchange(t, container, remote.namespace, remoteAddress))
	})
}
