package timeline

import (
	"cmp"
	"math"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

const (
	// stillOpen is the end of a period that continues on a host that has answered.
	stillOpen Time = math.MaxInt64
	// maxClockSkew is the distance from the time of a search beyond which the end of a segment shows a wrong clock.
	maxClockSkew Time = 60_000
)

// merger combines the matches of all hosts, among which each segment appears up to once per copy.
type merger struct {
	now Time
	// copies holds the most complete copy of each segment.
	copies     map[SegmentID]*matches
	entryCount int
}

type diagnosisKey struct {
	node      hostid.Node
	id        string
	time      Time
	diagnosis Diagnosis
}

func newMerger(now Time) *merger { return &merger{now: now, copies: map[SegmentID]*matches{}} }

func (m *merger) addMatches(found *matches) {
	if found.Size == 0 {
		for _, added := range found.Periods {
			found.End = max(found.End, added.First.Time, added.End)
		}
	}
	if known := m.copies[found.Segment]; known != nil {
		if !isMoreComplete(found, known) {
			return
		}
		m.entryCount -= len(known.Periods) + len(known.Diagnosed)
	}
	m.copies[found.Segment] = found
	m.entryCount += len(found.Periods) + len(found.Diagnosed)
}

// isMoreComplete compares two copies of one segment. That of an earlier release has no Size.
func isMoreComplete(first, second *matches) bool {
	switch {
	case first.IsCurrent != second.IsCurrent:
		return first.IsCurrent
	case first.Size > 0 && second.Size > 0:
		return first.Size > second.Size
	default:
		// Without a Size, End does not show a retraction. Of equal periods, only those with a Size have identities.
		return cmp.Or(cmp.Compare(findLastEvent(first), findLastEvent(second)), cmp.Compare(first.Size, second.Size)) > 0
	}
}

func findLastEvent(found *matches) (last Time) {
	for _, recorded := range found.Periods {
		last = max(last, recorded.First.Time, recorded.End)
	}
	for _, event := range found.Diagnosed {
		last = max(last, event.Time)
	}
	return last
}

func (m *merger) isMisdated(found *matches) bool {
	if found.IsCurrent {
		return found.Size > 0 && found.End < m.now-maxClockSkew
	}
	return found.End < found.Segment.Start || found.End > m.now+maxClockSkew
}

// listPeriods returns the periods of all segments, each limited to the time that its segment proves.
func (m *merger) listPeriods() (allocations, ownerships []segmentPeriod) {
	for _, found := range m.copies {
		isMisdated := m.isMisdated(found)
		for _, recorded := range found.Periods {
			added := segmentPeriod{period: recorded, segment: found, isProven: !isMisdated && recorded.First.Time <= found.End}
			switch {
			case found.IsCurrent && !added.HasEnded:
				added.End, added.isProven = stillOpen, !isMisdated
			case added.isProven && added.End > found.End:
				added.End, added.HasEnded, added.NextRecordVersion = found.End, false, 0
			}
			added.End = max(added.End, added.First.Time)
			if added.First.Kind != Gained {
				allocations = append(allocations, added)
			} else if added.isProven {
				ownerships = append(ownerships, added)
			}
		}
	}
	return allocations, ownerships
}

// buildHistory expects records for the time of retention. hasUnreached means that some hosts have not answered.
func (m *merger) buildHistory(filter Filter, plan *block.Plan, retention time.Duration, hasUnreached bool) api.History {
	result := api.History{Allocations: []api.PastAllocation{}, Gaps: []api.Interval{}, Diagnoses: m.listDiagnoses()}
	allocations, ownerships := m.listPeriods()
	allocations = joinAllocations(allocations)
	hasUnproven := false
	for _, allocation := range allocations {
		isSelected := filter.At == 0 || (allocation.isProven && allocation.getInterval().contains(filter.At))
		// The plan of another side of a split may have had more blocks.
		if isSelected && allocation.First.Offset < plan.Size() {
			result.Allocations = append(result.Allocations, describeAllocation(allocation, plan))
			hasUnproven = hasUnproven || !allocation.isProven
		}
	}
	slices.SortFunc(result.Allocations, func(first, second api.PastAllocation) int {
		return cmp.Or(first.Start.Compare(second.Start), cmp.Compare(first.ID, second.ID), first.Address.Compare(second.Address))
	})
	if filter.Name == "" {
		covered := coverage{known: listKnownIntervals(allocations, ownerships), at: filter.At, now: m.now}
		if mayLackBeginning(ownerships, filter.Offset < plan.Entries[0].Span().End, hasUnreached) {
			covered.expectedSince = computeHorizon(m.now, retention)
		}
		covered.addGaps(&result)
		result.IsComplete = result.IsComplete && !hasUnproven
	}
	return result
}

func (m *merger) listDiagnoses() []api.StartDiagnosis {
	diagnoses, isListed := []api.StartDiagnosis{}, map[diagnosisKey]bool{}
	for _, found := range m.copies {
		for _, event := range found.Diagnosed {
			if event.Diagnosis == nil {
				continue
			}
			if key := (diagnosisKey{found.Segment.Source.Node, event.ID, event.Time, *event.Diagnosis}); !isListed[key] {
				diagnoses, isListed[key] = append(diagnoses, describeDiagnosis(event, found.getHost())), true
			}
		}
	}
	slices.SortFunc(diagnoses, func(first, second api.StartDiagnosis) int {
		return cmp.Or(first.Time.Compare(second.Time), cmp.Compare(first.ID, second.ID), cmp.Compare(first.Total, second.Total))
	})
	return diagnoses
}

func (m *matches) getHost() api.Host { return api.Host{Name: m.HostName, Site: m.Site} }

func describeAllocation(allocation segmentPeriod, plan *block.Plan) api.PastAllocation {
	first := allocation.First
	described := api.PastAllocation{
		Address: plan.ToAddress(first.Offset), IPv6Address: plan.ToIPv6Address(first.Offset),
		ID: first.ID, Name: first.Name, PodUID: first.PodUID, Host: allocation.segment.getHost(),
		Start: first.Time.ToUTC(), MayBeOlder: first.Kind == Held, State: api.AllocationHeld,
	}
	switch {
	case allocation.HasEnded:
		described.State, described.End = api.AllocationReleased, allocation.End.ToUTC()
	case allocation.End != stillOpen:
		described.State, described.End = api.AllocationUnknown, allocation.End.ToUTC()
	}
	return described
}

func describeDiagnosis(event Event, host api.Host) api.StartDiagnosis {
	diagnosis := event.Diagnosis
	return api.StartDiagnosis{
		Time: event.Time.ToUTC(), ID: event.ID, Name: event.Name, PodUID: event.PodUID, Host: host,
		Code: api.Code(diagnosis.Code), Cause: diagnosis.Cause, Total: diagnosis.Total.Seconds(),
		Disk: diagnosis.Disk.Seconds(), Gate: diagnosis.Gate.Seconds(), Peers: diagnosis.Peers.Seconds(),
	}
}
