package firewall

import (
	"maps"
	"net/netip"
	"slices"

	"go4.org/netipx"
)

// maxSampleAddressCount limits the addresses of one block for which a chain is evaluated.
const maxSampleAddressCount = 64

// addressSamples collects the addresses of block at which a range that a rule treats alike can begin.
type addressSamples struct {
	block     netip.Prefix
	unrouted  []netip.Prefix
	addresses []netip.Addr
	isSampled map[*foreignSet]bool
}

// addAddress adds the first address from address that a container can have.
func (s *addressSamples) addAddress(address netip.Addr) {
	for s.block.Contains(address) && len(s.addresses) < maxSampleAddressCount && !slices.Contains(s.addresses, address) {
		index := slices.IndexFunc(s.unrouted, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
		if index < 0 {
			s.addresses = append(s.addresses, address)
			return
		}
		address = netipx.PrefixLastIP(s.unrouted[index]).Next()
	}
}

// addBoundaries adds the first address that starts with value, and the one after the last. A nil mask selects
// all bits of value. A value that is no address adds at most a needless sample.
func (s *addressSamples) addBoundaries(value, mask []byte) {
	first, last := s.block.Addr().AsSlice(), s.block.Addr().AsSlice()
	for index := range first {
		first[index], last[index] = 0, 0xff
		if index < len(value) {
			first[index], last[index] = value[index], value[index]
		}
		if index < len(mask) {
			last[index] |= ^mask[index]
		}
	}
	firstAddress, _ := netip.AddrFromSlice(first)
	lastAddress, _ := netip.AddrFromSlice(last)
	s.addAddress(firstAddress)
	s.addAddress(lastAddress.Next())
}

// addSetBoundaries adds every field of the keys of the sets that have been read from table.
func (s *addressSamples) addSetBoundaries(table *foreignTable) {
	for _, name := range slices.Sorted(maps.Keys(table.sets)) {
		set := table.sets[name]
		if s.isSampled[set] {
			continue
		}
		s.isSampled[set] = true
		for _, element := range set.elements {
			for _, key := range [][]byte{element.key, element.lastKey} {
				for ; len(key) >= wordBytes; key = key[wordBytes:] {
					s.addBoundaries(key, nil)
				}
			}
		}
	}
}
