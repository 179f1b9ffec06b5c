package netns

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// innerLinkKinds are the interfaces on which a container runs a network of its own.
var innerLinkKinds = []string{"bridge", "vxlan", "ipip"}

// classifier tells the private networks inside containers from the host's network. An
// address is private only on positive evidence.
type classifier struct {
	*index
	request Request
	entries []*indexEntry
	// holderCounts counts the interfaces that have each address.
	holderCounts map[netip.Addr]int
}

// describeNamespaces reads links only where the addresses leave a doubt, because a dump
// of links waits for every change of any interface.
func (x *index) describeNamespaces(entries []*indexEntry, request Request) []Namespace {
	c := classifier{x, request, entries, make(map[netip.Addr]int, len(entries))}
	for _, entry := range entries {
		for _, address := range entry.addresses {
			c.holderCounts[address.Addr]++
		}
	}
	for _, entry := range entries[1:] {
		if slices.ContainsFunc(entry.addresses, c.isUnexplained) {
			_ = x.readLinks(entry, false) // Without links, no address is private.
		}
	}
	namespaces := make([]Namespace, len(entries))
	for index, entry := range entries {
		namespace := Namespace{Reference: entry.describeEntry(), IsSandbox: index > 0 && request.IsThorough && x.isSandbox(entry)}
		for _, address := range entry.addresses {
			if entry.links != nil && c.isUnexplained(address) && c.isPrivate(entry, address) {
				namespace.PrivateAddresses = append(namespace.PrivateAddresses, address.Addr)
			} else if address.Is4() || isGlobal(address) {
				namespace.Addresses = append(namespace.Addresses, address.Addr)
			}
		}
		namespaces[index] = namespace
	}
	return namespaces
}

func (x *index) isSandbox(entry *indexEntry) bool {
	if slices.ContainsFunc(entry.addresses, func(address interfaceAddress) bool { return address.Is4() && isGlobal(address) }) {
		return false
	}
	return x.readLinks(entry, true) != nil || slices.ContainsFunc(entry.links, func(candidate link) bool {
		return candidate.remoteID != noPeerID && candidate.flags&unix.IFF_UP != 0
	})
}

func (c classifier) isUnexplained(address interfaceAddress) bool {
	return isGlobal(address) && (c.holderCounts[address.Addr] > 1 || c.request.IsAssigned == nil || !c.request.IsAssigned(address.Addr))
}

func (c classifier) isPrivate(entry *indexEntry, address interfaceAddress) bool {
	switch holder := entry.findLink(address); {
	case !entry.hasEnteredLinks || holder.isUplink:
		return false
	case holder.kind == "tun":
		return c.isCopy(address.Addr)
	case holder.kind == "veth" && holder.remoteID != noPeerID:
		return c.isRoutedByContainer(entry, holder.remoteID)
	default:
		isBridgedOutside := slices.ContainsFunc(entry.links, func(port link) bool {
			return port.masterIndex == holder.index && (port.isUplink || (port.kind != "veth" && port.kind != "tun"))
		})
		return entry.isContainer() && slices.Contains(innerLinkKinds, holder.kind) && !isBridgedOutside
	}
}

// isCopy reports whether an interface other than a tap has address. pasta copies a
// container's address to a tap in a nested namespace.
func (c classifier) isCopy(address netip.Addr) bool {
	return c.holderCounts[address] > 1 && slices.ContainsFunc(c.entries, func(entry *indexEntry) bool {
		return slices.ContainsFunc(entry.addresses, func(other interfaceAddress) bool { return other.Addr == address && entry.findLink(other).kind != "tun" })
	})
}

// isRoutedByContainer reports whether remoteID, a peer ID in the namespace of entry, is a container with a private network.
func (c classifier) isRoutedByContainer(entry *indexEntry, remoteID peerID) bool {
	return slices.ContainsFunc(c.entries[1:], func(outer *indexEntry) bool {
		if !outer.isContainer() || !slices.ContainsFunc(outer.links, func(port link) bool { return port.kind == "veth" && !port.isUplink }) {
			return false
		}
		id, err := c.getSocket().queryPeerID(newPeerPayload(unix.NETNSA_NSID, int(outer.id)).AddUint32(unix.NETNSA_TARGET_NSID, uint32(entry.id)))
		return err == nil && id == remoteID
	})
}

// isContainer reports whether the namespace has an address of its own on an uplink.
func (e *indexEntry) isContainer() bool {
	return slices.ContainsFunc(e.links, func(candidate link) bool { return candidate.isUplink && e.hasAddress(candidate) })
}

// findLink returns the zero link if the interface of address is unknown.
func (e *indexEntry) findLink(address interfaceAddress) link {
	if index := slices.IndexFunc(e.links, func(candidate link) bool { return candidate.index == address.linkIndex }); index >= 0 {
		return e.links[index]
	}
	return link{}
}
