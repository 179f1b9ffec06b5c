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

// poller asks hosts whether they are running, and answers that question.
type poller struct {
	*process
	freezer  *freezer
	identity *identityKeeper

	probes map[uint64]*probeRun
}

func (a probeAnswers) collectNodes() paxos.NodeSet {
	nodes := make(paxos.NodeSet, len(a))
	for node := range a {
		nodes[node] = true
	}
	return nodes
}

func (a probeAnswers) listNodes() []hostid.Node { return slices.Sorted(maps.Keys(a)) }

func (p *poller) startProbe(run *probeRun) {
	run.token, run.answers = p.environment.Random.Uint64(), probeAnswers{}
	run.targets = slices.Compact(slices.Sorted(slices.Values(run.targets)))
	p.probes[run.token] = run
	p.sendProbe(run)
}

func (p *poller) sendProbe(run *probeRun) {
	if run.attemptCount == probeAttemptCount {
		p.finishProbe(run)
		return
	}
	run.attemptCount++
	run.timer = p.environment.AfterFunc(run.timeout/probeAttemptCount, func() { p.sendProbe(run) })
	if message := (probe{run.token, run.freeze}); run.targets == nil {
		p.network.Broadcast(messaging.Fleet, kindProbe, message)
	} else {
		p.network.Multicast(messaging.Fleet, slices.Clone(run.targets), kindProbe, message)
	}
}

func (p *poller) finishProbe(run *probeRun) {
	delete(p.probes, run.token)
	run.done(run.answers)
}

func (p *poller) handleProbe(from hostid.Node, message *probe) error {
	reply := probeAnswer{Token: message.Token, Incarnation: p.self.Incarnation}
	if message.Freeze != nil {
		p.freezer.answerFreezeRequest(message.Freeze, &reply)
	} else if p.identity.hasIdentity() {
		reply.Host.ID = p.identity.ID
	}
	reply.Promised = p.freezer.promise.Ballot
	for _, newest := range p.freezer.listFrozenEpochs() {
		reply.Frozen = append(reply.Frozen, newest.Domain)
	}
	p.network.Send(from, kindProbeAnswer, reply)
	return nil
}

func (p *poller) handleProbeAnswer(from hostid.Node, message *probeAnswer) error {
	run := p.probes[message.Token]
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
		p.finishProbe(run)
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
