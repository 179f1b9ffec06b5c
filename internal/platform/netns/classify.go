package netns

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// describeNamespaces reads links only where the addresses leave a doubt, because a dump
// of links waits for every change of any interface. entries starts with the host's.
func (t *topology) describeNamespaces(entries []*indexEntry, request Request) []Namespace {
	holders := make(map[netip.Addr][]linkKey, len(entries))
	for _, entry := range entries {
		for _, address := range entry.addresses {
			holders[address.Addr] = append(holders[address.Addr], linkKey{entry, address.linkIndex})
		}
	}
	isCopy := t.newCopyLookup(holders)
	namespaces := make([]Namespace, len(entries))
	for index, entry := range entries {
		namespace := Namespace{Reference: entry.describeEntry(), IsSandbox: index > 0 && request.IsThorough && t.isSandbox(entry, request)}
		for _, address := range entry.addresses {
			// Only a thorough scan has a use for an address outside the blocks, or for the only holder of an allocation.
			isIrrelevant := !request.IsThorough && (!request.isInBlock(address.Addr) || (len(holders[address.Addr]) == 1 && request.isAllocated(address.Addr)))
			key, broadcast := linkKey{entry, address.linkIndex}, address.getBroadcast()
			hasBroadcast := broadcast.IsValid() && request.isInBlock(broadcast)
			switch {
			case !isGlobal(address):
			case (isIrrelevant && !hasBroadcast) || request.isRecorded(address.Addr, entry.Reference) || (t.reachesHost(key) && !isCopy(key, address.Addr)):
				namespace.Addresses = append(namespace.Addresses, address.Addr)
				if hasBroadcast {
					namespace.Broadcasts = append(namespace.Broadcasts, broadcast)
				}
			case entry.isHostOwned:
				namespace.PrivateAddresses = append(namespace.PrivateAddresses, address.Addr)
			}
		}
		if entry.mayLackAddresses && t.hasConnectedLink(entry) {
			t.err = cmp.Or(t.err, fmt.Errorf("list the addresses of the network namespace %q: %w", namespace.Path, rtnetlink.ErrInterrupted))
		}
		namespaces[index] = namespace
	}
	return namespaces
}

// reachesHost reports whether an address on the interface key may reach the host's network.
// A loopback or dummy interface has no network of its own, so any interface of its namespace serves it.
func (t *topology) reachesHost(key linkKey) bool {
	if t.isHostNetwork(key.entry) {
		return true
	}
	holder := t.getLinks(key.entry).byIndex[key.index]
	if holder.flags&unix.IFF_LOOPBACK != 0 || holder.kind == "dummy" {
		return t.hasConnectedLink(key.entry)
	}
	return (key.entry.mayBeRelayed(holder) && holder.isOpenEthernet()) || t.isConnected(key)
}

// isSandbox reads no links of a namespace that shows the address of its allocation, which explains it.
func (t *topology) isSandbox(entry *indexEntry, request Request) bool {
	hasAddress, hasIPv4 := map[uint32]bool{}, false
	for _, address := range entry.addresses {
		if address.Is4() && request.isRecorded(address.Addr, entry.Reference) {
			return false
		} else if isGlobal(address) {
			hasAddress[address.linkIndex], hasIPv4 = true, hasIPv4 || address.Is4()
		}
	}
	if hasIPv4 && t.isHostNetwork(entry) {
		return false
	}
	links, hasGuest := t.getLinks(entry), map[uint32]bool{}
	for _, port := range links.byIndex {
		if port.kind == tunKind && port.masterIndex != 0 && port.isOpenEthernet() {
			hasGuest[port.masterIndex] = true
		}
	}
	return links.hasLink(func(candidate link) bool {
		isExplained := hasIPv4 && !hasGuest[candidate.masterIndex] && (hasAddress[candidate.index] ||
			slices.ContainsFunc(links.neighbors[candidate.index], func(index uint32) bool { return hasAddress[index] }))
		return !isExplained && candidate.remoteID != noPeerID && candidate.flags&unix.IFF_UP != 0 && t.isConnected(linkKey{entry, candidate.index})
	})
}

// mayHideAddress reports whether a network stack in user space may use a released IPv4 address on
// candidate. It is false for the tunnel interfaces that the kernel adds to every namespace.
func (e *indexEntry) mayHideAddress(candidate link, request Request) bool {
	isUsable := (candidate.parentIndex != 0 || candidate.flags&unix.IFF_UP != 0) && candidate.flags&unix.IFF_LOOPBACK == 0
	isBridgedVeth := candidate.kind == "veth" && candidate.masterIndex != 0
	// A bridge reaches the host's network only through a port that counts by itself.
	isInner := candidate.kind == "bridge" || (isBridgedVeth && !candidate.isUplink)
	hasOtherAddress := slices.ContainsFunc(e.addresses, func(address interfaceAddress) bool {
		return address.linkIndex == candidate.index && (address.Is4() || request.isAllocated(address.Addr))
	})
	return isUsable && !isInner && !hasOtherAddress
}

func isGlobal(address interfaceAddress) bool { return address.IsGlobalUnicast() }
