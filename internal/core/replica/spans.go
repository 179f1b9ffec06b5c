package replica

import (
	"cmp"
	"slices"

	"ringlet/internal/core/block"
)

const (
	// minRadixSortCount is the number of spans from which sortSpans uses a radix sort.
	minRadixSortCount = 1024
	// radixBits makes two passes sort the offsets of a /10.
	radixBits = 11
	radixMask = 1<<radixBits - 1
)

// JoinSpans sorts spans in place, and joins those that overlap or are adjacent.
func JoinSpans(spans []block.Span) []block.Span {
	sortSpans(spans)
	joined := spans[:0]
	for _, span := range spans {
		if last := len(joined) - 1; last >= 0 && span.First <= joined[last].End {
			joined[last].End = max(joined[last].End, span.End)
		} else {
			joined = append(joined, span)
		}
	}
	return joined
}

// sortSpans sorts by First. Each page of a joiner's catch-up sorts the whole History on the event loop.
func sortSpans(spans []block.Span) {
	if len(spans) < minRadixSortCount {
		slices.SortFunc(spans, func(a, b block.Span) int { return cmp.Compare(a.First, b.First) })
		return
	}
	var usedBits block.Offset
	for _, span := range spans {
		usedBits |= span.First
	}
	source, target := spans, make([]block.Span, len(spans))
	for shift := 0; usedBits>>shift != 0; shift += radixBits {
		var nextIndexes [radixMask + 1]int
		for _, span := range source {
			nextIndexes[span.First>>shift&radixMask]++
		}
		total := 0
		for digit := range nextIndexes {
			nextIndexes[digit], total = total, total+nextIndexes[digit]
		}
		for _, span := range source {
			digit := span.First >> shift & radixMask
			target[nextIndexes[digit]] = span
			nextIndexes[digit]++
		}
		source, target = target, source
	}
	copy(spans, source)
}
