package block

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"strings"

	"go4.org/netipx"

	"ringlet/internal/core/hostid"
)

// Plan is a cluster's address plan. Its table of blocks is append-only, and the
// blocks take consecutive offsets in that order. A Plan is immutable.
type Plan struct {
	// Revision is the number of the epoch of Domain that decided the plan, or its generation
	// once the cluster has a closure. It is 0 for the plan that the cluster was founded with.
	Revision uint32 `cbor:"1,keyasint,omitempty"`
	// Domain decides every change. It is 0 until a cluster of version 1 has selected one.
	Domain  hostid.Domain `cbor:"2,keyasint,omitempty"`
	Entries []Entry       `cbor:"3,keyasint"`
	// IPv6Prefix, if valid, gives each offset a second address: the prefix plus the offset.
	IPv6Prefix netip.Prefix `cbor:"4,keyasint,omitzero"`
	// Reservations are disjoint, and sorted by address.
	Reservations []Reservation `cbor:"5,keyasint,omitempty"`
	// RequestTokens identifies the requests that had begun before this revision was proposed.
	RequestTokens []uint64 `cbor:"6,keyasint,omitempty"`
	// NestedOffsets is sorted. Each has a reservation with IsShared inside a wider static one of Reservations.
	NestedOffsets []Offset `cbor:"7,keyasint,omitempty"`
	// EndedOffsets is sorted. Each was one of NestedOffsets, and is still inside a static reservation.
	// So a repeated unreserve is no attempt to end a part of that one.
	EndedOffsets []Offset `cbor:"8,keyasint,omitempty"`
	// Pools is sorted by name. A reservation also applies inside a pool.
	Pools []Pool `cbor:"9,keyasint,omitempty"`
}

// Entry is one row of the table. The methods of Block take offsets relative to Base.
type Entry struct {
	Base  Offset `cbor:"1,keyasint,omitempty"`
	Block Block  `cbor:"2,keyasint"`
	// IsUnrouted means that the operator has accepted no route to the block when it was added.
	IsUnrouted bool `cbor:"3,keyasint,omitempty"`
}

// Span returns the offsets of the entry's block.
func (e Entry) Span() Span { return NewSpan(e.Base, e.Base+e.Block.Size()) }

// Reservation keeps a part of one block from being allocated.
type Reservation struct {
	Prefix netip.Prefix `cbor:"1,keyasint"`
	// IsStatic still allows a request that names the address.
	IsStatic bool `cbor:"2,keyasint,omitempty"`
	// IsShared marks a static reservation of an address that hosts have on their own interfaces. No new container gets it.
	IsShared bool `cbor:"3,keyasint,omitempty"`
}

// NewPlan returns the plan of a cluster that has only its first block.
func NewPlan(first Block) *Plan { return &Plan{Entries: []Entry{{Block: first}}} }

// Size returns the number of offsets, reserved ones included.
func (p *Plan) Size() uint32 { return p.Entries[len(p.Entries)-1].Span().End }

// FindEntry returns the entry of offset, which must be below Size.
func (p *Plan) FindEntry(offset Offset) *Entry {
	index := len(p.Entries) - 1
	for p.Entries[index].Base > offset {
		index--
	}
	return &p.Entries[index]
}

// ToAddress converts an offset to its IPv4 address.
func (p *Plan) ToAddress(offset Offset) netip.Addr {
	entry := p.FindEntry(offset)
	return entry.Block.ToAddress(offset - entry.Base)
}

// ToIPv6Address converts an offset to its IPv6 address, which is invalid unless IPv6 is enabled.
func (p *Plan) ToIPv6Address(offset Offset) netip.Addr {
	if !p.IPv6Prefix.IsValid() {
		return netip.Addr{}
	}
	octets := p.IPv6Prefix.Addr().As16()
	binary.BigEndian.PutUint32(octets[ipv6OffsetIndex:], offset)
	return netip.AddrFrom16(octets)
}

// GetIPv6Gateway returns the one gateway of IPv6Prefix: the IPv6 address of the first block's.
func (p *Plan) GetIPv6Gateway() netip.Addr {
	offset, _ := p.ToOffset(p.Entries[0].Block.Gateway)
	return p.ToIPv6Address(offset)
}

// ipv6OffsetIndex is where the four bytes of an offset begin in an IPv6 address.
const ipv6OffsetIndex = 12

// ToOffset converts an address of either family. It returns false for one outside the plan.
func (p *Plan) ToOffset(address netip.Addr) (Offset, bool) {
	if p.IPv6Prefix.Contains(address) {
		octets := address.As16()
		offset := binary.BigEndian.Uint32(octets[ipv6OffsetIndex:])
		return offset, offset < p.Size() && p.ToIPv6Address(offset) == address
	}
	for index := range p.Entries {
		if offset, isInside := p.Entries[index].Block.ToOffset(address); isInside {
			return p.Entries[index].Base + offset, true
		}
	}
	return 0, false
}

