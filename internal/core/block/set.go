package block

import (
	"iter"

	"github.com/RoaringBitmap/roaring/v2"
)

// Set is a set of offsets. The zero value is empty.
type Set struct{ roaring.Bitmap }

// NewSet returns the set of the offsets in spans.
func NewSet(spans ...Span) *Set {
	var set Set
	for _, span := range spans {
		set.AddSpan(span)
	}
	return &set
}

// maxShortSpanCount is the size up to which a span is edited offset by offset. That
// works in place, whereas roaring's range operations copy a container of up to 128 kB.
const maxShortSpanCount = 16

// AddSpan inserts every offset of span.
func (s *Set) AddSpan(span Span) {
	if span.Count() > maxShortSpanCount {
		s.AddRange(uint64(span.First), uint64(span.End))
		return
	}
	for offset := span.First; offset < span.End; offset++ {
		s.Add(offset)
	}
}

// RemoveSpan deletes every offset of span.
func (s *Set) RemoveSpan(span Span) {
	if span.Count() > maxShortSpanCount {
		s.RemoveRange(uint64(span.First), uint64(span.End))
		return
	}
	for offset := span.First; offset < span.End; offset++ {
		s.Remove(offset)
	}
}

// Count returns the number of offsets in the set.
func (s *Set) Count() int { return int(s.GetCardinality()) }

// CountInSpan returns the number of offsets that are in both the set and span.
func (s *Set) CountInSpan(span Span) int {
	return int(s.CardinalityInRange(uint64(span.First), uint64(span.End)))
}

// Copy returns an independent copy.
func (s *Set) Copy() *Set {
	// Bitmap.Clone would allocate two temporary headers, even for an empty set.
	var copied Set
	copied.Or(&s.Bitmap)
	return &copied
}

// CopyIntersection returns the offsets that are in both the set and other.
func (s *Set) CopyIntersection(other *Set) *Set { return &Set{*roaring.And(&s.Bitmap, &other.Bitmap)} }

// CopyDifference returns the offsets that are in the set and not in other.
func (s *Set) CopyDifference(other *Set) *Set { return &Set{*roaring.AndNot(&s.Bitmap, &other.Bitmap)} }

// Subtract deletes every offset of other.
func (s *Set) Subtract(other *Set) {
	// AndNot copies containers even if it removes nothing.
	if s.Intersects(&other.Bitmap) {
		s.AndNot(&other.Bitmap)
	}
}

// ListAligned returns the fewest CIDRs that make up the set, in ascending order.
func (s *Set) ListAligned() (parts []Span) {
	for span := range s.Spans() {
		parts = span.appendAligned(parts)
	}
	return parts
}

// wordSize is the number of bits in a Word.
const wordSize = 64

// Word describes a CIDR of 64 offsets, in which bit i stands for First+i. If all
// bits are set, its Span can cover several such CIDRs.
type Word struct {
	Span
	Bits uint64
}

// Words iterates over the words that have a member of the set, in ascending order.
func (s *Set) Words() iter.Seq[Word] {
	return func(yield func(Word) bool) {
		var word Word
		for span := range s.Spans() {
			for ; !span.IsEmpty(); span.First = min(word.End, span.End) {
				index := span.First % wordSize
				if span.First >= word.End {
					if word.Bits != 0 && !yield(word) {
						return
					}
					if word = (Word{Span: NewSpan(span.First-index, span.First-index+wordSize)}); index == 0 {
						word.End = max(word.End, span.End-span.End%wordSize)
					}
				}
				word.Bits |= (1<<span.Count() - 1) << index
			}
		}
		if word.Bits != 0 {
			yield(word)
		}
	}
}

// Spans iterates over the maximal spans of the set in ascending order. The set
// must not change during the iteration.
func (s *Set) Spans() iter.Seq[Span] {
	return func(yield func(Span) bool) {
		for first, end := range s.Ranges() {
			if !yield(NewSpan(first, Offset(end))) {
				return
			}
		}
	}
}
