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
	// MaxPollAge is how long after a poll its inventory may arrive, and how long after it a new machine
	// may answer. A name stands for the installation that answered, so that time must be too short for a reinstallation.
	MaxPollAge = time.Minute
	// maxPollCount limits the running polls, the finished ones, and the baselines.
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
}

// fleetPoll holds the answers to one poll, and the state before it.
type fleetPoll struct {
	id       string
	closures *epoch.Closures
	// epochs precede the poll, so the answers of their quorums include their checkpoints.
	epochs   []*epoch.Epoch
	answers  map[hostid.Node]*recoveryAnswer
	answered paxos.NodeSet
	// peerEpochs and closed are the state at finishedAt, which precedes the inventory.
	peerEpochs []*epoch.Epoch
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
	id := r.startQuery(poll, query.Query[recoveryAnswer]{Targets: r.listKnownNodes(), IsBroadcast: true, Timeout: pollTimeout, Done: func(result query.Result) {
		poll.answered, poll.finishedAt = result.Answered, r.environment.Now()
		poll.peerEpochs, poll.closed = r.replica.ListPeerEpochs(), collectClosedState(r.replica, poll.answers)
		r.finishedPolls = appendWithinLimit(r.finishedPolls, poll)
		// Commands that run in lockstep would close each other's candidates in every step.
		r.environment.AfterFunc(r.environment.DrawDelay(pollTimeout/4), func() { done(api.RecoverPoll{PollID: poll.id}, nil) })
	}})
	poll.id = strconv.FormatUint(id, 16)
}

// startQuery completes question, so that it stores its answers in poll.
func (r *Recovery) startQuery(poll *fleetPoll, question query.Query[recoveryAnswer]) (id uint64) {
	question.SpreadsAnswers = true
	question.BuildRequest = func(id uint64, spread time.Duration) any { return recoveryPoll{id, spread} }
	question.HandleAnswer = func(from hostid.Node, answer *recoveryAnswer) (bool, error) {
		poll.answers[from] = answer
		return true, nil
	}
	return r.queries.Start(question)
}

// removeDepartedHosts asks again each host whose name inventory has too few times. One that is
// now silent may have departed between poll and inventory, so it counts as silent in poll too.
func (r *Recovery) removeDepartedHosts(poll *fleetPoll, inventory []string, done func()) {
	_, unlisted := pairInventory(inventory, poll.answers)
	if len(unlisted) == 0 {
		done()
		return
	}
	isUnlisted := make(map[string]bool, len(unlisted))
	for _, host := range unlisted {
		isUnlisted[normalizeLine(host.Name)] = true
	}
	targets := slices.DeleteFunc(slices.Sorted(maps.Keys(poll.answers)), func(node hostid.Node) bool { return !isUnlisted[normalizeLine(poll.answers[node].Name)] })
	r.startQuery(poll, query.Query[recoveryAnswer]{Targets: targets, Timeout: pollTimeout / 2, Done: func(result query.Result) {
		for _, node := range result.Unanswered {
			delete(poll.answers, node)
			delete(poll.answered, node)
		}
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
		if r.member.StaleReason() == "" {
			r.network.Send(from, messaging.KindRecoveryAnswer, recoveryAnswer{
				message.ID, r.self.Name, r.self.Site, r.member.HasLeft(), r.member.ListFrozenDomains(), r.member.ListDroppedExportRecipients(), r.needsInspection(),
			})
		}
	})
	return nil
}
