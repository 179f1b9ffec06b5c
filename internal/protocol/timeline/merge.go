package timeline

import (
	"cmp"
	"math"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// stillOpen is the end of a period that continues on a host that has answered.
const stillOpen Time = math.MaxInt64

// merger combines the matches of all hosts, among which each segment appears up to once per copy.
type merger struct {
	allocations map[allocationKey]hostPeriod
	ownerships  []period
	diagnosed   map[diagnosisKey]api.StartDiagnosis
}

// allocationKey is the same in every segment that repeats an allocation.
type allocationKey struct {
	node   hostid.Node
	offset block.Offset
	id     string
	start  Time
}

type diagnosisKey struct {
	node      hostid.Node
	id        string
	time      Time
	diagnosis Diagnosis
}

type hostPeriod struct {
	period
	host api.Host
}

func newMerger() *merger {
	return &merger{allocations: map[allocationKey]hostPeriod{}, diagnosed: map[diagnosisKey]api.StartDiagnosis{}}
}

func (m *merger) countEntries() int { return len(m.allocations) + len(m.ownerships) + len(m.diagnosed) }

func (m *merger) addMatches(found *matches) {
	node, host := found.Segment.Source.Node, api.Host{Name: found.HostName, Site: found.Site}
	for _, added := range found.Periods {
		// A clock that was set back can end a period before its start.
		added.End = max(added.End, added.First.Time)
		if found.IsCurrent && !added.HasEnded {
			added.End = stillOpen
		}
		if added.First.Kind == Gained {
			m.ownerships = append(m.ownerships, added)
			continue
		}
		key := allocationKey{node, added.First.Offset, added.First.ID, added.First.Time}
		if known, isKnown := m.allocations[key]; !isKnown || isMoreComplete(added, known.period) {
			m.allocations[key] = hostPeriod{added, host}
		}
	}
	for _, event := range found.Diagnosed {
		if event.Diagnosis != nil {
			m.diagnosed[diagnosisKey{node, event.ID, event.Time, *event.Diagnosis}] = describeDiagnosis(event, host)
		}
	}
}

func isMoreComplete(first, second period) bool {
	if first.HasEnded != second.HasEnded {
		return first.HasEnded
	}
	return first.End > second.End
}

// interval includes both of its times.
type interval struct{ start, end Time }

func (i interval) contains(at Time) bool { return i.start <= at && at <= i.end }

// listKnownIntervals returns the times at which the address's holder, or the absence of one, is
// recorded. That needs the history of its owner, so a lost or unreachable segment leaves a gap.
func (m *merger) listKnownIntervals() (known []interval) {
	gainedAt := map[uint64]Time{}
	for _, ownership := range m.ownerships {
		if ownership.First.RecordVersion != 0 {
			gainedAt[ownership.First.RecordVersion] = ownership.First.Time
		}
	}
	for _, ownership := range m.ownerships {
		// No container has an address between its grant and the arrival of that record.
		known = append(known, interval{ownership.First.Time, max(ownership.End, gainedAt[ownership.NextRecordVersion])})
	}
	for _, allocation := range m.allocations {
		known = append(known, interval{allocation.First.Time, allocation.End})
	}
	slices.SortFunc(known, func(first, second interval) int { return cmp.Compare(first.start, second.start) })
	return known
}

// addGaps sets the start of the recorded history and the later gaps, up to now.
func (m *merger) addGaps(result *api.History, at, now Time) {
	known := m.listKnownIntervals()
	if len(known) == 0 {
		return
	}
	coveredUntil := known[0].start
	for _, next := range append(known, interval{now, now}) {
		isSelected := at == 0 || (coveredUntil < at && at < next.start)
		if next.start > coveredUntil && isSelected {
			result.Gaps = append(result.Gaps, api.Interval{Start: coveredUntil.ToUTC(), End: next.start.ToUTC()})
		}
		coveredUntil = max(coveredUntil, next.end)
	}
	if at == 0 {
		result.RecordedSince, result.IsComplete = known[0].start.ToUTC(), len(result.Gaps) == 0
	} else {
		result.IsComplete = slices.ContainsFunc(known, func(known interval) bool { return known.contains(at) })
	}
}

func (m *merger) buildHistory(filter Filter, plan *block.Plan, now Time) api.History {
	result := api.History{Allocations: []api.PastAllocation{}, Gaps: []api.Interval{}, Diagnoses: []api.StartDiagnosis{}}
	for _, allocation := range m.allocations {
		isSelected := filter.At == 0 || interval{allocation.First.Time, allocation.End}.contains(filter.At)
		// The plan of another side of a split may have had more blocks.
		if isSelected && allocation.First.Offset < plan.Size() {
			result.Allocations = append(result.Allocations, describeAllocation(allocation, plan))
		}
	}
	slices.SortFunc(result.Allocations, func(first, second api.PastAllocation) int {
		return cmp.Or(first.Start.Compare(second.Start), cmp.Compare(first.ID, second.ID), first.Address.Compare(second.Address))
	})
	for _, diagnosis := range m.diagnosed {
		result.Diagnoses = append(result.Diagnoses, diagnosis)
	}
	slices.SortFunc(result.Diagnoses, func(first, second api.StartDiagnosis) int {
		return cmp.Or(first.Time.Compare(second.Time), cmp.Compare(first.ID, second.ID), cmp.Compare(first.Total, second.Total))
	})
	if filter.Name == "" {
		m.addGaps(&result, filter.At, now)
	}
	return result
}

func describeAllocation(allocation hostPeriod, plan *block.Plan) api.PastAllocation {
	first := allocation.First
	described := api.PastAllocation{
		Address: plan.ToAddress(first.Offset), IPv6Address: plan.ToIPv6Address(first.Offset),
		ID: first.ID, Name: first.Name, PodUID: first.PodUID, Host: allocation.host,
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
