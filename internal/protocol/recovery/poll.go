package recovery

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/protocol/query"
)

const (
	// MaxPollAge is how long after a poll its inventory may arrive.
	MaxPollAge = time.Minute
	// maxPollCount limits the running polls, the finished ones, and the commands whose progress is kept.
	maxPollCount = 16
	pollTimeout  = 2 * time.Second
)

var (
	// ErrTooManyPolls means that the host already runs maxPollCount polls.
	ErrTooManyPolls = errors.New("too many recoveries are running on this host")
	// ErrUnknownPoll means that a poll has been used already, has expired, or belongs to another process.
	ErrUnknownPoll = errors.New("the poll is unknown or has expired")
)

// recoveryPoll is causal, so its receiver has the sender's closures.
type recoveryPoll struct {
	ID     uint64        `cbor:"1,keyasint"`
	Spread time.Duration `cbor:"2,keyasint,omitempty"`
}

// recoveryAnswer is causal, so a voter's answer brings its domain's checkpoint.
type recoveryAnswer struct {
	PollID  uint64 `cbor:"1,keyasint"`
	Name    string `cbor:"2,keyasint"`
	Site    string `cbor:"3,keyasint"`
	HasLeft bool   `cbor:"4,keyasint,omitempty"`
	// Frozen lists the domains that an unfinished recovery of cluster version 1 or 2 has frozen on this host.
	Frozen []hostid.Domain `cbor:"5,keyasint,omitempty"`
	// Recipients may own ranges of this host that its ring does not give them.
	Recipients []hostid.ID `cbor:"6,keyasint,omitempty"`
	// NeedsInspection means that the host may have lost its data directory while its containers kept running.
	NeedsInspection bool `cbor:"7,keyasint,omitempty"`
	// Token, unless 0, means that the host is unconfirmed. It is random, so an inventoryProof for an earlier process does not count.
	Token uint64 `cbor:"8,keyasint,omitempty"`
}

// fleetPoll holds the answers to one poll, and the state before it.
type fleetPoll struct {
	id       string
	closures *epoch.Closures
	// epochs precede the poll, so the answers of their quorums include their checkpoints.
	epochs   []*epoch.Epoch
	answers  map[hostid.Node]*recoveryAnswer
	answered paxos.NodeSet
	// unconfirmed holds the answers with a Token, whose hosts answers and answered lack.
	unconfirmed map[hostid.Node]*recoveryAnswer
	// roundTrip is the longest time that an answer has taken.
	roundTrip time.Duration
	// known and closed are the state at finishedAt, which precedes the inventory. known holds the nodes with an answer or a row.
	known      paxos.NodeSet
	closed     closedState
	finishedAt time.Duration
}

// PollFleet asks every host for its name, and calls done once with the argument for TakeStep.
func (r *Recovery) PollFleet(done func(api.RecoverPoll, error)) {
	if r.queries.CountRunning() >= maxPollCount {
		done(api.RecoverPoll{}, ErrTooManyPolls)
		return
	}
	poll := &fleetPoll{closures: r.replica.Closures(), epochs: r.replica.Epochs(), answers: make(map[hostid.Node]*recoveryAnswer)}
	id := r.startQuery(poll, query.Query[recoveryAnswer]{Targets: r.listKnownNodes(), IsBroadcast: true, Timeout: pollTimeout, AwaitsPresent: true, Done: func(result query.Result) {
		// Commands that run in lockstep would close each other's candidates in every step.
		r.environment.AfterFunc(r.environment.DrawDelay(pollTimeout/4), func() {
			r.storeFinishedPoll(poll, result.Answered)
			done(api.RecoverPoll{PollID: poll.id}, nil)
		})
	}})
	poll.id = strconv.FormatUint(id, 16)
}

func (r *Recovery) storeFinishedPoll(poll *fleetPoll, answered paxos.NodeSet) {
	poll.answered, poll.finishedAt = answered, r.environment.Now()
	poll.known, poll.closed = maps.Clone(answered), collectClosedState(r.replica, poll.answers)
	for _, node := range slices.AppendSeq(r.listKnownNodes(), maps.Keys(poll.unconfirmed)) {
		poll.known[node] = true
	}
	r.finishedPolls = appendWithinLimit(r.finishedPolls, poll)
}

