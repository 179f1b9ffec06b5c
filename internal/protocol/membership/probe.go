package membership

import (
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

const (
	probeTimeout = 1500 * time.Millisecond
	// probeAttemptCount is how often a probe is sent within its timeout.
	probeAttemptCount = 3
)

// probeRun finds out which hosts are reachable, for an operator command.
type probeRun struct {
	// targets lists the hosts to ask. Nil asks every host, until the timeout.
	targets []hostid.Node
	freeze  *freezeRequest
	timeout time.Duration
	// isSufficient, if set, ends the run before all targets have answered.
	isSufficient func(answered paxos.NodeSet) bool
	done         func(answers probeAnswers)

	token        uint64
	answers      probeAnswers
	attemptCount int
	timer        env.Timer
}

type probeAnswers map[hostid.Node]*probeAnswer

func (a probeAnswers) collectNodes() paxos.NodeSet {
	nodes := make(paxos.NodeSet, len(a))
	for node := range a {
		nodes[node] = true
	}
	return nodes
}

func (a probeAnswers) listNodes() []hostid.Node { return slices.Sorted(maps.Keys(a)) }

func (m *Membership) startProbe(run *probeRun) {
	run.token, run.answers = m.environment.Random.Uint64(), probeAnswers{}
	run.targets = slices.Compact(slices.Sorted(slices.Values(run.targets)))
	m.probes[run.token] = run
	m.sendProbe(run)
}

func (m *Membership) sendProbe(run *probeRun) {
	if run.attemptCount == probeAttemptCount {
		m.finishProbe(run)
		return
	}
	run.attemptCount++
	run.timer = m.environment.AfterFunc(run.timeout/probeAttemptCount, func() { m.sendProbe(run) })
	if message := (probe{run.token, run.freeze}); run.targets == nil {
		m.network.Broadcast(messaging.Fleet, kindProbe, message)
	} else {
		m.network.Multicast(messaging.Fleet, slices.Clone(run.targets), kindProbe, message)
	}
}

func (m *Membership) finishProbe(run *probeRun) {
	delete(m.probes, run.token)
	run.done(run.answers)
}

func (m *Membership) handleProbe(from hostid.Node, message *probe) error {
	reply := probeAnswer{Token: message.Token, Incarnation: m.self.Incarnation}
	if message.Freeze != nil {
		m.answerFreezeRequest(message.Freeze, &reply)
	} else if m.hasIdentity() {
		reply.Host.ID = m.identity.ID
	}
	reply.Promised = m.promise.Ballot
	for _, newest := range m.listFrozenEpochs() {
		reply.Frozen = append(reply.Frozen, newest.Domain)
	}
	m.network.Send(from, kindProbeAnswer, reply)
	return nil
}

func (m *Membership) handleProbeAnswer(from hostid.Node, message *probeAnswer) error {
	run := m.probes[message.Token]
	if run == nil {
		return nil
	}
	run.answers[from] = message
	index, isTarget := slices.BinarySearch(run.targets, from)
	if !isTarget {
		return nil
	}
	run.targets = slices.Delete(run.targets, index, index+1)
	if len(run.targets) == 0 || run.isSufficient != nil && run.isSufficient(run.answers.collectNodes()) {
		run.timer.Stop()
		m.finishProbe(run)
	}
	return nil
}

// listRecentVoters returns the nodes that a poll of each epoch needs.
func listRecentVoters(epochs ...*epoch.Epoch) []hostid.Node {
	var nodes []hostid.Node
	for _, newest := range epochs {
		nodes = slices.Concat(nodes, listNodes(newest.Voters), listNodes(newest.PreviousVoters))
	}
	return nodes
}

// hasReachedQuorum reports whether the hosts that answered can run a round after
// probed, or after an epoch that was decided during the probe.
func (m *Membership) hasReachedQuorum(probed *epoch.Epoch, answered paxos.NodeSet) bool {
	newest := m.replica.Epoch(probed.Domain)
	return !m.isFrozen(newest) && (probed.IsPollQuorum(answered) || newest.IsPollQuorum(answered))
}
