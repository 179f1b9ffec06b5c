package netns

import (
	"bytes"
	"encoding/binary"
	"errors"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// linkBufferBytes holds the message of an interface with 64 KiB of alternative names.
const linkBufferBytes = 4 * rtnetlink.DatagramBytes

// link is a network interface.
type link struct {
	index, masterIndex, flags uint32
	// kind is empty for a physical interface and for the loopback interface.
	kind            string
	isPhysical      bool
	hardwareAddress [6]byte
	// hasCarrier, unlike IFF_LOWER_UP, can be true while the interface is down.
	hasCarrier bool
	// parentIndex is that of the other end of a veth pair, or of the parent of a macvlan, ipvlan or VLAN interface.
	parentIndex uint32
	// remoteID is the peer ID of the namespace with the other end or the parent, if that is another one.
	remoteID peerID
	// isUplink means that this other namespace is the scanner's own.
	isUplink bool
	// tunnelRemote is the address to which a tunnel sends, if it has a fixed one.
	tunnelRemote netip.Addr
	// sentCount is tx_packets, unless the request has filtered the statistics. A tap counts a frame when its process reads it.
	sentCount uint32
	// promiscuity counts the users of the promiscuous mode.
	promiscuity uint32
}

// tunnelRemoteAttributes holds, by kind, the attributes of IFLA_INFO_DATA with the remote address.
// 7 is IFLA_GRE_REMOTE and 3 is IFLA_IPTUN_REMOTE, of linux/if_tunnel.h.
var tunnelRemoteAttributes = map[string][]uint16{
	"vxlan": {unix.IFLA_VXLAN_GROUP, unix.IFLA_VXLAN_GROUP6}, "geneve": {unix.IFLA_GENEVE_REMOTE, unix.IFLA_GENEVE_REMOTE6},
	"gre": {7}, "gretap": {7}, "ip6gre": {7}, "ip6gretap": {7}, "ipip": {3}, "sit": {3}, "ip6tnl": {3},
}

func (l link) leadsToHost() bool { return l.isUplink || l.isPhysical }

func parseLinkMessage(message rtnetlink.Attributes) link {
	attributes := message[unix.SizeofIfInfomsg:]
	parsed := link{
		index: message.GetUint32(1), flags: message.GetUint32(2), masterIndex: attributes.FindUint32(unix.IFLA_MASTER),
		kind:        string(bytes.TrimRight(attributes.Find(unix.IFLA_LINKINFO).Find(unix.IFLA_INFO_KIND), "\x00")),
		parentIndex: attributes.FindUint32(unix.IFLA_LINK), remoteID: noPeerID,
	}
	copy(parsed.hardwareAddress[:], attributes.Find(unix.IFLA_ADDRESS))
	parsed.hasCarrier = bytes.Equal(attributes.Find(unix.IFLA_CARRIER), []byte{1})
	parsed.promiscuity = attributes.FindUint32(unix.IFLA_PROMISCUITY)
	parsed.sentCount = attributes.Find(unix.IFLA_STATS).GetUint32(1)
	for _, attribute := range tunnelRemoteAttributes[parsed.kind] {
		if remote := attributes.Find(unix.IFLA_LINKINFO).Find(unix.IFLA_INFO_DATA).FindAddress(attribute); remote.IsGlobalUnicast() {
			parsed.tunnelRemote = remote
		}
	}
	// Any user can create other interfaces without a kind, such as that of multicast routing.
	hardwareType := binary.NativeEndian.Uint16(message[2:])
	parsed.isPhysical = hardwareType == unix.ARPHRD_ETHER && parsed.kind == "" || parsed.kind == "ipoib"
	if value := attributes.Find(unix.IFLA_LINK_NETNSID); value != nil {
		parsed.remoteID = peerID(value.GetUint32(0))
	}
	return parsed
}

// linkTable holds the interfaces of one namespace.
type linkTable struct {
	byIndex map[uint32]link
	// neighbors holds, by index, the interfaces of the same namespace with which one exchanges frames.
	neighbors   map[uint32][]uint32
	hasRemoteID map[peerID]bool
}

func newLinkTable(links []link) *linkTable {
	table := &linkTable{make(map[uint32]link, len(links)), map[uint32][]uint32{}, map[peerID]bool{}}
	joinLinks := func(first, second uint32) {
		if second != 0 {
			table.neighbors[first] = append(table.neighbors[first], second)
			table.neighbors[second] = append(table.neighbors[second], first)
		}
	}
	var switchIndex uint32
	for _, current := range links {
		table.byIndex[current.index], table.hasRemoteID[current.remoteID] = current, true
		joinLinks(current.index, current.masterIndex)
		if current.remoteID == noPeerID && slices.Contains(stackedLinkKinds, current.kind) {
			joinLinks(current.index, current.parentIndex)
		} else if current.kind == "openvswitch" {
			// The internal ports of Open vSwitch name no master.
			joinLinks(current.index, switchIndex)
			switchIndex = current.index
		}
	}
	return table
}

func (t *linkTable) hasLink(matches func(link) bool) bool {
	for _, candidate := range t.byIndex {
		if matches(candidate) {
			return true
		}
	}
	return false
}

// readLinks enters the namespace if it can, because a dump by peer ID gives the caller's
// namespace a peer ID in itself, which other netlink listeners would see. With a kind, it may omit the others.
func (x *index) readLinks(entry *indexEntry, kind string) (links []link, err error) {
	// With a filter, the kernel makes each datagram large enough for any interface. This is RTEXT_FILTER_SKIP_STATS.
	payload := make(rtnetlink.Attributes, unix.SizeofIfInfomsg).AddUint32(unix.IFLA_EXT_MASK, 1<<3)
	if kind != "" {
		payload = payload.Add(unix.IFLA_LINKINFO|unix.NLA_F_NESTED, rtnetlink.Attributes{}.AddString(unix.IFLA_INFO_KIND, kind))
	}
	dumpLinks := func(socket routeSocket) (err error) {
		// A container must not be able to fail the scan by changing its interfaces.
		if links, err = dumpObjects(socket, unix.RTM_GETLINK, payload, parseLinkMessage); errors.Is(err, rtnetlink.ErrInterrupted) {
			if err = nil; kind == "" {
				links, err = appendMissingLinks(socket, payload, links, entry.addresses)
			}
		}
		hostID, idErr := socket.getPeerID(x.own.Descriptor)
		for index := range links {
			links[index].isUplink = hostID != noPeerID && links[index].remoteID == hostID
		}
		return errors.Join(err, idErr)
	}
	if entry == x.byID[noPeerID] {
		err = dumpLinks(x.getSocket())
	} else if err = entry.useSocket(x.buffer, dumpLinks); err != nil && entry.id != noPeerID {
		payload = payload.AddUint32(unix.IFLA_TARGET_NETNSID, uint32(entry.id))
		err = dumpLinks(x.getSocket())
	}
	return links, err
}

// appendMissingLinks adds the interfaces of addresses that interrupted dumps with payload have skipped.
func appendMissingLinks(socket routeSocket, payload []byte, links []link, addresses []interfaceAddress) ([]link, error) {
	known := newLinkTable(links).byIndex
	for _, address := range addresses {
		if _, isKnown := known[address.linkIndex]; isKnown {
			continue
		}
		missing, err := socket.queryLink(payload, address.linkIndex)
		if known[address.linkIndex] = missing; err == nil {
			links = append(links, missing)
		} else if !errors.Is(err, unix.ENODEV) {
			return nil, err
		}
	}
	return links, nil
}

// readPeerLink returns an interface whose remoteID is a peer ID of the caller's namespace.
func (x *index) readPeerLink(key linkKey) (link, error) {
	payload := make(rtnetlink.Attributes, unix.SizeofIfInfomsg).AddUint32(unix.IFLA_TARGET_NETNSID, uint32(key.entry.id))
	return x.getSocket().queryLink(payload, key.index)
}

// queryLink returns the interface with index among those that a dump with payload lists.
func (s routeSocket) queryLink(payload []byte, index uint32) (found link, err error) {
	payload = slices.Clone(payload)
	binary.NativeEndian.PutUint32(payload[4:], index)
	err = s.Send(rtnetlink.Request{Kind: unix.RTM_GETLINK, Payload: payload, Visit: func(message []byte) { found = parseLinkMessage(message) }})
	return found, err
}
