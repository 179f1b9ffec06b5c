package netns

import (
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// relayedLinkKinds pass their frames to a process or a switch, which the kernel does not name and which may be the host's.
var relayedLinkKinds = []string{"tun", "openvswitch"}

// mayBeRelayed is false in a namespace that any process may have created.
func (e *indexEntry) mayBeRelayed(candidate link) bool {
	return e.isHostOwned && slices.Contains(relayedLinkKinds, candidate.kind)
}

// isRelayedUplink reports whether key may be relayed, and its namespace has no address over which a VPN could run instead.
func (t *topology) isRelayedUplink(key linkKey) bool {
	links := t.getLinks(key.entry).byIndex
	return key.entry.mayBeRelayed(links[key.index]) && !slices.ContainsFunc(key.entry.addresses, func(address interfaceAddress) bool {
		holder := links[address.linkIndex]
		return isGlobal(address) && (holder.isPhysical || slices.Contains(stackedLinkKinds, holder.kind))
	})
}

// isTunnelToHost reports whether key is a tunnel to an address of the host. It is false in a namespace that any process may have created.
func (t *topology) isTunnelToHost(key linkKey) bool {
	remote := t.getLinks(key.entry).byIndex[key.index].tunnelRemote
	return remote.IsValid() && key.entry.isHostOwned &&
		slices.ContainsFunc(t.byID[noPeerID].addresses, func(address interfaceAddress) bool { return address.Addr == remote })
}

// isOpenEthernet reports whether a process or a switch receives the Ethernet frames of a link of relayedLinkKinds.
func (l link) isOpenEthernet() bool {
	// A tap has a carrier for as long as it is open.
	return l.flags&unix.IFF_POINTOPOINT == 0 && (l.flags&unix.IFF_LOWER_UP != 0 || (l.kind == "tun" && l.hasCarrier))
}

// newCopyLookup returns a function that reports whether key is a tap with the address of another of holders that
// reaches the host's network and is no tap. pasta copies an address of the host or of a container in that way,
// and keeps running in the namespace of the original. The function visits the holders of each address once.
func (t *topology) newCopyLookup(holders map[netip.Addr][]linkKey) func(key linkKey, address netip.Addr) bool {
	isTap := func(holder linkKey) bool { return t.getLinks(holder.entry).byIndex[holder.index].kind == "tun" }
	hasOriginal, readers := map[netip.Addr]bool{}, tapReaders{}
	return func(key linkKey, address netip.Addr) bool {
		if len(holders[address]) == 1 || t.isHostNetwork(key.entry) || !isTap(key) {
			return false
		}
		if _, isCached := hasOriginal[address]; !isCached {
			hasOriginal[address] = slices.ContainsFunc(holders[address], func(holder linkKey) bool {
				return !isTap(holder) && t.reachesHost(holder) && (t.isHostNetwork(holder.entry) || readers.mayHaveReader(holder.entry.Reference))
			})
		}
		return hasOriginal[address]
	}
}
