package netns

import (
	"net/netip"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func newAddress(text string, linkIndex uint32) interfaceAddress {
	return interfaceAddress{Addr: netip.MustParseAddr(text), linkIndex: linkIndex}
}

func TestAddressIsPrivateOnlyOnPositiveEvidence(t *testing.T) {
	const uplink, holder, port = 0, 1, 2
	for name, test := range map[string]struct {
		edit     func(*indexEntry)
		expected bool
	}{
		"bridge with a veth port":     {func(*indexEntry) {}, true},
		"bridge with a tap port":      {func(e *indexEntry) { e.links[port].kind = "tun" }, true},
		"vxlan":                       {func(e *indexEntry) { e.links[holder].kind = "vxlan" }, true},
		"ipip":                        {func(e *indexEntry) { e.links[holder].kind = "ipip" }, true},
		"dummy":                       {func(e *indexEntry) { e.links[holder].kind = "dummy" }, false},
		"bridge with a physical port": {func(e *indexEntry) { e.links[port].kind = "" }, false},
		"bridge with an uplink port":  {func(e *indexEntry) { e.links[port].isUplink = true }, false},
		"tunnel of the host":          {func(e *indexEntry) { e.links[holder].kind, e.links[holder].isUplink = "vxlan", true }, false},
		"links read by peer ID":       {func(e *indexEntry) { e.hasEnteredLinks = false }, false},
		"no uplink":                   {func(e *indexEntry) { e.links[uplink].isUplink = false }, false},
		"link-local uplink":           {func(e *indexEntry) { e.addresses[uplink] = newAddress("fe80::1", 1) }, false},
		"only taps have the address":  {func(e *indexEntry) { e.links[holder].kind = "tun" }, false},
	} {
		address := newAddress("10.42.0.1", 2)
		entry := &indexEntry{
			hasEnteredLinks: true, addresses: []interfaceAddress{newAddress("10.32.0.2", 1), address},
			links: []link{{index: 1, kind: "veth", isUplink: true}, {index: 2, kind: "bridge"}, {index: 3, kind: "veth", masterIndex: 2}},
		}
		test.edit(entry)
		c := classifier{entries: []*indexEntry{entry}, holderCounts: map[netip.Addr]int{address.Addr: 2}}
		require.Equal(t, test.expected, c.isPrivate(entry, address), name)
	}
}

func TestOnlyHolderOfAnAssignedAddressIsNeverPrivate(t *testing.T) {
	address := newAddress("10.32.0.2", 1)
	for _, isAssigned := range []bool{false, true} {
		for _, count := range []int{1, 2} {
			c := classifier{request: Request{IsAssigned: func(netip.Addr) bool { return isAssigned }}, holderCounts: map[netip.Addr]int{address.Addr: count}}
			require.Equal(t, isAssigned && count == 1, !c.isUnexplained(address))
		}
	}
}

func TestWhichInterfacesMayHideAnAddress(t *testing.T) {
	entry := &indexEntry{hasEnteredLinks: true, addresses: []interfaceAddress{newAddress("10.32.0.2", 4), newAddress("fd00::2", 6)}}
	innerPort := link{kind: "veth", hasParent: true, masterIndex: 9}
	request := Request{IsAssigned: func(netip.Addr) bool { return false }, IsGated: func(netip.Addr) bool { return false }}
	for candidate, expected := range map[link]bool{
		innerPort:                                                       false,
		{kind: "ipip"}:                                                  false,
		{flags: unix.IFF_UP | unix.IFF_LOOPBACK}:                        false,
		{kind: "bridge", flags: unix.IFF_UP}:                            false,
		{kind: "veth", hasParent: true, index: 4}:                       false,
		{kind: "veth", hasParent: true, index: 6}:                       true,
		{flags: unix.IFF_UP}:                                            true,
		{kind: "macvlan", hasParent: true, masterIndex: 9}:              true,
		{kind: "veth", hasParent: true, masterIndex: 9, isUplink: true}: true,
	} {
		require.Equal(t, expected, entry.mayHideAddress(candidate, request), "%+v", candidate)
	}
	entry.hasEnteredLinks = false
	require.True(t, entry.mayHideAddress(innerPort, request), "a dump by peer ID does not show uplinks")
}

// A rise of lossCount makes the next search visit every mount and process again.
func TestReorderedPeerEventsCountAsALoss(t *testing.T) {
	const id = 3
	reference := Reference{Inode: 7, Cookie: 70}
	for name, test := range map[string]struct {
		kind                      uint16
		wasAmbiguous, isAmbiguous bool
		lossCount                 int
	}{
		"end":                  {kind: unix.RTM_DELNSID},
		"reuse before the end": {kind: unix.RTM_NEWNSID, isAmbiguous: true, lossCount: 1},
		"end after the reuse":  {kind: unix.RTM_DELNSID, wasAmbiguous: true, lossCount: 1},
	} {
		entry := &indexEntry{Reference: reference, id: id, hasExisted: true, isAmbiguous: test.wasAmbiguous}
		x := index{byID: map[peerID]*indexEntry{id: entry}, byInode: map[uint64]*indexEntry{entry.Inode: entry}}
		require.Same(t, entry, x.findEntry(Reference{Inode: 7}))
		require.Nil(t, x.findEntry(Reference{Inode: 7, Cookie: 71}))
		x.applyPeerEvent(noPeerID, syscall.NetlinkMessage{Header: syscall.NlMsghdr{Type: test.kind}, Data: newPeerPayload(unix.NETNSA_NSID, id)})
		require.Nil(t, x.findEntry(reference), name)
		require.Equal(t, test.lossCount, x.lossCount, name)
		require.Equal(t, &indexEntry{id: id, hasExisted: test.kind == unix.RTM_NEWNSID, isAmbiguous: test.isAmbiguous}, x.byID[id], name)
	}
}

func TestNamespaceWithUnreadableLinksMayHideAnAddress(t *testing.T) {
	s := Scanner{index: index{own: &Handle{}}}
	entry := &indexEntry{Reference: Reference{Path: t.TempDir(), Inode: 7}, id: noPeerID}
	release := Release{Namespace: entry.Reference}
	require.True(t, s.index.isSandbox(entry))
	require.True(t, s.isAttached(Request{}, release, entry))
	entry.hasEnded = true
	require.False(t, s.isAttached(Request{}, release, entry))
	entry.hasEnded, s.index.own.Inode = false, entry.Inode
	require.False(t, s.isAttached(Request{}, release, entry), "the host's own interfaces hide nothing")
}
