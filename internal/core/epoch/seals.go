package epoch

import (
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// While a member goes silent in every round, all of them are linked, and none retires: an unreported grant may
// keep passing from each to the next. A seal ends that chain for the ranges of the fenced members. No host adopts
// a grant of a sealed address, so a member that has answered under the seal cannot hold one without a report.

const (
	// sealsKey is the extension that holds the seals, oldest first.
	sealsKey = 57
	// maxSealedSpanCount limits the spans of all seals, because a delta repeats them when any changes.
	maxSealedSpanCount = 4096
	// sealInterval is the least number of epochs between two seals that are both in force.
	sealInterval = 4
)

// seal lists addresses that every epoch from Number on has sealed.
type seal struct {
	Number uint32       `cbor:"1,keyasint"`
	Spans  []block.Span `cbor:"2,keyasint"`
}

// CollectSealed returns the addresses of which no grant may be adopted under e, or nil if there is none.
func (e *Epoch) CollectSealed() (sealed *block.Set) {
	for _, entry := range decodeExtension[[]seal](e.Extensions, sealsKey) {
		if sealed == nil {
			sealed = new(block.Set)
		}
		for _, span := range entry.Spans {
			sealed.AddSpan(span)
		}
	}
	return sealed
}

// updateSeals sets the seals of e, the successor of polled, and returns the sealed spans that e may take over.
// A seal keeps an address only while merged names a fenced member that has not answered under that seal.
func (e *Epoch) updateSeals(merged *ring.Ring, polled *Epoch, poll *PollResult) (reclaimable []block.Span) {
	kept := []seal{}
	if poll.MaySeal && e.maySeal() && polled.maySeal() {
		for _, entry := range decodeExtension[[]seal](polled.Extensions, sealsKey) {
			var released []block.Span
			entry.Spans, released = e.divideSealedSpans(entry, merged, polled, poll.Closures)
			reclaimable = append(reclaimable, released...)
			if len(entry.Spans) > 0 {
				kept = append(kept, entry)
			}
		}
		kept = e.addSeal(kept, reclaimable, merged, polled)
	}
	if len(kept) > 0 || e.Extensions[sealsKey] != nil {
		e.Extensions = e.Extensions.Merge(codec.Extensions{sealsKey: codec.Encode(kept)})
	}
	return reclaimable
}

// maySeal is false while the intervals or the checkpoint may be incomplete.
func (e *Epoch) maySeal() bool { return !e.HasGap() && e.IsReleased() && !e.AwaitsAbsentHosts() }

// divideSealedSpans returns the spans of entry that stay sealed, and those that no running host can hold.
func (e *Epoch) divideSealedSpans(entry seal, merged *ring.Ring, polled *Epoch, closures *Closures) (kept, released []block.Span) {
	possibleHolders := slices.DeleteFunc(e.listInactiveMembers(), func(member *Member) bool { return member.LastAnswered >= entry.Number })
	isUnblocked := make(map[hostid.ID]bool)
	for _, set := range e.listLinkedSets(possibleHolders) {
		isFencedSet := canRetire(set, polled)
		for _, member := range set {
			if member.State == Fenced {
				isUnblocked[member.ID] = isFencedSet
			}
		}
	}
	for _, span := range entry.Spans {
		for record := range merged.Ranges(span.Intersect(merged.Span())) {
			switch isReleased, isCandidate := isUnblocked[record.Owner]; {
			case !isCandidate || closures.IsLocked(record.Register):
			case isReleased:
				released = append(released, record.Span)
			default:
				kept = append(kept, record.Span)
			}
		}
	}
	return kept, released
}

// addSeal appends a seal of the other ranges of each member that polled has fenced, and that is still linked with the active ones.
func (e *Epoch) addSeal(seals []seal, excluded []block.Span, merged *ring.Ring, polled *Epoch) []seal {
	if len(seals) > 0 && seals[len(seals)-1].Number+sealInterval > e.Number {
		return seals
	}
	sets := e.listLinkedSets(e.listInactiveMembers())
	isLinkedWithActive := func(member *Member) bool { return member.LastEligible+1 >= e.Number }
	if len(sets) == 0 || !slices.ContainsFunc(sets[len(sets)-1], isLinkedWithActive) {
		return seals
	}
	isOwner := make(map[hostid.ID]bool)
	for _, member := range sets[len(sets)-1] {
		if polled.HasState(member.ID, Fenced) {
			isOwner[member.ID] = true
		}
	}
	if len(isOwner) == 0 {
		return seals
	}
	var added block.Set
	for record := range merged.Ranges(merged.Span()) {
		if isOwner[record.Owner] {
			added.AddSpan(record.Span)
		}
	}
	added.Subtract(block.NewSet(excluded...))
	spanCount := 0
	for _, entry := range seals {
		added.Subtract(block.NewSet(entry.Spans...))
		spanCount += len(entry.Spans)
	}
	spans := slices.Collect(added.Spans())
	spans = spans[:max(0, min(len(spans), maxSealedSpanCount-spanCount))]
	if len(spans) == 0 {
		return seals
	}
	return append(seals, seal{e.Number, spans})
}
