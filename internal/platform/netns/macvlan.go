package netns

import (
	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// parseFilterEntry returns the zero address unless message is an entry of an interface's unicast filter.
// The forwarding entries of a bridge have a master, and those of a tunnel a destination.
func parseFilterEntry(message rtnetlink.Attributes) (address [6]byte) {
	const flagsOffset, multicastBit = 10, 1
	attributes := message[unix.SizeofNdMsg:]
	copy(address[:], attributes.Find(unix.NDA_LLADDR))
	isForwarding := attributes.Find(unix.NDA_MASTER) != nil || attributes.Find(unix.NDA_DST) != nil
	if message[flagsOffset]&unix.NTF_SELF == 0 || isForwarding || address[0]&multicastBit != 0 {
		return [6]byte{}
	}
	return address
}

// HasHiddenMacvlan reports whether an interface of the caller's namespace accepts frames for a hardware address that no
// indexed namespace has. A macvlan interface that is up adds its address to its parent's filter, from any namespace.
// hasHiddenUpperLink covers those that do not. What it cannot read counts as absent.
func (s *Scanner) HasHiddenMacvlan() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.index.applyEvents() != nil {
		return false
	}
	payload := make([]byte, unix.SizeofNdMsg)
	payload[0] = unix.AF_BRIDGE
	addresses, _ := dumpObjects(s.index.getSocket(), unix.RTM_GETNEIGH, payload, parseFilterEntry)
	isUnknown := make(map[[6]byte]bool)
	for _, address := range addresses {
		isUnknown[address] = true
	}
	delete(isUnknown, [6]byte{})
	removeKnown := func(entry *indexEntry, kind string) {
		if len(isUnknown) > 0 {
			links, _ := s.index.readLinks(entry, kind)
			for _, known := range links {
				delete(isUnknown, known.hardwareAddress)
			}
		}
	}
	removeKnown(s.index.byID[noPeerID], "")
	for _, entry := range s.index.byID {
		removeKnown(entry, "macvlan")
	}
	return len(isUnknown) > 0 || s.hasHiddenUpperLink()
}
