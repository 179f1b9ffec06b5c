package block

import (
	"fmt"
	"math/bits"
)

// Offset is an address, counted from the block's network address.
type Offset = uint32

// Span is the half-open interval of offsets [First, End).
type Span struct {
	_     struct{} `cbor:",toarray"`
	First Offset
	End   Offset
}

// NewSpan returns the span [first, end).
func NewSpan(first, end Offset) Span { return Span{First: first, End: end} }

// Count returns the number of addresses in the span.
func (s Span) Count() int { return max(0, int(s.End)-int(s.First)) }

// IsEmpty reports whether the span has no addresses.
func (s Span) IsEmpty() bool { return s.End <= s.First }

// Contains reports whether offset is in the span.
func (s Span) Contains(offset Offset) bool { return s.First <= offset && offset < s.End }

// Intersect returns the addresses that are in both spans. The result may be empty.
func (s Span) Intersect(other Span) Span {
	return NewSpan(max(s.First, other.First), min(s.End, other.End))
}

// appendAligned appends the fewest CIDRs that make up the span, in ascending order.
func (s Span) appendAligned(parts []Span) []Span {
	for !s.IsEmpty() {
		size := Offset(1) << min(bits.TrailingZeros32(s.First), bits.Len32(s.End-s.First)-1)
		parts = append(parts, NewSpan(s.First, s.First+size))
		s.First += size
	}
	return parts
}

// Validate returns an error if the span is empty or ends after blockSize.
func (s Span) Validate(blockSize uint32) error {
	if s.IsEmpty() || s.End > blockSize {
		return fmt.Errorf("span [%d, %d) is empty or outside a block of %d addresses", s.First, s.End, blockSize)
	}
	return nil
}
