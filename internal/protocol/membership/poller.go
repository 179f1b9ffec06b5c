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
	livenessTimeout = 1500 * time.Millisecond
	// livenessAttemptCount is how often a poll is sent within its timeout.
	livenessAttemptCount = 3
	// maxUnsyncedCount limits the connections that one attempt opens to declared hosts.
	maxUnsyncedCount = 512
)

// LivenessPoll finds out which hosts are reachable. Unlike the poll of a round, it decides nothing.
type LivenessPoll struct {
	// Targets lists the hosts to ask. Nil asks every host, until the timeout.
	Targets []hostid.Node
	// Declared lists the hosts that an operator calls destroyed. If they are silent,
	// they are also asked in a way that does not depend on their disks.
	Declared []hostid.ID
	Freeze   *FreezeRequest
	Timeout  time.Duration
	// IsSufficient, if set, ends the poll before all targets have answered.
	IsSufficient func(answered paxos.NodeSet) bool
	Done         func(answers LivenessAnswers)

	storage *storageWatch
	// unsynced holds the identities of the hosts that have sent an unsyncedAnswer.
	unsynced     map[hostid.Node]hostid.ID
	token        uint64
	answers      LivenessAnswers
	attemptCount int
	timer        env.Timer
}

// IsAlive reports whether the finished poll has shown that the identity id still runs.
func (p *LivenessPoll) IsAlive(id hostid.ID) bool {
	if answer := p.answers[id.Node]; answer != nil {
		return answer.Host.ID == id
	}
	if current, found := p.unsynced[id.Node]; found {
		return current == id
	}
	return p.storage.hasFailedStorage(id.Node)
}

// LivenessAnswers holds the answer of each host.
type LivenessAnswers map[hostid.Node]*LivenessAnswer

// poller asks hosts whether they are running, and answers that question.
type poller struct {
	*process
	freezer  *freezer
	identity *identityKeeper
	storage  *storageWatch

	polls map[uint64]*LivenessPoll
}

// CollectNodes returns the hosts that answered.
func (a LivenessAnswers) CollectNodes() paxos.NodeSet {
	nodes := make(paxos.NodeSet, len(a))
	for node := range a {
		nodes[node] = true
	}
	return nodes
}

// BuildPollResult returns what the answers to a FreezeRequest report.
func (a LivenessAnswers) BuildPollResult() *epoch.PollResult {
	result := &epoch.PollResult{Responders: make(map[hostid.ID]epoch.Responder)}
	for _, node := range a.ListNodes() {
		addToPollResult(result, a[node].Host, a[node].Writes)
	}
	return result
}

// ListNodes returns the hosts that answered, sorted.
func (a LivenessAnswers) ListNodes() []hostid.Node { return slices.Sorted(maps.Keys(a)) }

func (p *poller) startPoll(run *LivenessPoll) {
	run.token, run.answers = p.environment.Random.Uint64(), LivenessAnswers{}
	run.Targets = slices.Compact(slices.Sorted(slices.Values(run.Targets)))
	run.storage, run.unsynced = p.storage, make(map[hostid.Node]hostid.ID)
	p.polls[run.token] = run
	p.sendRequest(run)
}

func (p *poller) sendRequest(run *LivenessPoll) {
	if run.attemptCount == livenessAttemptCount {
		p.finishPoll(run)
		return
	}
	if run.attemptCount > 0 {
		p.askWithoutLog(run)
	}
	run.attemptCount++
	run.timer = p.environment.AfterFunc(run.Timeout/livenessAttemptCount, func() { p.sendRequest(run) })
	if message := (livenessRequest{run.token, run.Freeze}); run.Targets == nil {
		p.network.Broadcast(messaging.Fleet, messaging.KindLivenessRequest, message)
	} else {
		p.network.Multicast(messaging.Fleet, slices.Clone(run.Targets), messaging.KindLivenessRequest, message)
	}
}

// askWithoutLog asks the silent declared hosts over connections that wait for neither host's log.
func (p *poller) askWithoutLog(run *LivenessPoll) {
	silent := slices.DeleteFunc(slices.Clone(run.Declared), func(id hostid.ID) bool {
		_, hasAnswered := run.unsynced[id.Node]
		return hasAnswered || run.answers[id.Node] != nil || p.hasEnded(id)
	})
	// Successive attempts begin at opposite ends of a long list.
	if run.attemptCount%2 == 0 {
		slices.Reverse(silent)
	}
	for _, id := range silent[:min(len(silent), maxUnsyncedCount)] {
		p.network.SendUnsynced(id.Node, messaging.KindUnsyncedRequest, livenessRequest{Token: run.token})
	}
}

func (p *poller) handleUnsyncedRequest(from hostid.Node, message *livenessRequest) error {
	p.network.SendUnsynced(from, messaging.KindUnsyncedAnswer, unsyncedAnswer{message.Token, p.identity.ID})
	return nil
}

func (p *poller) handleUnsyncedAnswer(from hostid.Node, message *unsyncedAnswer) error {
	if run := p.polls[message.Token]; run != nil {
		run.unsynced[from] = message.ID
	}
	return nil
}

func (p *poller) finishPoll(run *LivenessPoll) {
	delete(p.polls, run.token)
	run.Done(run.answers)
}

func (p *poller) handleRequest(from hostid.Node, message *livenessRequest) error {
	reply := LivenessAnswer{Token: message.Token, Incarnation: p.self.Incarnation}
	if message.Freeze != nil {
		p.freezer.answerFreezeRequest(message.Freeze, &reply)
	} else if p.identity.hasIdentity() {
		reply.Host.ID = p.identity.ID
	}
	reply.Promised = p.freezer.promise.Ballot
	for _, newest := range p.freezer.listFrozenEpochs() {
		reply.Frozen = append(reply.Frozen, newest.Domain)
	}
	p.network.Send(from, messaging.KindLivenessAnswer, reply)
	return nil
}

func (p *poller) handleAnswer(from hostid.Node, message *LivenessAnswer) error {
	run := p.polls[message.Token]
	if run == nil {
		return nil
	}
	run.answers[from] = message
	index, isTarget := slices.BinarySearch(run.Targets, from)
	if !isTarget {
		return nil
	}
	run.Targets = slices.Delete(run.Targets, index, index+1)
	if len(run.Targets) == 0 || run.IsSufficient != nil && run.IsSufficient(run.answers.CollectNodes()) {
		run.timer.Stop()
		p.finishPoll(run)
	}
	return nil
}

// ListRecentVoters returns the nodes that a poll of each epoch needs.
func ListRecentVoters(epochs ...*epoch.Epoch) []hostid.Node {
	var nodes []hostid.Node
	for _, newest := range epochs {
		nodes = slices.Concat(nodes, listNodes(newest.Voters), listNodes(newest.PreviousVoters))
	}
	return nodes
}
