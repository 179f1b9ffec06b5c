package timeline

import (
	"cmp"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// segmentPeriod is a period with the segment that shows it.
type segmentPeriod struct {
	period
	segment *matches
	// isProven is false if the segment has retracted the period's times.
	isProven bool
}

func (p segmentPeriod) getInterval() interval { return interval{p.First.Time, p.End} }

// allocationKey is the same in every segment that repeats an allocation. It has an identity, or else a start.
type allocationKey struct {
	node     hostid.Node
	offset   block.Offset
	id       string
	identity uint64
	start    Time
}

func (p segmentPeriod) getStartKey() allocationKey {
	return allocationKey{node: p.segment.Segment.Source.Node, offset: p.First.Offset, id: p.First.ID, start: p.First.Time}
}

// joinAllocations replaces the periods of each allocation by the longest ones that its segments prove together.
func joinAllocations(periods []segmentPeriod) (joined []segmentPeriod) {
	// A host of commit 6a547762 omits the identity from its answer.
	identities := map[allocationKey]uint64{}
	for _, recorded := range periods {
		identities[recorded.getStartKey()] = max(identities[recorded.getStartKey()], recorded.First.Identity)
	}
	groups := map[allocationKey][]segmentPeriod{}
	for _, recorded := range periods {
		key := recorded.getStartKey()
		if identity := cmp.Or(recorded.First.Identity, identities[key]); identity != 0 {
			key.identity, key.start = identity, 0
		}
		groups[key] = append(groups[key], recorded)
	}
	for _, group := range groups {
		slices.SortStableFunc(group, func(first, second segmentPeriod) int {
			return cmp.Compare(first.segment.Segment.Start, second.segment.Segment.Start)
		})
		if !slices.ContainsFunc(group, func(recorded segmentPeriod) bool { return recorded.isProven }) {
			// Times of different clocks cannot be joined, so one period stands for all.
			joined = append(joined, group[max(0, slices.IndexFunc(group, func(recorded segmentPeriod) bool { return recorded.HasEnded }))])
			continue
		}
		group = slices.DeleteFunc(group, func(recorded segmentPeriod) bool { return !recorded.isProven })
		joined = append(joined, joinPeriods(group)...)
	}
	return joined
}

// joinPeriods joins the periods of one allocation, which are sorted by the start of their segments.
func joinPeriods(group []segmentPeriod) (joined []segmentPeriod) {
	// A release that was not durable, or an old disk, brings an allocation back at returnedAt.
	var returnedAt Time
	for _, next := range group {
		if len(joined) > 0 && joined[len(joined)-1].HasEnded {
			returnedAt = next.segment.Segment.Start
		}
		if next.First.Time < returnedAt {
			next.First.Kind, next.First.Time = Held, returnedAt
		}
		for len(joined) > 0 {
			previous := joined[len(joined)-1]
			isContinuous := !previous.segment.IsDiscontinuous && !next.segment.IsDiscontinuous
			if previous.HasEnded || (!isContinuous && previous.End < next.First.Time) {
				break
			}
			if previous.First.Time <= next.First.Time {
				next.First.Kind, next.First.Time = previous.First.Kind, previous.First.Time
			}
			next.First.PodUID = cmp.Or(next.First.PodUID, previous.First.PodUID)
			joined = joined[:len(joined)-1]
		}
		joined = append(joined, next)
	}
	return joined
}
