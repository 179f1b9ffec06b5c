package netns

import (
	"slices"

	"golang.org/x/sys/unix"
)

// relayedLinkKinds pass their frames to a process or a switch, which the kernel does not name and which may be the host's.
var relayedLinkKinds = []string{"tun", "openvswitch"}

// mayBeRelayed is false in a namespace that any process can create.
func (e *indexEntry) mayBeRelayed(candidate link) bool {
	return !e.isUnprivileged && slices.Contains(relayedLinkKinds, candidate.kind)
}

// isRelayedUplink reports whether key may be relayed, and its namespace has no address over which a VPN could run instead.
func (t *topology) isRelayedUplink(key linkKey) bool {
	links := t.getLinks(key.entry).byIndex
	return key.entry.mayBeRelayed(links[key.index]) && !slices.ContainsFunc(key.entry.addresses, func(address interfaceAddress) bool {
		holder := links[address.linkIndex]
		return isGlobal(address) && (holder.isPhysical || slices.Contains(stackedLinkKinds, holder.kind))
	})
}

// isOpenEthernet reports whether a process or a switch receives the Ethernet frames of a link of relayedLinkKinds.
func (l link) isOpenEthernet() bool {
	return l.flags&(unix.IFF_LOWER_UP|unix.IFF_POINTOPOINT) == unix.IFF_LOWER_UP
}

// isCopy reports whether key is a tap with the address of another of holders that reaches the host's
// network and is no tap. pasta copies an address of the host or of a container in that way.
func (t *topology) isCopy(key linkKey, holders []linkKey) bool {
	isTap := func(holder linkKey) bool { return t.getLinks(holder.entry).byIndex[holder.index].kind == "tun" }
	return len(holders) > 1 && !t.isHostNetwork(key.entry) && isTap(key) &&
		slices.ContainsFunc(holders, func(holder linkKey) bool { return !isTap(holder) && t.reachesHost(holder) })
}
