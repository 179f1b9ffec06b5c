package query

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// probeBit distinguishes the id of a probe from that of its query.
const probeBit = 1

// Probe accompanies a question that takes time with one that every host answers at once. That
// tells a slow host from one that has stopped. A host that answers it becomes a target.
type Probe[Answer any] struct {
	// Timeout is the time without any answer after which a host is silent. It
	// restarts when another host answers for the first time, as in an overloaded fleet.
	Timeout time.Duration
	// BuildRequest is like that of Query.
	BuildRequest func(id uint64, spread time.Duration) any
	// HandleAnswer receives the answers to both questions.
	HandleAnswer func(from hostid.Node, answer *Answer)
}

// probeState is zero without a Probe.
type probeState struct {
	probeTask  *env.Task
	probeCount int
	contacts   map[hostid.Node]contact
	// newContactAt is when a host last answered for the first time.
	newContactAt time.Duration
	// silent is a subset of the pending hosts.
	silent paxos.NodeSet
}

// contact is a host's latest answer, with the number of probes sent before it.
type contact struct {
	at         time.Duration
	probeCount int
}

func (e *execution[Answer]) startProbes() {
	if e.Probe != nil {
		e.probeState = probeState{
			probeTask: env.NewTask(e.client.environment, e.handleProbeTimer),
			contacts:  make(map[hostid.Node]contact, len(e.pending)), newContactAt: e.startedAt, silent: paxos.NodeSet{},
		}
		e.sendProbe()
	}
}

func (e *execution[Answer]) stopProbes() {
	if e.probeTask != nil {
		e.probeTask.Cancel()
	}
}

func (e *execution[Answer]) sendProbe() {
	e.probeCount++
	spread := e.computeSpread()
	e.probeTask.Reschedule(spread + maxFirstInterval)
	e.sendToPending(e.Probe.BuildRequest(e.id|probeBit, spread), e.probeCount == 1)
}

func (e *execution[Answer]) recordContact(from hostid.Node, answer *Answer) {
	if e.probeTask == nil {
		return
	}
	now := e.client.environment.Now()
	if _, isKnown := e.contacts[from]; !isKnown {
		e.newContactAt = now
	}
	e.contacts[from], e.pending[from] = contact{now, e.probeCount}, true
	delete(e.silent, from)
	e.Probe.HandleAnswer(from, answer)
}

// handleProbeTimer rounds Probe.Timeout to the nearest probe.
func (e *execution[Answer]) handleProbeTimer() {
	cutoff := e.client.environment.Now() - e.Probe.Timeout + maxFirstInterval/2
	var quiet []hostid.Node
	for node := range e.pending {
		if !e.silent[node] && max(e.contacts[node].at, e.newContactAt) < cutoff+presenceLeadTime {
			quiet = append(quiet, node)
		}
	}
	e.checkPresences(quiet)
	for _, node := range quiet {
		if latest := e.contacts[node]; e.probeCount-latest.probeCount >= minAttemptCount && max(latest.at, e.newContactAt) < cutoff && !e.awaitsHost(node) {
			e.silent[node] = true
		}
	}
	if len(e.silent) == len(e.pending) {
		e.finishQuery()
	} else {
		e.sendProbe()
	}
}
