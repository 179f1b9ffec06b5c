package netns

import (
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// allHostsHardwareAddress is that of 224.0.0.1, which every interface joins while it is up.
const allHostsHardwareAddress = "01005e000001"

// countAllHostsUsers returns, by interface index, the references to allHostsHardwareAddress that are not due to
// that interface's own groups. It has one for each interface that is stacked on it and up, and one for each below it.
func countAllHostsUsers() map[uint32]int {
	counts := map[uint32]int{}
	addresses, _ := os.ReadFile("/proc/thread-self/net/dev_mcast")
	groups, err := os.ReadFile("/proc/thread-self/net/igmp")
	if err != nil {
		return counts
	}
	for line := range strings.Lines(string(addresses)) {
		var index uint32
		var count, globalCount int
		var name, address string
		if _, err := fmt.Sscan(line, &index, &name, &count, &globalCount, &address); err == nil && address == allHostsHardwareAddress {
			counts[index] = count - globalCount
		}
	}
	// Any user can join one of the 31 other groups with that hardware address, which has their lowest 23 bits.
	var index, group uint32
	for line := range strings.Lines(string(groups)) {
		if !strings.HasPrefix(line, "\t") {
			_, _ = fmt.Sscan(line, &index) // The header has no index.
		} else if _, err := fmt.Sscanf(line, "%x", &group); err == nil && binary.BigEndian.Uint32(binary.NativeEndian.AppendUint32(nil, group))&(1<<23-1) == 1 {
			counts[index]--
		}
	}
	return counts
}

// hasHiddenUpperLink finds the macvlan interfaces that no unicast filter shows: those on a VXLAN
// interface, and those in passthru mode, which makes the parent promiscuous. It needs the mutex.
func (s *Scanner) hasHiddenUpperLink() bool {
	host := s.index.byID[noPeerID]
	links, _ := s.index.readLinks(host, "")
	userCounts, isCandidate := countAllHostsUsers(), map[uint32]bool{}
	for _, current := range links {
		if slices.Contains(stackedLinkKinds, current.kind) && !current.isPair() {
			userCounts[current.index]--
		}
		if current.masterIndex != 0 && !slices.ContainsFunc(links, func(master link) bool { return master.index == current.masterIndex && master.kind == "bridge" }) {
			userCounts[current.masterIndex]--
		}
	}
	for _, current := range links {
		if current.masterIndex == 0 && userCounts[current.index] > 0 && (current.kind == "vxlan" || current.promiscuity > 0) {
			isCandidate[current.index] = true
		}
	}
	for _, entry := range s.index.byID {
		if len(isCandidate) == 0 {
			return false
		}
		known, _ := s.index.readLinks(entry, "")
		for _, upper := range known {
			hasHostParent := upper.isUplink || (entry == host && upper.remoteID == noPeerID)
			if !hasHostParent || upper.isPair() || upper.flags&unix.IFF_UP == 0 || !isCandidate[upper.parentIndex] {
				continue
			}
			// Some drivers of network cards hold a reference too, and any upper interface can make a card promiscuous.
			isCard := slices.ContainsFunc(links, func(parent link) bool { return parent.index == upper.parentIndex && parent.isPhysical })
			if userCounts[upper.parentIndex]--; isCard || userCounts[upper.parentIndex] == 0 {
				delete(isCandidate, upper.parentIndex)
			}
		}
	}
	return len(isCandidate) > 0
}

// isPair reports whether parentIndex names the other end of l, instead of a lower interface.
func (l link) isPair() bool { return l.kind == "veth" || l.kind == "netkit" }