// startQuery completes question, so that it stores its answers in poll.
func (r *Recovery) startQuery(poll *fleetPoll, question query.Query[recoveryAnswer]) (id uint64) {
	question.SpreadsAnswers = true
	poll.unconfirmed = make(map[hostid.Node]*recoveryAnswer)
	startedAt := r.environment.Now()
	question.BuildRequest = func(id uint64, spread time.Duration) any { return recoveryPoll{id, spread} }
	question.HandleAnswer = func(from hostid.Node, answer *recoveryAnswer) (bool, error) {
		if answer.Token != 0 {
			if poll.unconfirmed[from] == nil {
				poll.roundTrip = max(poll.roundTrip, r.environment.Now()-startedAt)
			}
			poll.unconfirmed[from] = answer
			return false, nil
		}
		delete(poll.unconfirmed, from)
		poll.answers[from], poll.roundTrip = answer, max(poll.roundTrip, r.environment.Now()-startedAt)
		return true, nil
	}
	return r.queries.Start(question)
}

// repeatPoll follows the inventory, and replaces the answers of poll with new ones from the nodes that were
// known before it. Each host of poll.answers that has not left therefore existed when the inventory was read.
func (r *Recovery) repeatPoll(poll *fleetPoll, done func()) {
	targets := slices.Sorted(maps.Keys(poll.collectAllAnswers()))
	poll.answers = make(map[hostid.Node]*recoveryAnswer, len(targets))
	// A presence check would wait for the links of each host that has died since, while further hosts come and go.
	timeout := max(pollTimeout, min(2*poll.roundTrip, messaging.MaxPresenceWait))
	r.startQuery(poll, query.Query[recoveryAnswer]{Targets: targets, IsBroadcast: true, Timeout: timeout, Done: func(result query.Result) {
		isUnknown := func(node hostid.Node, _ *recoveryAnswer) bool { return !poll.known[node] }
		maps.DeleteFunc(poll.answers, isUnknown)
		maps.DeleteFunc(poll.unconfirmed, isUnknown)
		poll.answered = result.Answered
		done()
	}})
}

// listKnownNodes returns the local host, the voters, and the members that may be running.
func (r *Recovery) listKnownNodes() []hostid.Node {
	nodes := []hostid.Node{r.self.Node}
	for _, newest := range r.replica.ListPeerEpochs() {
		for _, voter := range slices.Concat(newest.Voters, newest.PreviousVoters) {
			nodes = append(nodes, voter.Node)
		}
		for _, member := range newest.Members {
			if member.State != epoch.Fenced {
				nodes = append(nodes, member.ID.Node)
			}
		}
	}
	return nodes
}

// takePoll removes and returns a finished poll.
func (r *Recovery) takePoll(id string) (*fleetPoll, error) {
	poll := removeElement(&r.finishedPolls, func(poll *fleetPoll) bool { return poll.id == id })
	if poll == nil || r.environment.Now() > poll.finishedAt+MaxPollAge {
		return nil, ErrUnknownPoll
	}
	return poll, nil
}

// appendWithinLimit drops the oldest elements beyond maxPollCount.
func appendWithinLimit[T any](elements []*T, added *T) []*T {
	return append(slices.Delete(elements, 0, max(0, len(elements)+1-maxPollCount)), added)
}

// removeElement removes and returns the first element that matches, or returns nil.
func removeElement[T any](elements *[]*T, matches func(*T) bool) *T {
	index := slices.IndexFunc(*elements, matches)
	if index < 0 {
		return nil
	}
	element := (*elements)[index]
	*elements = slices.Delete(*elements, index, index+1)
	return element
}

func (r *Recovery) handlePoll(from hostid.Node, message *recoveryPoll) error {
	spread := min(max(message.Spread, 0), query.MaxSpread)
	r.environment.AfterFunc(r.environment.DrawDelay(spread), func() {
		switch {
		case r.member.StaleReason() != "":
		case !r.verifier.IsConfirmed():
			r.sendUnconfirmedAnswer(from, message.ID)
		default:
			r.network.Send(from, messaging.KindRecoveryAnswer, recoveryAnswer{
				message.ID, r.self.Name, r.self.Site, r.member.HasLeft(), r.member.ListFrozenDomains(), r.member.ListDroppedExportRecipients(), r.needsInspection(), 0,
			})
		}
	})
	return nil
}
