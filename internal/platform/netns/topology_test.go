package netns

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// connectFunction defines `connect OUTER_OPTIONS NAME ADDRESS PORT_OPTIONS`, which creates a namespace behind a veth pair.
const connectFunction = `connect() { ip netns add $2; ip $1 link add $2 up $4 type veth peer name eth0 netns $2; ip -n $2 link set eth0 up; [ -z "$3" ] || ip -n $2 address add $3 dev eth0; }
`

// describeScan returns the addresses, private addresses and sandbox flag of each mounted namespace, by its name.
func describeScan(t *testing.T, scan Scan) map[string]string {
	require.NoError(t, scan.Err)
	descriptions := map[string]string{}
	for _, namespace := range scan.Namespaces[1:] {
		descriptions[filepath.Base(namespace.Path)] = fmt.Sprint(namespace.Addresses, namespace.PrivateAddresses, namespace.IsSandbox)
	}
	return descriptions
}

func TestScanReportsTheAddressesThatReachTheHostsNetwork(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`connect "" pod 10.32.0.2; ip -n pod address add 10.32.0.3 dev lo
			ip netns add stacked; ip -n pod link add eth1 link eth0 netns stacked type macvlan; ip -n stacked address add 10.32.0.4 dev eth1
			connect "" switch
			ip -n switch link add lan up type bridge; ip -n switch link set eth0 master lan; ip -n switch address add 10.32.0.5 dev lan
			connect "-n switch" switched 10.32.0.6 "master lan"
			connect "-n switch" relay "" "master lan"; ip -n relay link add lan up type bridge; ip -n relay link set eth0 master lan
			connect "-n relay" relayed 10.32.0.7 "master lan"
			ip netns add macvlan; ip link add eth0 link pod netns macvlan type macvlan; ip -n macvlan address add 10.32.0.8 dev eth0
			ip netns add overlay; ip link add tunnel type vxlan id 1 dstport 4789; ip link set tunnel netns overlay
			ip -n overlay link add lan up type bridge; ip -n overlay link set tunnel master lan
			connect "-n overlay" service 10.32.0.9 "master lan"
			connect "" machine; ip -n machine link add guest up type bridge; ip -n machine link set eth0 master guest
			connect "" sandbox`)
		require.Equal(t, map[string]string{
			"pod": "[10.32.0.3 10.32.0.2] [] false", "stacked": "[10.32.0.4] [] false", "switch": "[10.32.0.5] [] false", "switched": "[10.32.0.6] [] false",
			"relay": "[] [] true", "relayed": "[10.32.0.7] [] false", "macvlan": "[10.32.0.8] [] false", "overlay": "[] [] true", "service": "[10.32.0.9] [] false",
			"sandbox": "[] [] true", "machine": "[] [] true",
		}, describeScan(t, scanner.ReadNamespaces(Request{IsThorough: true})))
		ownID, err := scanner.index.getSocket().getPeerID(scanner.index.own.Descriptor)
		require.NoError(t, err)
		require.Equal(t, noPeerID, ownID, "other netlink listeners would see this ID")
	})
}

func TestScanReportsNetworksInsideContainersAsPrivate(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`connect "" pod 10.32.0.2
			ip -n pod link add cni0 up type bridge; ip -n pod address add 10.42.0.1/24 dev cni0
			ip -n pod link add flannel type vxlan id 1 dstport 4789 dev eth0; ip -n pod address add 10.42.0.0 dev flannel
			ip -n pod tuntap add vpn mode tun; ip -n pod address add 10.32.0.3 dev vpn
			connect "-n pod" node 10.42.0.2 "master cni0"
			ip -n node link add cni0 up type bridge; ip -n node address add 10.43.0.1/24 dev cni0
			connect "-n node" inner 10.43.0.2 "master cni0"
			connect "-n node" starting "" "master cni0"
			ip netns add pasta; ip -n pasta tuntap add eth0 mode tap; ip -n pasta address add 10.32.0.2 dev eth0; ip -n pasta address add 10.32.0.4 dev eth0
			ip netns add isolated; ip -n isolated address add 10.32.0.5 dev lo; ip -n isolated address add 10.32.0.6 dev lo
			mkfifo /run/pid
			unshare --user --map-root-user --net sh -c 'ip address add 10.32.0.7 dev lo; echo $$ >/run/pid; exec sleep 600' >/dev/null 2>&1 &
			ip netns attach unprivileged $(cat /run/pid)`)
		startTapReader(t, "pod")
		recorded, err := Identify("/run/netns/isolated")
		require.NoError(t, err)
		namespaces := map[netip.Addr]Reference{netip.MustParseAddr("10.32.0.5"): recorded, netip.MustParseAddr("10.32.0.3"): recorded}
		request := Request{IsThorough: true, GetNamespace: func(address netip.Addr) Reference { return namespaces[address] }}
		require.Equal(t, map[string]string{
			"pod": "[10.32.0.2] [10.42.0.1 10.42.0.0 10.32.0.3] false", "node": "[] [10.42.0.2 10.43.0.1] false", "inner": "[] [10.43.0.2] false", "starting": "[] [] false",
			"pasta": "[10.32.0.4] [10.32.0.2] false", "isolated": "[10.32.0.5] [10.32.0.6] false", "unprivileged": "[] [] false",
		}, describeScan(t, scanner.ReadNamespaces(request)))

		// The kernel announces no change of addresses when a bridge gets a port.
		runScript(t, "ip -n pod link set eth0 master cni0")
		require.Equal(t, "[10.42.0.2] [10.43.0.1] false", describeScan(t, scanner.ReadNamespaces(Request{}))["node"])
	})
}

func TestScanReadsAnInterfaceThatExceedsADatagram(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, `ip netns add pod; ip -n pod address add 10.32.0.2 dev lo
			seq -f 'link property add dev lo altname %0120g' 400 | ip -n pod -batch -`)
		require.Equal(t, map[string]string{"pod": "[] [10.32.0.2] false"}, describeScan(t, scanner.ReadNamespaces(Request{})))
	})
}

func TestAddressOnOneInterfaceHidesNoSandboxOnAnother(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`connect "" second 172.30.0.9; ip link add port up type veth peer name eth1 netns second; ip -n second link set eth1 up
			connect "" bridged; ip -n bridged link add lan up type bridge; ip -n bridged link set eth0 master lan; ip -n bridged address add 10.32.0.3 dev lan`)
		addOpenTap(t, "bridged")
		runScript(t, "ip -n bridged link set tap0 master lan")
		require.Equal(t, map[string]string{"second": "[172.30.0.9] [] true", "bridged": "[10.32.0.3] [] true"},
			describeScan(t, scanner.ReadNamespaces(Request{IsThorough: true})))
	})
}

func TestThoroughScanGivesNoPeerIDToAnotherHostOfTheMachine(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`connect "" outside 192.0.2.1; connect "-n outside" other 192.0.2.3
			ip -n outside link add lan up type bridge; for port in eth0 other; do ip -n outside link set $port master lan; done
			ip -n outside link add direct up type veth peer name eth1 netns other; ip -n outside address add 192.0.2.4 dev direct`)
		scanner.ReadsOnlyPeers = true
		for range 3 {
			require.Len(t, describeScan(t, scanner.ReadNamespaces(Request{IsThorough: true})), 1)
		}
	})
}
