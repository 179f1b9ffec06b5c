package netns

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/knownbug"
)

// addOpenTap moves tap0 to namespace and keeps it open, as a switch in user space does.
func addOpenTap(t *testing.T, namespace string) {
	openTap(t, "tap0")
	runScript(t, "ip link set tap0 netns "+namespace+" up")
}

// startTapReader starts a process in namespace that has /dev/net/tun open, as pasta has.
func startTapReader(t *testing.T, namespace string) {
	runScript(t, `mkfifo /run/reader
		ip netns exec `+namespace+` sh -c 'exec 3<>/dev/net/tun; echo >/run/reader; exec sleep 600' >/dev/null 2>&1 &
		cat /run/reader`)
}

func TestScanProtectsTheAddressesOfTapsThatTheHostMayServe(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`ip netns add only; ip netns add bridged; ip netns add copy; connect "" second 10.32.0.2; connect "" machine 10.32.0.3
			mkfifo /run/pid
			unshare --user --map-root-user --net sh -c 'echo $$ >/run/pid; exec sleep 600' >/dev/null 2>&1 &
			ip netns attach unprivileged $(cat /run/pid)`)
		for _, name := range []string{"only", "bridged", "copy", "second", "machine", "unprivileged"} {
			addOpenTap(t, name)
		}
		startTapReader(t, "second")
		runScript(t, `ip -n only address add 10.32.0.4 dev tap0; ip -n only address add 10.32.0.5 dev lo
			ip -n second address add 10.32.0.6 dev tap0; ip -n copy address add 10.32.0.2 dev tap0
			for name in bridged machine; do ip -n $name link add lan up type bridge; ip -n $name link set tap0 master lan; done
			ip -n bridged address add 10.32.0.7 dev lan; ip -n machine address add 10.32.0.8 dev lan
			ip -n unprivileged address add 10.32.0.9 dev tap0; ip -n unprivileged address add 10.32.0.4 dev lo`)
		require.Equal(t, map[string]string{
			"only": "[10.32.0.5 10.32.0.4] [] false", "second": "[10.32.0.2 10.32.0.6] [] false", "bridged": "[10.32.0.7] [] false",
			"copy": "[] [10.32.0.2] false", "machine": "[10.32.0.3] [10.32.0.8] false", "unprivileged": "[] [] false",
		}, describeScan(t, scanner.ReadNamespaces(Request{IsThorough: true})))
	})
}

func TestWhichInterfacesOfAContainerReachTheHost(t *testing.T) {
	uplink, bridge := link{kind: "veth", isUplink: true}, link{kind: "bridge"}
	for name, test := range map[string]struct {
		first, holder, port link
		expected            bool
	}{
		"bridge with a veth port":     {uplink, bridge, link{kind: "veth"}, false},
		"bridge with a tap port":      {uplink, bridge, link{kind: "tun"}, false},
		"vxlan":                       {uplink, link{kind: "vxlan"}, link{}, false},
		"ipip":                        {uplink, link{kind: "ipip"}, link{}, false},
		"VPN":                         {uplink, link{kind: "tun", flags: unix.IFF_LOWER_UP | unix.IFF_POINTOPOINT}, link{}, false},
		"dummy":                       {uplink, link{kind: "dummy"}, link{}, true},
		"bridge with a physical port": {uplink, bridge, link{isPhysical: true}, true},
		"bridge with an uplink port":  {uplink, bridge, uplink, true},
		"tunnel of the host":          {uplink, link{kind: "vxlan", isUplink: true}, link{}, true},
		"open tap":                    {uplink, link{kind: "tun", flags: unix.IFF_LOWER_UP}, link{}, true},
		"closed tap without a veth":   {link{}, link{kind: "tun"}, link{}, true},
		"port of Open vSwitch":        {uplink, link{kind: "openvswitch", flags: unix.IFF_LOWER_UP}, link{}, true},
	} {
		entry := &indexEntry{Reference: Reference{Inode: 7}, id: noPeerID, isHostOwned: true, addresses: []interfaceAddress{newAddress("10.32.0.2", 1), newAddress("10.42.0.1", 2)}}
		test.first.index, test.holder.index, test.port.index, test.port.masterIndex = 1, 2, 3, 2
		links := newTopology(&index{})
		links.links[entry] = newLinkTable([]link{test.first, test.holder, test.port})
		require.Equal(t, test.expected, links.reachesHost(linkKey{entry, 2}), name)
	}
}

func TestScanProtectsAnAddressOnAContainersOwnTunnelToTheHost(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`connect "" pod 198.51.100.2/24; ip address add 198.51.100.1/24 dev pod
			ip link add tunnel up type vxlan id 7 remote 198.51.100.2 dstport 4789
			ip -n pod link add tunnel up type vxlan id 7 remote 198.51.100.1 dstport 4789; ip -n pod address add 10.32.0.2/24 dev tunnel`)
		runScript(t, `ip -n pod link add nested up type vxlan id 8 remote 203.0.113.1 dstport 4789; ip -n pod address add 10.32.0.3 dev nested`)
		scan := scanner.ReadNamespaces(Request{})
		require.Equal(t, 1, countNamespaces(t, scan, "10.32.0.2"))
		require.Zero(t, countNamespaces(t, scan, "10.32.0.3"), "this tunnel leads to another machine")
	})
}

