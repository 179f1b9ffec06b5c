package containers

import (
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/testing/knownbug"
)

// checkExchange returns an error unless one of three datagrams from client to the container of server gets a reply.
func checkExchange(t *testing.T, client netnstest.Namespace, server *rackHost) error {
	for range 3 {
		if exchangeDatagram(t, client, server.container, server.containerAddresses[0]) != "" {
			return nil
		}
	}
	return errors.New("the container does not reply")
}

func TestTunnelAcceptsMembersOnABridgeWithTheAdvertisedAddress(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "vxlan")
		local, remote := hosts[0], hosts[2]
		remote.namespace.Run("sh", "-ec", `echo 0 >/proc/sys/net/ipv4/conf/all/rp_filter; ip address flush dev uplink
			ip link add bridge0 up type bridge; ip link set uplink master bridge0
			ip address add $0/24 dev bridge0; ip route add default via ${1}1`, remote.address, ipv4Racks[1])
		runCommand(t, "busybox", "sysctl", "-w", "net.ipv4.conf.all.rp_filter=0")
		remote.restartWithFlags()
		requireContainerTraffic(t, hosts)

		remote.namespace.Run("sh", "-ec", "ip link add second up type veth peer name second netns 1; ip address add ${0}77/24 dev second", ipv4Racks[0])
		runCommand(t, "ip", "link", "set", "second", "up", "master", "rack0")
		remote.restartWithFlags()
		require.Contains(t, remote.describeRoute(local.address), "dev second")
		waitUntil(t, "the daemon has replaced its rules", func() bool { return strings.Contains(remote.namespace.Run("nft", "list ruleset"), `"second"`) })
		knownbug.ExpectFailure(t, "N547", checkExchange(t, local.container, remote), "does not reply")
	})
}

func TestEarlierRoutingRuleOfAVPNDoesNotHideTheRoutesToOtherHosts(t *testing.T) {
	runIsolated(t, tunnelPrograms, func() {
		hosts := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")
		local, remote := hosts[0], hosts[2]
		waitForExchange(t, local.namespace, remote.container, remote.containerAddresses[0])
		remote.namespace.Run("sh", "-ec", "ip route add $0 via ${1}1 table 52; ip rule add priority 81 table 52", local.address, ipv4Racks[1])
		knownbug.ExpectFailure(t, "N550", checkExchange(t, local.namespace, remote), "does not reply")
	})
}

func TestInvalidPacketForAReservedMachineDoesNotLeaveWithTheContainersAddress(t *testing.T) {
	const reservedAddress = "10.40.0.9"
	runIsolated(t, tunnelPrograms, func() {
		local := startRacks(t, ipv4Racks, "--install-routes", "auto", "--masquerade")[0]
		other := createMachine(t, "other", ipv4Racks[0]+"99")
		other.Run("sh", "-ec", "ip address add $0 dev uplink; ip route add $1 dev uplink src $0", reservedAddress, local.address)
		local.runRinglet("reserve", reservedAddress+"/32")
		local.namespace.Run("ip", "route", "replace", reservedAddress, "dev", "uplink")
		waitUntil(t, "a valid packet is masqueraded", func() bool { return exchangeDatagram(t, local.container, other, reservedAddress) == local.address })
		listCounter := countPackets(other, "icmp type echo-reply ip saddr "+local.containerAddresses[0])
		sendInvalidPacket(t, local.container, reservedAddress)
		waitForExchange(t, local.container, other, reservedAddress)
		var violation error
		if !strings.Contains(listCounter(), "packets 0 ") {
			violation = errors.New("the packet has arrived with the container's address")
		}
		knownbug.ExpectFailure(t, "N554", violation, "with the container's address")
	})
}
