package checker

import (
	"fmt"
	"slices"
	"sort"

	"ringlet/internal/testing/testbed/history"
)

// HealReport describes convergence after one heal.
type HealReport struct {
	At history.Microseconds `json:"at_us"`
	// IsProven means that a common digest, or the timed records, showed agreement
	// before the deadline and the next partition.
	IsProven bool `json:"proven"`
	// IsObserved means that one digest was seen on every host by then. Under load
	// the ring keeps changing, so Duration is an upper bound.
	IsObserved bool                 `json:"observed"`
	Duration   history.Microseconds `json:"duration_us"`
	// RecordCount timed records were created before the heal, and reached their last
	// host after it. The last did so RecordDuration after the heal.
	RecordCount    int                  `json:"record_count"`
	RecordDuration history.Microseconds `json:"record_duration_us"`
	// LateShareBefore and LateShareAfter cover the starts of the second on each side of the heal.
	LateShareBefore float64 `json:"late_share_before"`
	LateShareAfter  float64 `json:"late_share_after"`
}

// checkConvergence checks agreement after each heal and at the end of the run.
func (r *run) checkConvergence(heals *[]HealReport) *Verdict {
	verdict := newVerdict(Convergence)
	var slowest history.Microseconds
	provenCount := 0
	starts, _ := r.listStarts(r.hosts)
	for index, partition := range r.partitions {
		if partition.heal.Op == "" {
			continue
		}
		connected := Interval{partition.heal.At, r.end}
		if index+1 < len(r.partitions) {
			connected.Until = r.partitions[index+1].From
		}
		heal := r.checkHeal(verdict, partition, connected)
		heal.LateShareBefore = starts.summarizePeriod(heal.At-history.Second, history.Second).LateShare
		heal.LateShareAfter = starts.summarizePeriod(heal.At, history.Second).LateShare
		*heals = append(*heals, heal)
		if heal.IsProven {
			provenCount++
			slowest = max(slowest, heal.getProvenDuration())
		}
	}
	r.checkFinalAgreement(verdict)
	r.checkRings(verdict)
	verdict.Summary = "all hosts finally agree on one ring with one owner per address"
	if verdict.Result == Fail {
		verdict.Summary = fmt.Sprintf("%d violations", verdict.ViolationCount)
	}
	if len(*heals) > 0 {
		verdict.Summary += fmt.Sprintf("; agreement proven after %d of %d heals, slowest %.2f s (limit %v)",
			provenCount, len(*heals), slowest.Seconds(), history.ConvergenceDeadline)
	}
	return verdict
}

func (h HealReport) getProvenDuration() history.Microseconds {
	if h.IsObserved && h.RecordCount == 0 {
		return h.Duration
	}
	return h.RecordDuration
}

// checkHeal requires proof of agreement if the links stayed up until the deadline.
// Otherwise the next heal, or the end of the run, also covers the changes before this one.
func (r *run) checkHeal(verdict *Verdict, partition partitionPeriod, connected Interval) HealReport {
	heal := partition.heal
	report := HealReport{At: heal.At}
	deadline := heal.CompletedAt() + history.ConvergenceDeadline
	if agreedAt := r.findAgreement(func(*host) history.Microseconds { return connected.From }); agreedAt <= min(deadline, connected.Until) {
		report.IsObserved, report.Duration = true, max(0, agreedAt-heal.SentAt())
	}
	isTimed := r.wereRecordsTimed(Interval{partition.From, deadline})
	// The verdict covers every key, because a destroyed author leaves no log.
	_, transitDuration := r.measureRecordsInTransit(heal.At, false)
	if isTimed {
		report.RecordCount, report.RecordDuration = r.measureRecordsInTransit(heal.At, true)
	}
	if report.IsObserved {
		// A common digest covers every earlier record, whenever a host logged it.
		report.RecordDuration = min(report.RecordDuration, heal.SentAt()+report.Duration-heal.At)
	}
	haveRecordsArrived := isTimed && heal.At+transitDuration <= min(deadline, connected.Until)
	report.IsProven = report.IsObserved || haveRecordsArrived
	if report.IsObserved || deadline > connected.Until {
		return report
	}
	previousCount := verdict.ViolationCount
	if !r.checkDigestDisagreement(verdict, Interval{connected.From, deadline}) {
		r.checkRingDisagreement(verdict, connected)
	}
	switch {
	case haveRecordsArrived || verdict.ViolationCount > previousCount:
	case isTimed:
		verdict.addViolation("disagreement: a record from before the heal at %v reached its last host no sooner than %v after it", heal.At, transitDuration)
	default:
		verdict.addViolation("unproven: no digest was seen on every host within %v of the heal at %v, and the ring records were not timed", history.ConvergenceDeadline, heal.At)
	}
	return report
}

