package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/query"
)

const (
	livenessTimeout = 1500 * time.Millisecond
	// quorumTimeout is how long a domain's voters may be silent before they count as unreachable.
	quorumTimeout = 2 * livenessTimeout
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
	Timeout  time.Duration
	// IsSufficient, if set, ends the poll before all targets have answered.
	IsSufficient func(answered paxos.NodeSet) bool
	Done         func(answers LivenessAnswers)

	// isAutomatic means that no operator has caused the poll, so it is not flooded.
	isAutomatic bool
	storage     *storageWatch
	// unsynced holds the identities of the hosts that have sent an unsyncedAnswer.
	unsynced   map[hostid.Node]hostid.ID
	retryCount int
	token      uint64
	answers    LivenessAnswers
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
	identity *identityKeeper
	storage  *storageWatch
	domains  *domainTable

	queries *query.Client[LivenessAnswer]
	polls   map[uint64]*LivenessPoll
}

// CollectNodes returns the hosts that answered.
func (a LivenessAnswers) CollectNodes() paxos.NodeSet {
	nodes := make(paxos.NodeSet, len(a))
	for node := range a {
		nodes[node] = true
	}
	return nodes
}

func (p *poller) startPoll(run *LivenessPoll) {
	run.answers, run.storage, run.unsynced = LivenessAnswers{}, p.storage, make(map[hostid.Node]hostid.ID)
	var send func([]hostid.Node, bool, any)
	if run.isAutomatic {
		send = p.selectSender(run.Targets, messaging.KindLivenessRequest)
	}
	run.token = p.queries.Start(query.Query[LivenessAnswer]{
		Targets: run.Targets, IsBroadcast: run.Targets == nil, Timeout: run.Timeout, IsSufficient: run.IsSufficient, Send: send,
		BuildRequest: func(token uint64, _ time.Duration) any {
			if isRetry := p.polls[token] != nil; isRetry {
				p.askWithoutLog(run)
			}
			return livenessRequest{token}
		},
		HandleAnswer: func(from hostid.Node, answer *LivenessAnswer) (bool, error) {
			run.answers[from] = answer
			return true, nil
		},
		Done: func(query.Result) {
			delete(p.polls, run.token)
			run.Done(run.answers)
		},
	})
	p.polls[run.token] = run
}

// askWithoutLog asks the silent declared hosts over connections that wait for neither host's log.
func (p *poller) askWithoutLog(run *LivenessPoll) {
	silent := slices.DeleteFunc(slices.Clone(run.Declared), func(id hostid.ID) bool {
		_, hasAnswered := run.unsynced[id.Node]
		return hasAnswered || run.answers[id.Node] != nil || p.hasEnded(id)
	})
	// Successive attempts begin at opposite ends of a long list.
	if run.retryCount++; run.retryCount%2 == 0 {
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
	p.domains.recordUnsyncedAnswer(from, message)
	return nil
}

func (p *poller) handleRequest(from hostid.Node, message *livenessRequest) error {
	reply := LivenessAnswer{Token: message.Token}
	if p.identity.hasIdentity() {
		reply.Host.ID = p.identity.ID
	}
	p.network.Send(from, messaging.KindLivenessAnswer, reply)
	return nil
}

func (p *poller) handleAnswer(from hostid.Node, message *LivenessAnswer) error {
	return p.queries.HandleAnswer(message.Token, from, message)
}

// ListRecentVoters returns the nodes that a poll of each epoch needs.
func ListRecentVoters(epochs ...*epoch.Epoch) []hostid.Node {
	var nodes []hostid.Node
	for _, newest := range epochs {
		nodes = slices.Concat(nodes, listNodes(newest.Voters), listNodes(newest.PreviousVoters))
	}
	return nodes
}
