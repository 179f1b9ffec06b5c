package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

const (
	// primaryCallerCount is the number of a domain's voters that call the hook at once.
	primaryCallerCount = 2
	// A primary caller's calls are at least minHookDelay apart. It repeats a query every
	// hookRepeatInterval, which adds to the time from the inventory's report to the reclaim.
	minHookDelay       = 250 * time.Millisecond
	hookRepeatInterval = 2 * time.Second
	// backupHookDelay gives the primary callers and their rounds the time to finish before any other member calls.
	backupHookDelay = 15 * time.Second
	// hookDelayPerMember sets the interval of every other member, so that together
	// they call at a constant rate. They matter if only some hosts have a working hook.
	hookDelayPerMember = 5 * time.Second
	// A primary caller asks about all active members at an interval of
	// sweepInterval × (1 + members / sweepMemberCount).
	sweepInterval    = 5 * time.Second
	sweepMemberCount = 100
)

// HookQuery lists the hosts that one call of the fence hook asks about.
type HookQuery struct{ Unreachable, Active []*epoch.Member }

// HookResult is the answer to a HookQuery. Existing holds only active hosts.
type HookResult struct{ Destroyed, Existing []hostid.ID }

// FenceHook asks the inventory about the machines of some hosts. It must call done
// exactly once, on the event loop, with the zero result after a failure.
type FenceHook = func(query HookQuery, done func(HookResult))

// hookCaller asks the fence hook about the members of one domain.
type hookCaller struct {
	domainScope
	identity   *identityKeeper
	machineIDs *machineIDIndex
	domains    *domainTable

	fenceHook *FenceHook
	task      *env.Task
	isCalling bool
	calledAt  time.Duration
	// asked holds the undecided hosts of the last call if isRepeat, or else of the next.
	asked    HookQuery
	isRepeat bool
	// sweepAt is when a call next includes the verified members. It was drawn while isPrimary had its current value.
	sweepAt   time.Duration
	isPrimary bool
	// isBackupScheduled means that a caller other than a primary one has drawn the time of its next call.
	isBackupScheduled bool
}

// buildQuery selects the suspended members whose destruction the hook may report, and the running
// hosts that it has not verified yet. A sweep adds the verified ones, to find a mistaken report.
func (h *hookCaller) buildQuery(isSweep bool) (query HookQuery) {
	newest, d := h.getNewestEpoch(), h.domains.getDomain(h.id)
	record, hosts := newest.DecodeHookRecord(), slices.Clip(newest.Members)
	// A host serves from its admission, and may be destroyed before a round has added its row.
	for _, held := range d.voter.writes {
		if joiner := held.Write.Admission; joiner != nil && newest.FindMember(joiner.ID) == nil {
			hosts = append(hosts, joiner)
		}
	}
	for _, host := range hosts {
		switch status := record.GetStatus(host.ID); {
		case status == epoch.HookVoid || !h.machineIDs.isIdentifiable(host):
		case host.State == epoch.Suspended && status == epoch.HookVerified:
			query.Unreachable = append(query.Unreachable, host)
		case host.State != epoch.Active:
		case isSweep, status == epoch.HookUnverified && !d.scheduler.holdsVerification(host):
			query.Active = append(query.Active, host)
		}
	}
	return query
}

// hasNewHost reports whether hosts has an identity that known lacks.
func hasNewHost(hosts, known []*epoch.Member) bool {
	isKnown := make(map[hostid.ID]bool, len(known))
	for _, host := range known {
		isKnown[host.ID] = true
	}
	return slices.ContainsFunc(hosts, func(host *epoch.Member) bool { return !isKnown[host.ID] })
}

