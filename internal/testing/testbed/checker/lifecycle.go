package checker

import (
	"fmt"
	"slices"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

// voterReplacementTime is how long a site may need to replace destroyed voters.
const voterReplacementTime = 30 * history.Second

// suspensionTime is how long a site may need to suspend a silent member. Two
// members that fall silent further apart cannot block each other's reclaim.
const suspensionTime = 15 * history.Second

// LifecycleReport times the starts and departures of hosts.
type LifecycleReport struct {
	// ColdStart runs from the launch of the first daemon until all serve.
	// InitToServing is its part after `ringlet init` began.
	ColdStart     history.Microseconds `json:"cold_start_us"`
	InitToServing history.Microseconds `json:"init_to_serving_us"`
	// These run from the launch of one daemon until it serves.
	RestartMilliseconds Distribution `json:"restart_ms"`
	RebootMilliseconds  Distribution `json:"reboot_ms"`
	JoinMilliseconds    Distribution `json:"join_ms"`
	LeaveMilliseconds   Distribution `json:"leave_ms"`
	// FirstAddressMilliseconds runs from the launch of a joiner until it has served its first start.
	// It covers the joins that name a container.
	FirstAddressMilliseconds Distribution `json:"join_to_first_address_ms"`
	// UnservedJoinerCount of those joiners got no address, although they were not destroyed.
	UnservedJoinerCount int `json:"unserved_joiner_count"`
	// ReclaimMilliseconds runs from the destruction of a host until it owns nothing.
	ReclaimMilliseconds Distribution `json:"reclaim_ms"`
}

func (r *run) measureLifecycle() (report LifecycleReport) {
	for _, s := range r.shards {
		report.ColdStart = max(report.ColdStart, s.coldStart.CompletedAt()-s.coldStart.At)
		report.InitToServing = max(report.InitToServing, s.coldStart.Duration)
	}
	durations := map[trace.Op][]float64{}
	var firstAddressDurations []float64
	for _, h := range r.hosts {
		firstAddressAt := never
		for _, start := range h.requests {
			if !start.isRelease && start.Outcome == localapi.OK {
				firstAddressAt = min(firstAddressAt, start.Until)
			}
		}
		if h.join.Container != "" && firstAddressAt != never {
			firstAddressDurations = append(firstAddressDurations, (firstAddressAt - h.join.SentAt()).Milliseconds())
		} else if h.join.Container != "" && !h.hasDeparted() {
			report.UnservedJoinerCount++
		}
		for op, values := range h.startDurations {
			durations[op] = append(durations[op], values...)
		}
		if h.leave.Op != "" {
			durations[trace.Leave] = append(durations[trace.Leave], h.leave.Duration.Milliseconds())
		}
		if h.reclaimedAt != never {
			durations[trace.Destroy] = append(durations[trace.Destroy], (h.reclaimedAt - h.destroyedAt).Milliseconds())
		}
	}
	report.RestartMilliseconds = summarizeValues(slices.Concat(durations[trace.Restart], durations[trace.Upgrade]))
	report.RebootMilliseconds = summarizeValues(durations[trace.Reboot])
	report.JoinMilliseconds = summarizeValues(durations[trace.Join])
	report.FirstAddressMilliseconds = summarizeValues(firstAddressDurations)
	report.LeaveMilliseconds = summarizeValues(durations[trace.Leave])
	report.ReclaimMilliseconds = summarizeValues(durations[trace.Destroy])
	return report
}

// checkReclaims verifies that no departed host owns a range of the final ring.
func (r *run) checkReclaims(verdict *Verdict) {
	leakCount, departedCount, blockedCount := verdict.ViolationCount, 0, 0
	hostsByIdentity := map[string]*host{}
	var ranges []localapi.Range
	for _, h := range r.hosts {
		for _, identity := range h.identities {
			hostsByIdentity[identity] = h
		}
		if ranges == nil {
			ranges = r.findFinalRanges(h)
		}
		if h.hasDeparted() {
			departedCount++
		}
		if h.leave.Message != "" && h.getEndTime() == never {
			verdict.addViolation("leave: %q could not leave, even with all links up: %q", h.Name, h.leave.Message)
		}
	}
	isChecked := map[string]bool{}
	for _, owned := range ranges {
		owner := hostsByIdentity[owned.Owner]
		switch {
		case !isChecked[owned.Owner] && owner != nil && r.isSurvivor(owner) && slices.Contains(owner.listClosedIdentities(), owned.Owner):
			verdict.addViolation("stranded: %s-%s finally belongs to the closed identity %s of %q", owned.First, owned.Last, owned.Owner, owner.Name)
		case isChecked[owned.Owner] || (owner != nil && !owner.hasDeparted()):
		case r.mayBlockReclaim(owner):
			blockedCount++
		case owner == nil:
			verdict.addViolation("stranded: %s-%s finally belongs to %s, which is no remaining host", owned.First, owned.Last, owned.Owner)
		default:
			verdict.addViolation("stranded: %s-%s finally belongs to the departed host %q (%s)", owned.First, owned.Last, owner.Name, owned.Owner)
		}
		isChecked[owned.Owner] = true
	}
	verdict.Summary = fmt.Sprintf("%d leaked addresses; of %d departed hosts, %d still own space without cause and %d wait for evidence or a quorum",
		leakCount, departedCount, verdict.ViolationCount-leakCount, blockedCount)
}

// mayBlockReclaim reports whether it may be unsafe to reclaim the space of
// departed, which is nil for an unknown owner: an identity of its site vanished
// without evidence at about the same time, or its site may have lost most of its
// voters at once.
func (r *run) mayBlockReclaim(departed *host) bool {
	memberCount := 0
	var destructionTimes []history.Microseconds
	for _, h := range r.hosts {
		if departed != nil && h.Site != departed.Site {
			continue
		}
		if h.getDestructionTime() == never && r.mayBeBlockedByStateLoss(departed, h) {
			return true
		}
		if h.startDurations[trace.Join] == nil {
			memberCount++
		}
		if h.getDestructionTime() != never {
			destructionTimes = append(destructionTimes, h.getDestructionTime())
		}
	}
	slices.Sort(destructionTimes)
	for index, at := range destructionTimes {
		endIndex, _ := slices.BinarySearch(destructionTimes, at+voterReplacementTime)
		if mayBeMajority(endIndex-index, memberCount) && !r.hasRecoveryAfter(at) && (departed == nil || r.mayHaveLostVoters(departed.Site, at)) {
			return true
		}
	}
	return false
}

// mayHaveLostVoters reports whether half of the voters that site had at time at may
// have been destroyed before it could replace them.
func (r *run) mayHaveLostVoters(site string, at history.Microseconds) bool {
	return r.mayLackVoters(site, Interval{at, at}, func(voter *host) bool { return voter.getDestructionTime() < at+voterReplacementTime })
}

// isSurvivor reports whether the site of h may have lost its voters, and a recovery then began.
func (r *run) isSurvivor(h *host) bool {
	return r.hasRecoveryAfter(-never) && slices.ContainsFunc(r.hosts, func(member *host) bool {
		at := member.getDestructionTime()
		return member.Site == h.Site && r.hasRecoveryAfter(at) && r.mayHaveLostVoters(h.Site, at)
	})
}

// hasRecoveryAfter reports whether a `ringlet recover` began after at. One that fails excuses no stranded space.
func (r *run) hasRecoveryAfter(at history.Microseconds) bool {
	return slices.ContainsFunc(r.commands, func(command history.Record) bool {
		return command.Arguments[0] == "recover" && command.SentAt() > at
	})
}

// mayBeBlockedByStateLoss reports whether an identity that h lost may be linked
// to departed, or may itself be the unknown owner if departed is nil.
func (r *run) mayBeBlockedByStateLoss(departed, h *host) bool {
	if departed == nil {
		return len(h.stateLosses) > 0 && len(h.identities) <= len(h.stateLosses)
	}
	departedAt := departed.getDestructionTime()
	if departed.leave.Op != "" {
		departedAt = min(departedAt, departed.leave.At)
	}
	departure := r.extendSilence(departed, Interval{departedAt, departedAt})
	return slices.ContainsFunc(h.stateLosses, func(loss Interval) bool { return r.extendSilence(h, loss).overlapsInterval(departure) })
}

// extendSilence widens period by the adjoining times in which h may have missed
// its site's rounds, and by the time that the site needs to notice.
func (r *run) extendSilence(h *host, period Interval) Interval {
	period.Until += suspensionTime
	silences := slices.Concat(h.down, h.shard.outages)
	for _, partition := range r.partitions {
		if r.maySeparateFromVoter(h, &partition) {
			silences = append(silences, partition.Interval)
		}
	}
	extended := period
	for _, silence := range silences {
		if silence.overlapsInterval(period) && silence.Until != never {
			extended.Until = max(extended.Until, silence.Until+suspensionTime)
		}
		if silence.overlapsInterval(period) {
			extended.From = min(extended.From, silence.From)
		}
	}
	return extended
}

// maySeparateFromVoter reports whether partition separates h from a host of its site,
// or whether that site may have been small enough to borrow a voter from another.
func (r *run) maySeparateFromVoter(h *host, partition *partitionPeriod) bool {
	stableCount := 0
	for _, member := range r.hosts {
		if member.Site != h.Site {
			continue
		}
		if !partition.IsMutuallyReachable(h.Host, member.Host) {
			return true
		}
		hasJoined := member.starting[0].Until < partition.From
		if hasJoined && member.leave.Op == "" && len(member.stateLosses) == 0 && !member.wasDown(Interval{0, partition.Until}) {
			stableCount++
		}
	}
	return stableCount < minVoterCount
}

// checkDaemonHealth reports crashes, replies that violate the API, and gaps in
// the history that would leave the other checks without evidence.
func (r *run) checkDaemonHealth() *Verdict {
	verdict := newVerdict(DaemonHealth)
	for index := range r.shards[0].MachineCount {
		if s := r.findShard(index); !r.isMachineDestroyed[index] && (s == nil || s.endedAt == never) {
			verdict.addViolation("incomplete: the history of machine %d is missing or has no end record, and no fault destroyed that machine", index)
		}
	}
	for _, h := range r.hosts {
		for _, failure := range h.failures {
			verdict.addViolation("%s of %q at %v: %q", failure.Op, h.Name, failure.At, failure.Message)
		}
		if len(h.resources) > 0 {
			for _, conflict := range h.resources[len(h.resources)-1].Status.Conflicts {
				verdict.addViolation("conflict: %q raises the alarm %q", h.Name, conflict.Message)
			}
		}
		if _, hasListing := h.findFinalListing(); h.isRemaining() && (h.starting.isOpen() || !hasListing) {
			verdict.addViolation("unavailable: %q does not serve at the end of the run", h.Name)
		}
		maxIdentityCount := 1 + len(h.stateLosses)
		if len(h.listClosedIdentities()) > 0 && r.isSurvivor(h) {
			maxIdentityCount++
		}
		if len(h.identities) > maxIdentityCount {
			verdict.addViolation("identity: %q served as %q, but lost its state only %d times", h.Name, h.identities, len(h.stateLosses))
		}
		for _, sent := range h.requests {
			isTransportFailure := sent.Outcome == localapi.NotSent || sent.Outcome == localapi.ConnectionLost || sent.Outcome == localapi.Timeout
			isExplained := isTransportFailure && (len(h.failures) > 0 || h.wasDown(sent.Interval))
			if sent.Outcome != localapi.OK && !isRefusal(sent.Outcome) && !isExplained {
				verdict.addViolation("reply: container %q on the running host %q got %s at %v: %q", sent.container, h.Name, sent.Outcome, sent.Until, sent.Message)
			}
		}
	}
	verdict.Summary = fmt.Sprintf("%d crashes, failed starts, alarms, invalid replies or gaps in the history", verdict.ViolationCount)
	return verdict
}