func TestScanProtectsAnAddressOnATunnelWithoutAFixedRemoteAddress(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`connect "" pod 198.51.100.2/24; ip address add 198.51.100.1/24 dev pod
			ip link add tunnel up type vxlan id 7 remote 198.51.100.2 dstport 4789
			ip -n pod link add tunnel up type vxlan id 7 learning dstport 4789; ip -n pod address add 10.32.0.2/24 dev tunnel`)
		var err error
		if countNamespaces(t, scanner.ReadNamespaces(Request{}), "10.32.0.2") == 0 {
			err = errors.New("the address is private")
		}
		knownbug.ExpectFailure(t, "N184", err, "the address is private")
	})
}

func TestScanIgnoresAnAddressOnTheOpenTapOfAContainersVPN(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`connect "" pod 10.32.0.2`)
		handle, err := OpenHandle("/run/netns/pod", nil)
		require.NoError(t, err)
		require.NoError(t, restoreNamespaceAfter(func() error {
			require.NoError(t, unix.Setns(handle.Descriptor, unix.CLONE_NEWNET))
			addOpenTap(t, "pod")
			return nil
		}))
		runScript(t, "ip -n pod address add 10.32.0.3 dev tap0")
		if countNamespaces(t, scanner.ReadNamespaces(Request{}), "10.32.0.3") > 0 {
			err = errors.New("the address is protected")
		}
		knownbug.ExpectFailure(t, "N37", err, "the address is protected")
	})
}

// The command check reports a duplicate only if the scan protects the address in both namespaces.
func TestScanReportsOneAddressOnATapAndAVethInterface(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`connect "" web 10.32.0.2; ip netns add legacy`)
		addOpenTap(t, "legacy")
		runScript(t, "ip -n legacy address add 10.32.0.2 dev tap0")
		runScript(t, `mkfifo /run/ready; ip netns exec web sh -c 'echo >/run/ready; exec sleep 600' >/dev/null 2>&1 & cat /run/ready`)
		require.Equal(t, 2, countNamespaces(t, scanner.ReadNamespaces(Request{IsThorough: true}), "10.32.0.2"))
		startTapReader(t, "web")
		require.Equal(t, 1, countNamespaces(t, scanner.ReadNamespaces(Request{IsThorough: true}), "10.32.0.2"), "web may run pasta")
	})
}

// pasta opens one socket per published port before its tap.
func TestScanFindsATapReaderAtAHighDescriptor(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, connectFunction+`connect "" web 10.32.0.2; ip netns add copy`)
		addOpenTap(t, "copy")
		runScript(t, `ip -n copy address add 10.32.0.2 dev tap0; mkfifo /run/reader
			ip netns exec web bash -c 'exec 418<>/dev/net/tun; echo >/run/reader; exec sleep 600' >/dev/null 2>&1 &
			cat /run/reader`)
		require.Equal(t, 1, countNamespaces(t, scanner.ReadNamespaces(Request{IsThorough: true}), "10.32.0.2"))
	})
}

func TestScanReportsOneAddressOnATapAndAnInterfaceOfTheHost(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, `ip address add 10.32.0.2 dev lo; ip netns add legacy`)
		addOpenTap(t, "legacy")
		runScript(t, "ip -n legacy address add 10.32.0.2 dev tap0")
		namespaceCount := countNamespaces(t, scanner.ReadNamespaces(Request{IsThorough: true}), "10.32.0.2")
		require.NotZero(t, namespaceCount)
		var err error
		if namespaceCount == 1 {
			err = errors.New("the address on tap0 is private")
		}
		knownbug.ExpectFailure(t, "N225", err, "the address on tap0 is private")
	})
}

// Only the index keeps such a namespace in a scan, so the kernel cannot be asked for its owner.
func TestScanTrustsNoNamespaceThatItKnowsOnlyByItsPeerID(t *testing.T) {
	runIsolated(t, func() {
		runScript(t, `ip address add 198.51.100.1 dev lo; mkfifo /run/pid
			unshare --user --map-root-user --net sh -c 'echo $$ >/run/pid; exec sleep 600' >/dev/null 2>&1 &
			ip netns attach inner $(cat /run/pid); ip netns set inner auto
			ip -n inner link add tunnel type vxlan id 1 remote 198.51.100.1 dstport 4789; ip -n inner address add 10.32.0.2 dev tunnel`)
		addOpenTap(t, "inner")
		runScript(t, "ip -n inner address add 10.32.0.3 dev tap0")
		scanner.ReadsOnlyPeers = true
		require.Equal(t, map[string]string{"peer ID 0": "[] [] false"}, describeScan(t, scanner.ReadNamespaces(Request{IsThorough: true})))
	})
}
