package membership

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

// A poll crosses its site as an echo wave. Each host passes it to its neighbors, and returns its own
// answer and theirs to the host that polled it first. Each link carries about two messages, and the
// coordinator receives a few batches instead of one message for each member.

const (
	// echoTimeout is how long answers wait for a neighbor's batch.
	echoTimeout = 100 * time.Millisecond
	// waveRetention is how long a host relays the answers of a wave, and ignores further copies of its poll.
	waveRetention = time.Minute
	// maxBatchBytes is the size from which a batch is sent at once.
	maxBatchBytes = 256 << 10
	// maxRepeatCount limits the hosts, besides the voters, to which a poll is repeated at once.
	maxRepeatCount = 16
)

// waveID identifies one wave under an epoch.
type waveID struct {
	_      struct{} `cbor:",toarray"`
	Ballot paxos.Ballot
	Number uint8
}

// answerBatch carries the answers of members that do not vote toward the coordinator.
type answerBatch struct {
	Header  header          `cbor:"1,keyasint"`
	Wave    waveID          `cbor:"2,keyasint"`
	Answers []encodedAnswer `cbor:"3,keyasint,omitempty"`
	// IsComplete means that the sender awaits no neighbor.
	IsComplete bool `cbor:"4,keyasint,omitempty"`
}

// encodedAnswer is the answer of Node, which only the coordinator decodes.
type encodedAnswer struct {
	_    struct{} `cbor:",toarray"`
	Node hostid.Node
	Body codec.Raw
}

// wave is this host's part in one wave.
type wave struct {
	*process
	parent hostid.Node
	expiry time.Duration
	// awaited holds the neighbors that have sent neither the poll nor a complete batch, and this host until its sync.
	awaited paxos.NodeSet
	task    *env.Task
	// unsent has unsentBytes of answers. needsRing means that one of them relies on its sender's ring.
	unsent      answerBatch
	unsentBytes int
	needsRing   bool
}

// joinWave passes a poll on to the neighbors in the site of polled. It returns nil if the host has done so before.
func (r *responder) joinWave(from hostid.Node, message poll, polled *epoch.Epoch) *wave {
	id, now := waveID{Ballot: message.Ballot, Number: message.WaveNumber}, r.environment.Now()
	if known := r.waves[id]; known != nil {
		if from != r.self.Node {
			known.recordEcho(from)
		}
		return nil
	}
	maps.DeleteFunc(r.waves, func(_ waveID, old *wave) bool { return old.expiry <= now })
	w := &wave{process: r.process, parent: from, expiry: now + waveRetention, awaited: paxos.NodeSet{}}
	w.unsent, w.task = answerBatch{Header: message.Header, Wave: id}, r.newTask(w.sendBatch)
	r.waves[id], message.IsDirect = w, false
	for _, peer := range r.network.Neighbors() {
		if peer.Node != from && (peer.Site == polled.Site || len(polled.ListNodeMembers(peer.Node)) > 0) {
			w.awaited[peer.Node] = true
			r.network.Send(peer.Node, messaging.KindPoll, message)
		}
	}
	return w
}

func (w *wave) recordEcho(neighbor hostid.Node) {
	if w.awaited[neighbor] {
		delete(w.awaited, neighbor)
		w.scheduleBatch()
	}
}

func (w *wave) addAnswers(needsRing bool, answers ...encodedAnswer) {
	for _, added := range answers {
		if w.unsentBytes > 0 && w.unsentBytes+len(added.Body) > maxBatchBytes {
			w.sendBatch()
		}
		w.unsent.Answers = append(w.unsent.Answers, added)
		w.unsentBytes, w.needsRing = w.unsentBytes+len(added.Body), w.needsRing || needsRing
	}
}

func (w *wave) scheduleBatch() {
	if len(w.awaited) == 0 {
		w.unsent.IsComplete = true
		w.sendBatch()
	} else if w.unsentBytes > 0 {
		w.task.ScheduleWithin(echoTimeout)
	}
}

// sendBatch keeps delivery causal: the ring of this host includes that of each host whose batch needed it.
func (w *wave) sendBatch() {
	w.task.Cancel()
	kind := messaging.KindAnswerBatch
	if w.needsRing {
		kind = messaging.KindRingAnswerBatch
	}
	w.network.Send(w.parent, kind, w.unsent)
	w.unsent.Answers, w.unsentBytes, w.needsRing = nil, 0, false
}

// handleAnswerBatch counts the answers if this host coordinates their round, and otherwise relays them.
func (m *Membership) handleAnswerBatch(from hostid.Node, batch *answerBatch, needsRing bool) error {
	d := m.domains.findCurrentDomain(batch.Header)
	if d == nil {
		return nil
	}
	if r := d.coordinator.round; r != nil && r.proposer.Ballot() == batch.Wave.Ballot {
		return m.countAnswers(batch.Answers)
	}
	// A host that restarts may join a wave again as its own descendant. The expiry ends that cycle of parents.
	if w := d.responder.waves[batch.Wave]; w != nil && w.parent != m.self.Node && m.environment.Now() < w.expiry {
		w.addAnswers(needsRing, batch.Answers...)
		if batch.IsComplete {
			delete(w.awaited, from)
		}
		w.scheduleBatch()
	}
	return nil
}

func (m *Membership) countAnswers(encoded []encodedAnswer) error {
	answers := make([]answer, len(encoded))
	for index, relayed := range encoded {
		err := codec.Decode(relayed.Body, &answers[index])
		if err == nil {
			err = answers[index].checkFields(relayed.Node, m.replica.Plan().Size())
		}
		if err != nil {
			return fmt.Errorf("relayed answer of node %s: %w", relayed.Node, err)
		}
	}
	for index, relayed := range encoded {
		if err := m.handleAnswer(relayed.Node, &answers[index]); err != nil || !m.isRunning() {
			return err
		}
	}
	return nil
}

// selectRepeatTargets returns the silent voters, and a sample of the other silent hosts, the unsuspected ones
// first. isComplete is false if the sample omits a host.
func (r *round) selectRepeatTargets() (targets []hostid.Node, isComplete bool) {
	voters := slices.DeleteFunc(listPolledVoters(r.polled), func(node hostid.Node) bool { return r.answered[node] })
	var unsuspected, suspected []hostid.Node
	silent := slices.Sorted(maps.Keys(r.awaited))
	for _, index := range r.coordinator.environment.Random.Perm(len(silent)) {
		switch node := silent[index]; {
		case slices.Contains(voters, node):
		case r.suspected[node]:
			suspected = append(suspected, node)
		default:
			unsuspected = append(unsuspected, node)
		}
	}
	others := append(unsuspected, suspected...)
	return append(voters, others[:min(len(others), maxRepeatCount)]...), len(others) <= maxRepeatCount
}

// listPolledVoters returns, sorted, the hosts that answer a poll of polled directly, with their rings.
func listPolledVoters(polled *epoch.Epoch) []hostid.Node {
	nodes := epoch.ListRecentVoters(polled)
	for _, gap := range polled.Gaps {
		nodes = append(nodes, gap.SilentVoters.ListNodes()...)
	}
	slices.Sort(nodes)
	return slices.Compact(nodes)
}
