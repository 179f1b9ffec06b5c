package recovery

import (
	"errors"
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
	// MaxPollAge is how long after a poll its inventory may arrive. A name stands for the
	// installation that answered, so that time must be too short for a reinstallation.
	MaxPollAge = time.Minute
	// maxPollCount limits the running polls, and the finished ones.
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
}

// fleetPoll holds the answers to one poll, and the state before it.
type fleetPoll struct {
	id       string
	closures *epoch.Closures
	// epochs precede the poll, so the answers of their quorums include their checkpoints.
	epochs     []*epoch.Epoch
	answers    map[hostid.Node]*recoveryAnswer
	answered   paxos.NodeSet
	finishedAt time.Duration
}

// PollFleet asks every host for its name, and calls done once with the argument for TakeStep.
func (r *Recovery) PollFleet(done func(api.RecoverPoll, error)) {
	if r.queries.CountRunning() == maxPollCount {
		done(api.RecoverPoll{}, ErrTooManyPolls)
		return
	}
	poll := &fleetPoll{closures: r.replica.Closures(), epochs: r.replica.Epochs(), answers: make(map[hostid.Node]*recoveryAnswer)}
	id := r.queries.Start(query.Query[recoveryAnswer]{
		Targets: r.listKnownNodes(), IsBroadcast: true, Timeout: pollTimeout, SpreadsAnswers: true,
		BuildRequest: func(id uint64, spread time.Duration) any { return recoveryPoll{id, spread} },
		HandleAnswer: func(from hostid.Node, answer *recoveryAnswer) (bool, error) {
			poll.answers[from] = answer
			return true, nil
		},
		Done: func(result query.Result) {
			poll.answered, poll.finishedAt = result.Answered, r.environment.Now()
			r.finishedPolls = append(slices.Delete(r.finishedPolls, 0, max(0, len(r.finishedPolls)+1-maxPollCount)), poll)
			// Commands that run in lockstep would close each other's candidates in every step.
			r.environment.AfterFunc(r.environment.DrawDelay(pollTimeout/4), func() { done(api.RecoverPoll{PollID: poll.id}, nil) })
		},
	})
	poll.id = strconv.FormatUint(id, 16)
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
	index := slices.IndexFunc(r.finishedPolls, func(poll *fleetPoll) bool { return poll.id == id })
	if index < 0 || r.environment.Now() > r.finishedPolls[index].finishedAt+MaxPollAge {
		return nil, ErrUnknownPoll
	}
	poll := r.finishedPolls[index]
	r.finishedPolls = slices.Delete(r.finishedPolls, index, index+1)
	return poll, nil
}

func (r *Recovery) handlePoll(from hostid.Node, message *recoveryPoll) error {
	spread := min(max(message.Spread, 0), query.MaxSpread)
	r.environment.AfterFunc(r.environment.DrawDelay(spread), func() {
		if r.member.StaleReason() == "" {
			r.network.Send(from, messaging.KindRecoveryAnswer, recoveryAnswer{message.ID, r.self.Name, r.self.Site, r.member.HasLeft(), r.member.ListFrozenDomains()})
		}
	})
	return nil
}