func (r *run) checkFinalAgreement(verdict *Verdict) {
	settled := Interval{-never, never}
	for _, s := range r.shards {
		if s.endedAt != never {
			settled = Interval{max(settled.From, s.settledAt), min(settled.Until, s.endedAt)}
		}
	}
	if !slices.ContainsFunc(r.hosts, (*host).isRemaining) || r.checkDigestDisagreement(verdict, settled) {
		return
	}
	agreedAt := r.findAgreement(func(h *host) history.Microseconds { return h.shard.settledAt })
	if agreedAt > settled.From+history.ConvergenceDeadline {
		verdict.addViolation("disagreement: no digest was seen on every host within %v of the end of the trace", history.ConvergenceDeadline)
	}
}

// listDigests returns the observations of h from start on. A driver that polls
// continuously records only changes, so its last earlier one still holds.
func (h *host) listDigests(start history.Microseconds) []digestObservation {
	index := sort.Search(len(h.digests), func(index int) bool { return h.digests[index].From >= start })
	if h.shard.IsPollingContinuously {
		index = max(0, index-1)
	}
	return h.digests[index:]
}

// findAgreement returns the earliest time by which one digest had been seen on
// every host that served without interruption since getStart, or never.
func (r *run) findAgreement(getStart func(*host) history.Microseconds) history.Microseconds {
	agreedAt, _ := r.findAgreementByHost(getStart)
	return agreedAt
}

// findAgreementByHost also returns when each host first showed that digest.
func (r *run) findAgreementByHost(getStart func(*host) history.Microseconds) (earliest history.Microseconds, agreedAtByHost map[*host]history.Microseconds) {
	firstSeen := map[string]map[*host]history.Microseconds{}
	for _, h := range r.hosts {
		for _, observation := range slices.Backward(h.listDigests(getStart(h))) {
			seenAt := max(observation.Until, getStart(h))
			if !h.wasServing(Interval{getStart(h), seenAt}) {
				continue
			}
			if firstSeen[observation.digest] == nil {
				firstSeen[observation.digest] = map[*host]history.Microseconds{}
			}
			firstSeen[observation.digest][h] = seenAt
		}
	}
	earliest = never
	for _, seenAtByHost := range firstSeen {
		latest := -never
		for _, seenAt := range seenAtByHost {
			latest = max(latest, seenAt)
		}
		isMissing := func(h *host) bool {
			_, isSeen := seenAtByHost[h]
			return !isSeen && h.wasServing(Interval{getStart(h), max(latest, getStart(h))})
		}
		if latest < earliest && !slices.ContainsFunc(r.hosts, isMissing) {
			earliest, agreedAtByHost = latest, seenAtByHost
		}
	}
	return earliest, agreedAtByHost
}

// checkDigestDisagreement looks for two hosts that served throughout period and,
// at its end, had each kept a different digest for StableDisagreement.
func (r *run) checkDigestDisagreement(verdict *Verdict, period Interval) (isFound bool) {
	var reference *host
	var referenceDigest string
	for _, h := range r.hosts {
		observations := h.listDigests(min(period.From, h.shard.settledAt))
		count := sort.Search(len(observations), func(index int) bool { return observations[index].From > period.Until })
		if count == 0 || observations[count-1].Until > period.Until-history.StableDisagreement || !h.wasServing(period) {
			continue
		}
		digest := observations[count-1].digest
		if reference == nil {
			reference, referenceDigest = h, digest
		} else if digest != referenceDigest {
			verdict.addViolation("disagreement: with all links up since %v, the last digests polled before %v differ: %s on %q, and %s on %q since %v",
				period.From, period.Until, referenceDigest, reference.Name, digest, h.Name, observations[count-1].From)
			return true
		}
	}
	return false
}