// scheduleFenceHook runs after the result of buildQuery may have changed.
func (h *hookCaller) scheduleFenceHook() {
	newest, now := h.getNewestEpoch(), h.environment.Now()
	if isCaller := h.isVoter() || newest.HasState(h.identity.getAdmittedID(), epoch.Active); !isCaller || *h.fenceHook == nil || h.isCalling {
		h.task.Cancel()
		h.isBackupScheduled = false
		return
	}
	rank := newest.Voters.Index(h.self.Node)
	if isPrimary := rank >= 0 && rank < primaryCallerCount; isPrimary != h.isPrimary || h.sweepAt == 0 {
		h.isPrimary = isPrimary
		h.drawSweepTime()
	}
	h.task.ScheduleWithin(max(0, h.sweepAt-now))
	if !h.isPrimary {
		// One draw for each epoch would raise the rate, and one query for each would read the whole table.
		if !h.isBackupScheduled {
			h.isBackupScheduled = true
			h.task.ScheduleWithin(backupHookDelay + h.environment.DrawDelay(hookDelayPerMember*time.Duration(len(newest.Members))))
		}
		return
	}
	query := h.buildQuery(false)
	if hasNewHost(query.Unreachable, h.asked.Unreachable) || hasNewHost(query.Active, h.asked.Active) {
		h.isRepeat = false
	}
	switch h.asked = query; {
	case len(query.Unreachable)+len(query.Active) == 0:
	case !h.isRepeat:
		h.task.ScheduleWithin(max(0, h.calledAt+minHookDelay-now))
	default:
		h.task.ScheduleWithin(h.environment.AddJitter(hookRepeatInterval))
	}
}

// drawSweepTime makes all other members together sweep as often as one primary caller.
func (h *hookCaller) drawSweepTime() {
	memberCount := len(h.getNewestEpoch().Members)
	interval := sweepInterval + sweepInterval*time.Duration(memberCount)/sweepMemberCount
	if !h.isPrimary {
		interval += h.environment.DrawDelay(2 * interval * time.Duration(memberCount))
	}
	h.sweepAt = h.environment.Now() + h.environment.AddJitter(interval)
}

func (h *hookCaller) runFenceHook() {
	h.calledAt = h.environment.Now()
	isSweep := h.calledAt >= h.sweepAt
	if isSweep {
		h.drawSweepTime()
	}
	h.isBackupScheduled = false
	query := h.buildQuery(isSweep)
	if len(query.Unreachable)+len(query.Active) == 0 {
		// Only an epoch or an admission can make the query non-empty.
		h.asked = query
		h.task.ScheduleWithin(h.sweepAt - h.calledAt)
		return
	}
	h.addControls(&query, isSweep)
	h.isCalling = true
	h.isRepeat = true
	h.countEvent("fence_hook_called")
	(*h.fenceHook)(query, func(result HookResult) {
		h.isCalling = false
		h.publishResult(query, result)
		h.scheduleFenceHook()
	})
}

func (h *hookCaller) publishResult(query HookQuery, result HookResult) {
	newest := h.getNewestEpoch()
	record, isDestroyed := newest.DecodeHookRecord(), make(map[hostid.ID]bool)
	for _, id := range result.Existing {
		isDestroyed[id] = false
	}
	for _, id := range result.Destroyed {
		isDestroyed[id] = true
	}
	var answers []epoch.HookAnswer
	isDoubtful, isDisproved := h.judgeInventory(query, isDestroyed)
	for _, member := range query.Unreachable {
		isEvidence := isDestroyed[member.ID] && record.GetStatus(member.ID) == epoch.HookVerified && h.machineIDs.isIdentifiable(member)
		switch {
		case isEvidence && isDisproved:
			answers = append(answers, epoch.HookAnswer{ID: member.ID, MachineID: member.MachineID, IsDestroyed: true, IsDisproved: true})
		case isEvidence && !isDoubtful && !h.health.HasFailedStorage(member.ID.Node):
			h.countEvent("fence_hook_evidence")
			h.domains.declareDestroyed(member.ID)
		}
	}
	for _, host := range slices.Concat(query.Unreachable, query.Active) {
		if isGone, hasAnswer := isDestroyed[host.ID]; isGone || (hasAnswer && record.GetStatus(host.ID) == epoch.HookUnverified) {
			answers = append(answers, epoch.HookAnswer{ID: host.ID, MachineID: host.MachineID, IsDestroyed: isGone})
		}
	}
	switch {
	case len(answers) == 0:
	case h.isPrimary:
		h.domains.getDomain(h.id).scheduler.holdHookAnswers(answers)
	default:
		h.domains.getDomain(h.id).notices.notifyVoters(notice{HookAnswers: answers}, 0)
	}
}
