package membership

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// The silence of a host counts only if the host is absent. While any reachable host has a link to it, the
// poll stays open. If it still does not answer, it becomes suspended, but no evidence fences it.

// maxCheckedCount limits the silent hosts without evidence whose presence a round checks.
// More are silent only in an overloaded or split site, where the timeouts follow the answers' latency.
const maxCheckedCount = 512

// silentHosts is a round's state of the hosts that it awaits.
type silentHosts struct {
	presenceCheck messaging.PresenceCheck
	presences     map[hostid.Node]messaging.Presence
	// presenceDeadline is when the poll stops waiting for hosts that are not absent.
	presenceDeadline time.Duration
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
	if len(r.awaited) <= maxCheckedCount {
		request.Silent = slices.Collect(maps.Keys(r.awaited))
	}
	r.presences = r.presenceCheck.Update(request)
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
	if !isAwaited || r.coordinator.environment.Now() >= r.presenceDeadline {
		return false
	}
	r.coordinator.countEvent("poll_extended")
	slices.Sort(connected)
	r.coordinator.health.SendAttempt(connected[:min(len(connected), maxRepeatCount)], false, messaging.KindPoll, r.createDirectPoll())
	r.timeout.Reschedule(replyTimeout)
	return true
}

// refuteEvidence takes the evidence against each silent host that is not absent out of the result. A proof of life
// from after the start of the round refutes it. A host whose disk has failed gives that proof only to the round's probe.
func (r *round) refuteEvidence() {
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
