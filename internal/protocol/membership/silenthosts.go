package membership

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// The silence of a host counts only if the host is absent. While any reachable host has a link to it, the
// poll stays open. If it still does not answer, it becomes suspended, but no evidence fences it.

// maxCheckedCount limits the silent hosts without evidence whose presence a round checks.
// More are silent only in an overloaded or split site, where the timeouts follow the answers' latency.
const maxCheckedCount = 512

// maxUndeterminedWait is how much longer a poll waits for an incomplete check of a declared host. The check lasts two
// round trips from its latest flood, syncs included. If the poll ended first, every round would drop the evidence.
const maxUndeterminedWait = messaging.MaxPresenceWait

// silentHosts is a round's state of the hosts that it awaits.
type silentHosts struct {
	presenceCheck messaging.PresenceCheck
	presences     map[hostid.Node]messaging.Presence
	// presenceDeadline is when the poll stops waiting for hosts that are not absent.
	presenceDeadline time.Duration
	// isExtended means that the poll has stayed open for such a host.
	isExtended bool
}

// awaitDeclaredHosts returns, sorted, the targets of the round's evidence that have not given it themselves. It adds the hosts
// with a failed disk that the fence hook has reported. That report is no evidence yet, and must not become so if they run.
func (r *round) awaitDeclaredHosts() []hostid.ID {
	declared := slices.DeleteFunc(slices.Collect(maps.Keys(r.result.Evidence)), func(id hostid.ID) bool {
		return r.coordinator.scheduler.evidence[id].isFromHost
	})
	for answer := range r.result.HookAnswers {
		if answer.IsDestroyed && r.coordinator.health.HasFailedStorage(answer.ID.Node) {
			declared = append(declared, answer.ID)
			r.suspectNode(answer.ID.Node)
			r.awaitNode(answer.ID.Node)
		}
	}
	slices.SortFunc(declared, hostid.ID.Compare)
	return slices.Compact(declared)
}

func (r *round) updatePresences() {
	if r.presenceCheck == nil {
		r.presenceCheck = r.coordinator.network.StartPresenceCheck()
		r.presenceDeadline = r.coordinator.environment.Now() + messaging.MaxPresenceWait
	}
	declared := slices.DeleteFunc(slices.Clone(r.declared.Targets), func(node hostid.Node) bool { return r.answered[node] })
	request := messaging.PresenceRequest{Silent: declared, Declared: declared, IsOptional: len(declared) == 0}
	others := slices.DeleteFunc(slices.Collect(maps.Keys(r.awaited)), func(node hostid.Node) bool { return !r.mayBeSlow(node) })
	if len(others) <= maxCheckedCount {
		request.Silent = slices.Concat(declared, others)
	}
	r.presences = r.presenceCheck.Update(request)
}

// mayBeSlow is false for an active member of the coordinator's site that has never been slow. That host has probably just died, and
// its links take seconds to fail. If it does run, its suspension is harmless, and its re-admission makes the next poll wait.
func (r *round) mayBeSlow(node hostid.Node) bool {
	c := r.coordinator
	return c.scheduler.slowHosts[node] || node == c.self.Node || r.polled.Site != c.self.Site || r.polled.FindActiveMember(node) == nil || !r.hasQuorum()
}

// recordLatency runs when node has answered, and notes whether the poll had to wait for that.
func (r *round) recordLatency(node hostid.Node) {
	if slowHosts := r.coordinator.scheduler.slowHosts; r.latency < replyTimeout {
		delete(slowHosts, node)
	} else if r.presences[node] != messaging.Absent {
		slowHosts[node] = true
	}
}

// resumeExtendedPoll runs after an answer. The other silent hosts were last polled long ago, and may have returned since.
func (r *round) resumeExtendedPoll() {
	if r.isExtended {
		r.isRepeated = false
		r.timeout.Reschedule(r.computeTimeout())
	}
}

// recordReadmission notes the proof that the suspended member id runs. isLate means that its write has arrived after the
// end of its epoch. The next poll then awaits it, because while rounds are shorter than its round trip, no write is stored.
func (s *scheduler) recordReadmission(id hostid.ID, isLate bool) {
	if s.isVoter() && s.getNewestEpoch().HasState(id, epoch.Suspended) {
		if s.slowHosts[id.Node] = true; isLate {
			s.lateWriters[id.Node] = s.environment.Now() + messaging.MaxPresenceWait
		}
	}
}

// awaitPresentHosts runs when the poll has timed out, and reports whether it stays open.
func (r *round) awaitPresentHosts() bool {
	r.updatePresences()
	var connected []hostid.Node
	isAwaited := false
	for node, presence := range r.presences {
		if isAwaited = isAwaited || presence.IsAwaited(); presence == messaging.Connected {
			connected = append(connected, node)
		}
	}
	deadline := r.presenceDeadline
	if slices.ContainsFunc(r.declared.Targets, func(node hostid.Node) bool { return r.presences[node] == messaging.Undetermined }) {
		deadline += maxUndeterminedWait
	}
	if !isAwaited || r.coordinator.environment.Now() >= deadline {
		return false
	}
	r.coordinator.countEvent("poll_extended")
	r.isExtended = true
	slices.Sort(connected)
	r.coordinator.health.SendAttempt(connected[:min(len(connected), maxRepeatCount)], false, messaging.KindPoll, r.createDirectPoll())
	r.timeout.Reschedule(replyTimeout)
	return true
}

// dropEvidenceAgainstRunningHosts takes the evidence against each silent host that is not absent out of the result. A proof of life
// from after the start of the round refutes it. A host whose disk has failed gives that proof only to the round's probe.
func (r *round) dropEvidenceAgainstRunningHosts() {
	for _, id := range r.declared.Declared {
		answeredID, hasAnswered := r.declared.FindAnswer(id.Node)
		switch presence := r.presences[id.Node]; {
		case r.answered[id.Node], hasAnswered && answeredID != id:
		case hasAnswered, presence == messaging.Connected, presence == messaging.Running:
			r.result.Running = append(r.result.Running, id)
			delete(r.result.Evidence, id)
		case presence == messaging.Undetermined, r.coordinator.health.HasFailedStorage(id.Node):
			delete(r.result.Evidence, id)
		}
	}
}
