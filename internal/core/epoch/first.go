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

// DivideBlock sets the Records of the first epochs of a cluster, before they are
// proposed. Each founder gets one range with a nearly even share of the usable
// addresses, and the ranges of a domain are contiguous.
func DivideBlock(addresses block.Block, epochs []*Epoch) {
	founderCount := 0
	for _, first := range epochs {
		founderCount += len(first.Members)
	}
	spans := divideEvenly(addresses, founderCount)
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
func divideEvenly(addresses block.Block, shareCount int) []block.Span {
	usableCount := uint64(addresses.Size())
	for _, span := range addresses.Reserved {
		usableCount -= uint64(span.Count())
	}
	spans := make([]block.Span, shareCount)
	var span block.Span
	for index := range spans {
		end := findUsableOffset(addresses, uint32(usableCount*uint64(index+1)/uint64(shareCount)))
		span = block.NewSpan(span.End, alignBoundary(end, uint32(usableCount/uint64(shareCount))))
		spans[index] = span
	}
	return spans
}

// alignBoundary rounds offset to a multiple of the largest power of two that is
// at most an eighth of shareSize, so that a few prefixes route each share.
func alignBoundary(offset block.Offset, shareSize uint32) block.Offset {
	alignment := uint32(1) << bits.Len32(shareSize/16)
	return (offset + alignment/2) / alignment * alignment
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
