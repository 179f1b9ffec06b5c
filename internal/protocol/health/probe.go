package health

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
	// HostTimeout is how long an absent host may be silent before it counts as unreachable.
	HostTimeout = 1500 * time.Millisecond
	// QuorumTimeout is the same for a domain's voters.
	QuorumTimeout = 2 * HostTimeout
	// maxUnsyncedCount limits the connections that one attempt opens to declared hosts.
	maxUnsyncedCount = 512
	// sampleCount is the number of targets of each attempt of a sampled probe.
	sampleCount = 2
	// MaxUnicastCount is the most targets that an automatic probe dials. It floods its own site for more.
	MaxUnicastCount = 4 * epoch.MaxVoterCount
)

// Probe asks hosts whether they are running. Unlike the poll of a round, it decides nothing.
type Probe struct {
	Targets []hostid.Node
	// Declared lists the hosts that are said to be destroyed. If they are silent,
	// they are also asked in a way that does not depend on their disks.
	Declared []hostid.ID
	// IsCommand means that an operator waits for the probe. It is then flooded, which reaches
	// its targets over any path, each answer brings its sender's ring, and it waits for every target that is not absent.
	IsCommand bool
	// IsSampled means that many hosts may probe at once, and that any answer suffices. Each attempt
	// then goes only to the next few targets, and uses a relay only for those that it has failed to dial.
	IsSampled bool
	Timeout   time.Duration
	// IsSufficient, if set, ends the probe before all targets have answered.
	IsSufficient func(answered paxos.NodeSet) bool
	Done         func(answered paxos.NodeSet)

	monitor *Monitor
	token   uint64
	// identities holds the identity with which each host has answered.
	identities    map[hostid.Node]hostid.ID
	unsyncedCount int
	// present holds the silent targets of a finished command's probe that are not absent.
	present paxos.NodeSet
}

// livenessRequest is the body of all three kinds of request. Key 2 is that of an earlier release.
type livenessRequest struct {
	Token uint64 `cbor:"1,keyasint"`
}

// livenessAnswer has a zero ID if the host has no identity. Keys 3 to 6 are those of an earlier release.
type livenessAnswer struct {
	Token uint64 `cbor:"1,keyasint"`
	Host  struct {
		ID hostid.ID `cbor:"1,keyasint,omitzero"`
	} `cbor:"2,keyasint"`
	// isUnsynced marks a converted unsyncedAnswer.
	isUnsynced bool
}

// unsyncedAnswer says only that the host runs, so it does not wait for the log.
type unsyncedAnswer struct {
	Token uint64    `cbor:"1,keyasint"`
	ID    hostid.ID `cbor:"2,keyasint,omitzero"`
}

// IsAlive reports whether the probe has shown that the identity id still runs.
func (p *Probe) IsAlive(id hostid.ID) bool {
	if current, hasAnswered := p.identities[id.Node]; hasAnswered {
		return current == id
	}
	return p.present[id.Node] || p.monitor.HasFailedStorage(id.Node)
}

// FindAnswer returns the identity with which node has answered.
func (p *Probe) FindAnswer(node hostid.Node) (id hostid.ID, hasAnswered bool) {
	id, hasAnswered = p.identities[node]
	return id, hasAnswered
}

// CountProbes returns the number of running probes.
func (m *Monitor) CountProbes() int { return m.queries.CountRunning() }

// StartProbe asks the targets of probe until they answer or its timeout has passed.
func (m *Monitor) StartProbe(probe *Probe) {
	probe.monitor, probe.identities = m, map[hostid.Node]hostid.ID{}
	isRepeat := false
	question := query.Query[livenessAnswer]{
		Targets: probe.Targets, Timeout: probe.Timeout, IsSufficient: probe.IsSufficient, HandleAnswer: probe.recordAnswer,
		BuildRequest: func(token uint64, _ time.Duration) any {
			if isRepeat {
				probe.askDeclaredHosts(livenessRequest{token})
			}
			isRepeat = true
			return livenessRequest{token}
		},
		AwaitsPresent: probe.IsCommand,
		Done: func(result query.Result) {
			probe.present = result.Present
			probe.Done(result.Answered)
		},
	}
	for _, id := range probe.Declared {
		question.Declared = append(question.Declared, id.Node)
	}
	if probe.IsSampled {
		question.Send = m.createSampledSender()
	} else if !probe.IsCommand {
		question.Send = m.sendAutomaticProbe
	}
	probe.token = m.queries.Start(question)
}

