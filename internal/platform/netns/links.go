package netns

import (
	"bytes"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// link is a network interface.
type link struct {
	index, masterIndex, flags uint32
	// kind is empty for a physical interface and for the loopback interface.
	kind string
	// hasParent is true for a veth, macvlan, ipvlan or VLAN interface.
	hasParent bool
	// remoteID is the peer ID of the namespace with the other end or the parent, if that is another one.
	remoteID peerID
	// isUplink means that this other namespace is the scanner's own.
	isUplink bool
}

func parseLinkMessage(message rtnetlink.Attributes) link {
	attributes := message[unix.SizeofIfInfomsg:]
	parsed := link{
		index: message.GetUint32(1), flags: message.GetUint32(2), masterIndex: attributes.FindUint32(unix.IFLA_MASTER),
		kind:      string(bytes.TrimRight(attributes.Find(unix.IFLA_LINKINFO).Find(unix.IFLA_INFO_KIND), "\x00")),
		hasParent: attributes.FindUint32(unix.IFLA_LINK) != 0, remoteID: noPeerID,
	}
	if value := attributes.Find(unix.IFLA_LINK_NETNSID); value != nil {
		parsed.remoteID = peerID(value.GetUint32(0))
	}
	return parsed
}

// readLinks sets the links of entry, unless they are cached. It enters the namespace,
// because a dump by peer ID gives the caller's namespace a peer ID in itself, which other
// netlink listeners would see. With allowsPeerID, that dump is the fallback. It sets no isUplink.
func (x *index) readLinks(entry *indexEntry, allowsPeerID bool) error {
	if entry.links != nil {
		return nil
	}
	var links []link
	payload := make(rtnetlink.Attributes, unix.SizeofIfInfomsg)
	err := entry.useSocket(x.buffer, func(socket routeSocket) (err error) {
		links, err = dumpObjects(socket, unix.RTM_GETLINK, payload, parseLinkMessage)
		hostID, idErr := socket.getPeerID(x.own.Descriptor)
		for index := range links {
			links[index].isUplink = hostID != noPeerID && links[index].remoteID == hostID
		}
		return errors.Join(err, idErr)
	})
	if entry.hasEnteredLinks = err == nil; err != nil && allowsPeerID && entry.id != noPeerID {
		links, err = dumpObjects(x.getSocket(), unix.RTM_GETLINK, payload.AddUint32(unix.IFLA_TARGET_NETNSID, uint32(entry.id)), parseLinkMessage)
		if errors.Is(err, unix.EINVAL) {
			return nil // The namespace has ended, with all its links.
		}
	}
	if err == nil {
		entry.links = links
	}
	return err
}

func isGlobal(address interfaceAddress) bool { return address.IsGlobalUnicast() }

func (e *indexEntry) hasAddress(candidate link) bool {
	return slices.ContainsFunc(e.addresses, func(address interfaceAddress) bool { return address.linkIndex == candidate.index && isGlobal(address) })
}

// mayHideAddress reports whether a network stack in user space may use a released IPv4 address on
// candidate. It is false for the tunnel interfaces that the kernel adds to every namespace.
func (e *indexEntry) mayHideAddress(candidate link, request Request) bool {
	isUsable := (candidate.hasParent || candidate.flags&unix.IFF_UP != 0) && candidate.flags&unix.IFF_LOOPBACK == 0
	isBridgedVeth := candidate.kind == "veth" && candidate.masterIndex != 0
	// A bridge reaches the host's network only through a port that counts by itself.
	isInner := candidate.kind == "bridge" || (isBridgedVeth && e.hasEnteredLinks && !candidate.isUplink)
	hasOtherAddress := slices.ContainsFunc(e.addresses, func(address interfaceAddress) bool {
		return address.linkIndex == candidate.index && (address.Is4() || request.isAllocated(address.Addr))
	})
	return isUsable && !isInner && !hasOtherAddress
}
