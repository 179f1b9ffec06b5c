// Package block describes a cluster's IPv4 block and converts between addresses
// and the offsets that the protocol uses.
package block

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

// Limits on a block's configuration.
const (
	MinPrefixLength   = 8
	MaxPrefixLength   = 30
	MaxExclusionCount = 1024
)

// Block is a cluster's address block. It is immutable after construction.
type Block struct {
	Prefix  netip.Prefix `cbor:"1,keyasint"`
	Gateway netip.Addr   `cbor:"2,keyasint"`
	// Reserved lists, as sorted maximal spans, the addresses that are never
	// allocated: network, broadcast, gateway and exclusions.
	Reserved []Span `cbor:"3,keyasint"`
}

// New validates a configuration. A zero gateway selects the first address after
// the network address.
func New(prefix netip.Prefix, gateway netip.Addr, exclusions []netip.Prefix) (Block, error) {
	switch {
	case !prefix.IsValid() || !prefix.Addr().Is4():
		return Block{}, fmt.Errorf("cidr %s is not an IPv4 prefix", prefix)
	case prefix != prefix.Masked():
		return Block{}, fmt.Errorf("cidr %s has host bits set; its network is %s", prefix, prefix.Masked())
	case prefix.Bits() < MinPrefixLength || prefix.Bits() > MaxPrefixLength:
		return Block{}, fmt.Errorf("cidr %s: the prefix length must be from %d to %d", prefix, MinPrefixLength, MaxPrefixLength)
	case len(exclusions) > MaxExclusionCount:
		return Block{}, fmt.Errorf("%d exclusions exceed the limit of %d", len(exclusions), MaxExclusionCount)
	}
	if !gateway.IsValid() {
		gateway = prefix.Addr().Next()
	}
	result := Block{Prefix: prefix, Gateway: gateway}
	gatewayOffset, ok := result.ToOffset(gateway)
	if !ok || gatewayOffset == 0 || gatewayOffset == result.Size()-1 {
		return Block{}, fmt.Errorf("gateway %s is not a host address of cidr %s", gateway, prefix)
	}
	var reserved Set
	reserved.AddMany([]Offset{0, gatewayOffset, result.Size() - 1})
	for _, exclusion := range exclusions {
		first, ok := result.ToOffset(exclusion.Addr())
		if !ok || exclusion.Bits() < prefix.Bits() {
			return Block{}, fmt.Errorf("exclusion %s is not inside cidr %s", exclusion, prefix)
		}
		if exclusion != exclusion.Masked() {
			return Block{}, fmt.Errorf("exclusion %s has host bits set; its network is %s", exclusion, exclusion.Masked())
		}
		reserved.AddSpan(NewSpan(first, first+1<<(32-exclusion.Bits())))
	}
	if reserved.Count() == int(result.Size()) {
		return Block{}, fmt.Errorf("the exclusions leave no usable address in cidr %s", prefix)
	}
	result.Reserved = slices.Collect(reserved.Spans())
	return result, nil
}

// Size returns the number of addresses in the block, reserved ones included.
func (b Block) Size() uint32 { return 1 << (32 - b.Prefix.Bits()) }

// ToAddress converts an offset to an address.
func (b Block) ToAddress(offset Offset) netip.Addr {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], toInteger(b.Prefix.Addr())+offset)
	return netip.AddrFrom4(octets)
}

// ToOffset converts an address to an offset. It returns false for an address
// outside the block.
func (b Block) ToOffset(address netip.Addr) (Offset, bool) {
	if !b.Prefix.Contains(address) {
		return 0, false
	}
	return toInteger(address) - toInteger(b.Prefix.Addr()), true
}

// IsReserved reports whether offset is never allocated.
func (b Block) IsReserved(offset Offset) bool {
	return slices.ContainsFunc(b.Reserved, func(span Span) bool { return span.Contains(offset) })
}

// Equal reports whether both blocks have the same prefix, gateway and reserved addresses.
func (b Block) Equal(other Block) bool {
	return b.Prefix == other.Prefix && b.Gateway == other.Gateway && slices.Equal(b.Reserved, other.Reserved)
}

// String describes the block for error messages.
func (b Block) String() string {
	if !b.Prefix.Addr().Is4() {
		return "cidr " + b.Prefix.String()
	}
	reserved := make([]string, len(b.Reserved))
	for index, span := range b.Reserved {
		reserved[index] = b.FormatSpan(span)
	}
	return fmt.Sprintf("cidr %s, gateway %s, excluded %s", b.Prefix, b.Gateway, strings.Join(reserved, " "))
}

// FormatSpan returns "FIRST-LAST", or the address alone for a span of one.
func (b Block) FormatSpan(span Span) string {
	if span.Count() == 1 {
		return b.ToAddress(span.First).String()
	}
	return b.ToAddress(span.First).String() + "-" + b.ToAddress(span.End-1).String()
}

func toInteger(address netip.Addr) uint32 {
	octets := address.As4()
	return binary.BigEndian.Uint32(octets[:])
}