// ToUsableOffset is ToOffset, but also returns false for a reserved address.
func (p *Plan) ToUsableOffset(address netip.Addr) (Offset, bool) {
	offset, isInside := p.ToOffset(address)
	return offset, isInside && !p.IsReserved(offset)
}

// ToSpan converts an IPv4 prefix. It returns false unless one block contains all of it.
func (p *Plan) ToSpan(prefix netip.Prefix) (Span, bool) {
	first, isInside := p.ToOffset(prefix.Masked().Addr())
	if !isInside || !prefix.Addr().Is4() || prefix.Bits() < p.FindEntry(first).Block.Prefix.Bits() {
		return Span{}, false
	}
	return NewSpan(first, first+1<<(32-prefix.Bits())), true
}

// ToPrefixes returns the fewest CIDRs that cover span in each block, followed by
// those of its IPv6 addresses.
func (p *Plan) ToPrefixes(span Span) (prefixes []netip.Prefix) {
	for index := range p.Entries {
		if part := p.Entries[index].Span().Intersect(span); !part.IsEmpty() {
			prefixes = netipx.IPRangeFrom(p.ToAddress(part.First), p.ToAddress(part.End-1)).AppendPrefixes(prefixes)
		}
	}
	if p.IPv6Prefix.IsValid() {
		prefixes = netipx.IPRangeFrom(p.ToIPv6Address(span.First), p.ToIPv6Address(span.End-1)).AppendPrefixes(prefixes)
	}
	return prefixes
}

// ListUnavailable returns the offsets that no request gets, and those that only
// a request for that address gets.
func (p *Plan) ListUnavailable() (reserved, static *Set) {
	reserved, static = &Set{}, &Set{}
	for _, entry := range p.Entries {
		for _, span := range entry.Block.Reserved {
			reserved.AddSpan(NewSpan(entry.Base+span.First, entry.Base+span.End))
		}
	}
	for _, reservation := range p.Reservations {
		if span, _ := p.ToSpan(reservation.Prefix); reservation.IsStatic {
			static.AddSpan(span)
		} else {
			reserved.AddSpan(span)
		}
	}
	static.AndNot(&reserved.Bitmap)
	return reserved, static
}

// IsReserved reports whether no request gets offset.
func (p *Plan) IsReserved(offset Offset) bool {
	entry, address := p.FindEntry(offset), p.ToAddress(offset)
	return entry.Block.IsReserved(offset-entry.Base) || slices.ContainsFunc(p.Reservations, func(reservation Reservation) bool {
		return !reservation.IsStatic && reservation.Prefix.Contains(address)
	})
}

// LookupReservation returns the narrowest reservation that contains offset.
func (p *Plan) LookupReservation(offset Offset) (_ Reservation, isFound bool) {
	if _, isNested := slices.BinarySearch(p.NestedOffsets, offset); isNested {
		return p.createSharedReservation(offset), true
	}
	address := p.ToAddress(offset)
	for _, reservation := range p.Reservations {
		if reservation.Prefix.Contains(address) {
			return reservation, true
		}
	}
	return Reservation{}, false
}

// FormatSpan returns "FIRST-LAST" for each block of span, or the address alone for a part of one.
func (p *Plan) FormatSpan(span Span) string {
	var parts []string
	for _, entry := range p.Entries {
		if part := entry.Span().Intersect(span); !part.IsEmpty() {
			parts = append(parts, entry.Block.FormatSpan(NewSpan(part.First-entry.Base, part.End-entry.Base)))
		}
	}
	return strings.Join(parts, " ")
}

// ListPrefixes returns the blocks' CIDRs, and then any IPv6 prefix.
func (p *Plan) ListPrefixes() (prefixes []netip.Prefix) {
	for _, entry := range p.Entries {
		prefixes = append(prefixes, entry.Block.Prefix)
	}
	if p.IPv6Prefix.IsValid() {
		prefixes = append(prefixes, p.IPv6Prefix)
	}
	return prefixes
}

// FormatPrefixes lists the prefixes for messages.
func (p *Plan) FormatPrefixes() string { return JoinPrefixes(p.ListPrefixes()) }

// JoinPrefixes separates prefixes by commas.
func JoinPrefixes(prefixes []netip.Prefix) string {
	parts := make([]string, len(prefixes))
	for index, prefix := range prefixes {
		parts[index] = prefix.String()
	}
	return strings.Join(parts, ", ")
}
