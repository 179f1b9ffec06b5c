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

func TestWhichInterfacesMayHideAnAddress(t *testing.T) {
	entry := &indexEntry{addresses: []interfaceAddress{newAddress("10.32.0.2", 4), newAddress("fd00::2", 6)}}
	innerPort := link{kind: "veth", parentIndex: 8, masterIndex: 9}
	request := Request{IsAssigned: func(netip.Addr) bool { return false }, IsGated: func(netip.Addr) bool { return false }}
	for candidate, expected := range map[link]bool{
		innerPort:                                                      false,
		{kind: "ipip"}:                                                 false,
		{flags: unix.IFF_UP | unix.IFF_LOOPBACK}:                       false,
		{kind: "bridge", flags: unix.IFF_UP}:                           false,
		{kind: "veth", parentIndex: 8, index: 4}:                       false,
		{kind: "veth", parentIndex: 8, index: 6}:                       true,
		{flags: unix.IFF_UP}:                                           true,
		{kind: "macvlan", parentIndex: 8, masterIndex: 9}:              true,
		{kind: "veth", parentIndex: 8, masterIndex: 9, isUplink: true}: true,
	} {
		require.Equal(t, expected, entry.mayHideAddress(candidate, request), "%+v", candidate)
	}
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

func TestNamespaceWithUnreadableLinksFailsTheScan(t *testing.T) {
	x := &index{own: &Handle{}}
	entry := &indexEntry{Reference: Reference{Path: t.TempDir(), Inode: 7}, id: noPeerID}
	isKeptGated := func() bool {
		links := newTopology(x)
		return links.isAttached(Request{}, Release{Namespace: entry.Reference}, entry) || links.err != nil
	}
	links := newTopology(x)
	links.isSandbox(entry, Request{})
	require.Error(t, links.err)
	require.True(t, isKeptGated())
	entry.hasEnded = true
	require.False(t, isKeptGated())
	entry.hasEnded, x.own.Inode = false, entry.Inode
	require.False(t, isKeptGated(), "the host's own interfaces hide nothing")
}
