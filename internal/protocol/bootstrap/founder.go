// Package bootstrap founds a cluster: one Paxos instance, whose acceptors are all
// of the seeds, decides the genesis and the first epoch of each site.
package bootstrap

import (
	"time"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
)

// EntryInitVote holds a paxos.Acceptor as CBOR. Its value is part of the on-disk format.
const EntryInitVote = env.MembershipEntries + 5

// DefaultListenDuration exceeds the longest time between two dials of a member to a
// reinstalled host, 3.75 s after a handshake that its previous daemon did not finish.
const DefaultListenDuration = 5 * time.Second

// Config configures a Founder.
type Config struct {
	// Version limits the version of a cluster that this host founds. Zero means replica.MaxVersion.
	Version replica.Version
	// ListenDuration is how long Init waits for a member of an existing cluster to
	// contact a seed. Zero means DefaultListenDuration.
	ListenDuration time.Duration
	// CheckFounding returns the reason why this host must neither propose nor vote, or nil.
	CheckFounding func() error
	// FindOverlaps returns this host's other uses of the block.
	FindOverlaps func() overlap.Findings
	// HandleFounded is called after this host has decided and stored the first state.
	HandleFounded func()
}

// Founder is one host's proposer and acceptor for the first state.
type Founder struct {
	clock       *env.ActiveClock
	config      Config
	environment *env.Environment
	network     messaging.Network
	replica     *replica.Replica
	self        messaging.Peer
	token       Token

	vote          paxos.Acceptor
	highestBallot paxos.Ballot
	task          *env.Task
	run           *initRun
}

// New returns a component that is idle until Start.
func New(config Config, environment *env.Environment, network messaging.Network, state *replica.Replica) *Founder {
	f := &Founder{config: config, environment: environment, network: network, replica: state}
	// A member's contact is noticed without a sync, so only a pause stops the clock.
	f.clock = env.NewActiveClock(environment, func(done func(error)) { done(nil) })
	f.task = env.NewTask(environment.Loop, f.handleInitTimeout)
	messaging.Register(network, messaging.KindInitPoll, f.handleInitPoll)
	messaging.Register(network, messaging.KindInitAnswer, f.handleInitAnswer)
	messaging.Register(network, messaging.KindInitProposal, f.handleInitProposal)
	messaging.Register(network, messaging.KindInitAcceptance, f.handleInitAcceptance)
	return f
}

// Start begins to answer as self.
func (f *Founder) Start(self messaging.Peer) {
	f.self = self
	// A crash may have kept the genesis and lost the epochs.
	f.completeBootstrap()
	f.replica.Subscribe(func(change replica.Change) {
		if change.Genesis != nil {
			// The cluster's epochs arrive later in the same event.
			f.environment.Post(f.completeBootstrap)
		}
	})
}

// HasVoted reports whether a first state may name this host although it has no genesis.
func (f *Founder) HasVoted() bool { return f.vote.Promised != paxos.Ballot{} }

// Restore replays the payload of an EntryInitVote, before Start.
func (f *Founder) Restore(payload []byte) error {
	f.vote = paxos.Acceptor{}
	return codec.Decode(payload, &f.vote)
}

// EmitSnapshot emits the durable state.
func (f *Founder) EmitSnapshot(emit env.Emit) { emit(EntryInitVote, codec.Encode(f.vote)) }

func (f *Founder) countEvent(name string) { f.environment.Counters.Increment("bootstrap." + name) }
