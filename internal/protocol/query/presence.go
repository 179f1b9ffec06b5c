package query

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

// presenceLeadTime is how long before a timeout the presence check starts, so that an absent host delays no query.
const presenceLeadTime = 3 * maxFirstInterval / 2

// presenceState is zero until a timeout is near.
type presenceState struct {
	presenceCheck    messaging.PresenceCheck
	presences        map[hostid.Node]messaging.Presence
	presenceDeadline time.Duration
	// responded holds the hosts with any answer, accepted or not.
	responded paxos.NodeSet
}

func (e *execution[Answer]) recordResponse(from hostid.Node) {
	if e.responded == nil {
		e.responded = paxos.NodeSet{}
	}
	e.responded[from] = true
	delete(e.presences, from)
}

// updatePresences checks the pending hosts that have sent nothing.
func (e *execution[Answer]) updatePresences() {
	e.checkPresences(slices.DeleteFunc(slices.Collect(maps.Keys(e.pending)), func(node hostid.Node) bool { return e.responded[node] }))
}

func (e *execution[Answer]) checkPresences(silent []hostid.Node) {
	if e.presences = nil; len(silent) == 0 {
		return
	}
	if e.presenceCheck == nil {
		e.presenceCheck, e.presenceDeadline = e.client.network.StartPresenceCheck(), e.client.environment.Now()+messaging.MaxPresenceWait
	}
	e.presences = e.presenceCheck.Update(messaging.PresenceRequest{Silent: silent, Declared: e.Declared})
}

func (e *execution[Answer]) awaitsHost(node hostid.Node) bool {
	return e.presences[node].IsAwaited() && e.client.environment.Now() < e.presenceDeadline
}

// awaitsAnyHost is false with a Probe, whose hosts have had the whole timeout of their question.
func (e *execution[Answer]) awaitsAnyHost() bool {
	return e.Probe == nil && slices.ContainsFunc(slices.Collect(maps.Keys(e.presences)), e.awaitsHost)
}

func (e *execution[Answer]) collectPresent() (present paxos.NodeSet) {
	for node := range e.presences {
		if present == nil {
			present = paxos.NodeSet{}
		}
		present[node] = true
	}
	return present
}