// OpenProbe asks the hosts of declared once, in a way that does not depend on their disks.
// Only the result's Repeat asks them again, and only its Close ends it.
func (m *Monitor) OpenProbe(declared []hostid.ID) *Probe {
	probe := &Probe{Declared: declared, monitor: m, identities: map[hostid.Node]hostid.ID{}}
	for _, id := range declared {
		probe.Targets = append(probe.Targets, id.Node)
	}
	probe.token = m.queries.Start(query.Query[livenessAnswer]{
		Targets: probe.Targets, HandleAnswer: probe.recordAnswer,
		BuildRequest: func(token uint64, _ time.Duration) any { return livenessRequest{token} },
		Send:         func(_ []hostid.Node, _ bool, request any) { probe.askDeclaredHosts(request) },
	})
	return probe
}

// Repeat asks the silent hosts again.
func (p *Probe) Repeat() { p.monitor.queries.Repeat(p.token) }

// Close makes the probe ignore further answers.
func (p *Probe) Close() { p.monitor.queries.Cancel(p.token) }

// recordAnswer accepts only an ordinary answer, which tells whether the identity has ended.
func (p *Probe) recordAnswer(from hostid.Node, answer *livenessAnswer) (isAccepted bool, err error) {
	if _, hasAnswered := p.identities[from]; !hasAnswered || !answer.isUnsynced {
		p.identities[from] = answer.Host.ID
	}
	return !answer.isUnsynced, nil
}

func (m *Monitor) sendAutomaticProbe(pending []hostid.Node, isRepeat bool, request any) {
	if len(pending) > MaxUnicastCount {
		m.network.Multicast(messaging.Site, pending, messaging.KindSplitPoll, request)
	} else {
		m.SendAttempt(pending, isRepeat, messaging.KindSplitPoll, request)
	}
}

func (m *Monitor) createSampledSender() func(pending []hostid.Node, isRepeat bool, request any) {
	next := m.environment.Random.IntN(epoch.MaxVoterCount)
	return func(pending []hostid.Node, _ bool, request any) {
		for range min(sampleCount, len(pending)) {
			target := pending[next%len(pending)]
			m.SendAttempt([]hostid.Node{target}, m.IsSuspected(target), messaging.KindSplitPoll, request)
			next++
		}
	}
}

// askDeclaredHosts asks the silent ones of Declared over connections that wait for neither host's log.
func (p *Probe) askDeclaredHosts(request any) {
	silent := slices.DeleteFunc(slices.Clone(p.Declared), func(id hostid.ID) bool {
		_, hasAnswered := p.identities[id.Node]
		return hasAnswered
	})
	// Successive attempts begin at opposite ends of a long list.
	p.unsyncedCount++
	if p.unsyncedCount%2 == 0 {
		slices.Reverse(silent)
	}
	for _, id := range silent[:min(len(silent), maxUnsyncedCount)] {
		p.monitor.network.SendUnsynced(id.Node, messaging.KindUnsyncedRequest, request)
	}
}

func (m *Monitor) registerProbeHandlers() {
	// The two pairs differ only in what must precede them: the sender's ring, or its epochs.
	for _, kinds := range [][2]messaging.Kind{
		{messaging.KindLivenessRequest, messaging.KindLivenessAnswer}, {messaging.KindSplitPoll, messaging.KindSplitAnswer},
	} {
		messaging.Register(m.network, kinds[0], func(from hostid.Node, request *livenessRequest) error {
			m.answerProbe(from, kinds[1], request)
			return nil
		})
		messaging.Register(m.network, kinds[1], func(from hostid.Node, answer *livenessAnswer) error {
			return m.queries.HandleAnswer(answer.Token, from, answer)
		})
	}
	// This answer promises nothing, so a host that may not vote sends it too.
	messaging.Register(m.network, messaging.KindUnsyncedRequest, func(from hostid.Node, request *livenessRequest) error {
		id, _ := m.host.GetLatestID()
		m.network.SendUnsynced(from, messaging.KindUnsyncedAnswer, unsyncedAnswer{request.Token, id})
		return nil
	})
	messaging.Register(m.network, messaging.KindUnsyncedAnswer, m.handleUnsyncedAnswer)
}

func (m *Monitor) answerProbe(from hostid.Node, kind messaging.Kind, request *livenessRequest) {
	if !m.host.IsRunning() {
		return
	}
	answer := livenessAnswer{Token: request.Token}
	if id, isCurrent := m.host.GetLatestID(); isCurrent {
		answer.Host.ID = id
	}
	m.network.Send(from, kind, answer)
}

func (m *Monitor) handleUnsyncedAnswer(from hostid.Node, unsynced *unsyncedAnswer) error {
	answer := &livenessAnswer{isUnsynced: true}
	answer.Host.ID = unsynced.ID
	return m.queries.HandleAnswer(unsynced.Token, from, answer)
}
