package epoch

import (
	"math/bits"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// FounderEpoch is the Epoch of a founder's identity. No admission can have it,
// because the first epoch of a domain has Number 1.
const FounderEpoch = 0

// NewFirst returns the first epoch of a domain. Its voters are its founders,
// which may be none, padded with hosts from borrowable.
func NewFirst(domain hostid.Domain, site string, founders []*Member, borrowable []hostid.ID) *Epoch {
	first := &Epoch{
		Domain: domain, Site: site, Number: FounderEpoch + 1, Generation: 1,
		Members: slices.SortedFunc(slices.Values(founders), compareMembers),
	}
	for _, member := range first.Members[:min(len(founders), MaxVoterCount)] {
		first.Voters = append(first.Voters, member.ID)
	}
	first.Voters = first.Voters.PadToMinimum(borrowable)
	return first
}

const (
	// A share's boundaries are multiples of the largest power of two that is at most
	// the mean share divided by evenShareDivisor, so that a few CIDRs route it.
	evenShareDivisor = 8
	// From minCoarseFounderCount founders on, routes matter more than even shares. The divisor
	// is then 1, and most shares are a single CIDR.
	minCoarseFounderCount = 100
)

// DivideBlock sets the Records of the first epochs of a cluster, before they are
// proposed. Each founder gets one range with between half and twice an even share of the
// block, and the ranges of a domain are contiguous.
func DivideBlock(addresses block.Block, epochs []*Epoch) {
	founderCount := 0
	for _, first := range epochs {
		founderCount += len(first.Members)
	}
	divisor := uint64(evenShareDivisor)
	if founderCount >= minCoarseFounderCount {
		divisor = 1
	}
	spans := divideEvenly(addresses, founderCount, divisor)
	for _, first := range epochs {
		for _, founder := range first.Members {
			if !spans[0].IsEmpty() {
				first.Records = append(first.Records, first.createTakeover(spans[0], founder.ID))
			}
			spans = spans[1:]
		}
	}
}

// divideEvenly tiles addresses with shareCount spans, of which some may be empty.
func divideEvenly(addresses block.Block, shareCount int, divisor uint64) []block.Span {
	usableCount := uint64(addresses.Size())
	for _, span := range addresses.Reserved {
		usableCount -= uint64(span.Count())
	}
	spans := make([]block.Span, shareCount)
	alignment := uint32(1) << bits.Len64(usableCount/uint64(max(shareCount, 1))/divisor/2)
	var span block.Span
	for index := range spans {
		end := findUsableOffset(addresses, uint32(usableCount*uint64(index+1)/uint64(shareCount)))
		span = block.NewSpan(span.End, (end+alignment/2)/alignment*alignment)
		spans[index] = span
	}
	return spans
}

// findUsableOffset returns the offset of the usable address with the given
// index, or the block's size if index is the number of usable addresses.
func findUsableOffset(addresses block.Block, index uint32) block.Offset {
	offset := index
	for _, span := range addresses.Reserved {
		if span.First <= offset {
			offset += uint32(span.Count())
		}
	}
	return offset
}
