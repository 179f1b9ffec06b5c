package bootstrap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
)

const (
	// initTimeout is the time after which Init starts no further attempt.
	initTimeout = 20 * time.Second
	// initReplyTimeout is how long an attempt waits for the acceptors, or for a competing attempt.
	initReplyTimeout = 2 * time.Second
	// The list of founders closes when no host has answered for
	// founderTimeout, plus founderTimeoutPerHost for each host that has.
	founderTimeout        = 300 * time.Millisecond
	founderTimeoutPerHost = time.Millisecond
	// maxUnacceptedBytes limits the proposals in flight. The overlay drops the messages beyond 8 MiB that wait for dials.
	maxUnacceptedBytes = 6 << 20
)

// InitOptions are the parameters of Init.
type InitOptions struct {
	// NeedsImport restricts the new cluster to claims until the import is finished.
	NeedsImport bool
	// NeedsToken refuses the founding unless a founder has a Token.
	NeedsToken bool
	// Tolerated is the highest kind of overlap that a founder may report.
	Tolerated overlap.Kind
}

// InitResult is the outcome of Init.
type InitResult struct {
	Cluster replica.ClusterID
	// IsNew is false if the cluster existed, or another host's init founded it.
	IsNew bool
	// IsImporting means that the cluster accepts only claims.
	IsImporting bool
	// MemberCount is the number of members of all domains.
	MemberCount int
}

// initRun serves the concurrent calls of Init on this host.
type initRun struct {
	calls []initCall
	// deadline and listenEnd are times of Founder.clock.
	deadline, listenEnd time.Duration
	// acceptors maps this host and every seed to its endpoint. A quorum is all of them.
	acceptors    map[hostid.Node]string
	attemptCount int
	isDecided    bool
	// lacksToken means that the run needs a token, and that no founder has reported one.
	lacksToken bool

	// proposer is nil between attempts, and value until the attempt has proposed.
	proposer *paxos.Proposer
	value    []byte
	// unasked holds the acceptors that have not been sent value.
	unasked  []hostid.Node
	founders map[hostid.Node]messaging.Peer
}

type initCall struct {
	options InitOptions
	done    func(InitResult, error)
}

// Init founds a cluster and calls done once. It is safe to repeat.
func (f *Founder) Init(options InitOptions, done func(InitResult, error)) {
	if run := f.run; run != nil {
		run.calls = append(run.calls, initCall{options, done})
		return
	}
	run := &initRun{
		calls: []initCall{{options, done}}, deadline: f.clock.Now() + initTimeout,
		acceptors: map[hostid.Node]string{f.self.Node: f.self.Endpoint},
	}
	f.run = run
	if f.replica.Genesis() != nil {
		f.finishInit(nil)
		return
	}
	run.lacksToken = options.NeedsToken && !f.hasToken()
	f.network.ProbeSeeds(func(seeds []messaging.SeedResult) {
		if f.run == run {
			f.handleSeedResults(run, seeds)
		}
	})
}

func (f *Founder) handleSeedResults(run *initRun, seeds []messaging.SeedResult) {
	var failures []string
	for _, seed := range seeds {
		if seed.Err != nil {
			failures = append(failures, fmt.Sprintf("%s: %v", seed.Endpoint, seed.Err))
		} else {
			run.acceptors[seed.Peer.Node] = seed.Endpoint
		}
	}
	// A seed of a cluster never votes, so the attempts only wait for its genesis.
	hasCluster := slices.ContainsFunc(seeds, func(seed messaging.SeedResult) bool { return seed.Err == nil && seed.HasCluster })
	if len(failures) > 0 && !hasCluster {
		f.finishInit(fmt.Errorf("init needs an answer from every --join seed; start or correct these and retry: %s", strings.Join(failures, "; ")))
		return
	}
	duration := cmp.Or(f.config.ListenDuration, DefaultListenDuration)
	run.listenEnd = f.clock.Now() + duration
	f.clock.MonitorStalls(duration)
	f.task.Reschedule(duration)
}

func (f *Founder) startInitAttempt(run *initRun) {
	ballot := paxos.Max(f.highestBallot, f.vote.Promised).Next(f.environment.Random)
	f.highestBallot = ballot
	run.attemptCount++
	run.proposer, run.value, run.founders = paxos.NewProposer(ballot, run.includesEveryAcceptor), nil, map[hostid.Node]messaging.Peer{}
	f.network.Broadcast(messaging.Fleet, messaging.KindInitPoll, initPoll{ballot, f.replica.Block(), slices.Sorted(maps.Keys(run.acceptors))})
	f.awaitInitReplies(run)
}

func (r *initRun) includesEveryAcceptor(nodes paxos.NodeSet) bool {
	for node := range r.acceptors {
		if !nodes[node] {
			return false
		}
	}
	return true
}

func (f *Founder) awaitInitReplies(run *initRun) {
	f.task.Reschedule(f.environment.AddJitter(initReplyTimeout * time.Duration(run.attemptCount)))
}

// recordInitBallot reports whether ballot is the highest, and if so ends a lower attempt of this host.
func (f *Founder) recordInitBallot(ballot paxos.Ballot) bool {
	if ballot.Compare(f.highestBallot) > 0 {
		f.highestBallot = ballot
		if run := f.run; run != nil && run.attemptCount > 0 {
			f.countEvent("init_preempted")
			run.proposer = nil
			f.awaitInitReplies(run)
		}
	}
	return ballot == f.highestBallot
}

func (f *Founder) findInitRun(ballot paxos.Ballot) *initRun {
	if run := f.run; run != nil && run.proposer != nil && run.proposer.Ballot() == ballot && f.replica.Genesis() == nil {
		return run
	}
	return nil
}

func (f *Founder) handleInitAnswer(from hostid.Node, message *initAnswer) error {
	if err := message.checkFields(from); err != nil {
		return err
	}
	run := f.findInitRun(message.Ballot)
	switch {
	case run == nil || run.value != nil:
	case message.Refusal != "":
		// A host that is no seed may be the only one that knows of the existing cluster.
		f.finishInit(fmt.Errorf("the host at %s refuses to found a cluster: %.1024s", message.Peer.Endpoint, message.Refusal))
	case message.OtherBlock != "":
		if endpoint, isAcceptor := run.acceptors[from]; isAcceptor {
			f.finishInit(fmt.Errorf("seed %s is configured with [%s], but this host with [%s]; correct --cidr, --gateway and --exclude",
				endpoint, message.OtherBlock, f.replica.Block()))
		}
	case message.Vote != nil && !run.proposer.RecordPromise(from, *message.Vote):
		f.recordInitBallot(message.Vote.Promised)
	default:
		if err := message.Overlaps.CheckTolerated(message.Peer.Name, run.calls[0].options.Tolerated); err != nil {
			f.finishInit(err)
			break
		}
		run.founders[from] = message.Peer
		run.lacksToken = run.lacksToken && !message.HasToken
		if run.proposer.IsPrepared() {
			f.task.Reschedule(min(founderTimeout+founderTimeoutPerHost*time.Duration(len(run.founders)), initReplyTimeout))
		}
	}
	return nil
}

func (f *Founder) handleInitTimeout() {
	switch run, refusal, now := f.run, f.config.CheckFounding(), f.clock.Now(); {
	case refusal != nil:
		f.finishInit(refusal)
	case run.proposer != nil && run.value == nil && run.proposer.IsPrepared():
		f.proposeFirstState(run)
	case run.attemptCount == 0 && now < run.listenEnd:
		f.task.Reschedule(run.listenEnd - now)
	case now < run.deadline:
		f.startInitAttempt(run)
	default:
		f.finishInit(fmt.Errorf("not all of the seeds %s have voted within %s; check that they are reachable, and retry",
			strings.Join(slices.Sorted(maps.Values(run.acceptors)), ", "), initTimeout))
	}
}

func (f *Founder) proposeFirstState(run *initRun) {
	if run.lacksToken {
		f.finishInit(newMissingTokenError())
		return
	}
	run.value = run.proposer.SelectValue(func() []byte {
		var peers []messaging.Peer
		for _, node := range slices.Sorted(maps.Keys(run.founders)) {
			peers = append(peers, run.founders[node])
		}
		return codec.Encode(f.createFirstState(run.calls[0].options, peers))
	})
	run.unasked = slices.Sorted(maps.Keys(run.acceptors))
	f.sendProposals(run, max(1, maxUnacceptedBytes/len(run.value)))
}

// sendProposals asks up to count further acceptors, and restarts the timeout.
func (f *Founder) sendProposals(run *initRun, count int) {
	count = min(count, len(run.unasked))
	for _, node := range run.unasked[:count] {
		f.network.Send(node, messaging.KindInitProposal, proposal{Ballot: run.proposer.Ballot(), Value: run.value})
	}
	run.unasked = run.unasked[count:]
	f.awaitInitReplies(run)
}

func (f *Founder) handleInitAcceptance(from hostid.Node, message *acceptance) error {
	run := f.findInitRun(message.Ballot)
	switch {
	case run == nil || run.value == nil:
	case message.Promised != message.Ballot:
		f.recordInitBallot(message.Promised)
	case run.proposer.RecordAcceptance(from):
		f.countEvent("cluster_founded")
		run.isDecided = true
		err := f.storeFirstState(run.value)
		if err == nil {
			f.config.HandleFounded()
			f.DeleteUsedToken()
		}
		f.finishInit(err)
	case len(run.unasked) > 0:
		f.sendProposals(run, 1)
	}
	return nil
}

// finishInit answers the pending calls. If err is nil, the host has a genesis.
func (f *Founder) finishInit(err error) {
	run, genesis := f.run, f.replica.Genesis()
	if run == nil {
		return
	}
	f.run = nil
	f.task.Cancel()
	for _, call := range run.calls {
		switch {
		case err != nil:
			f.countEvent("init_refused")
			call.done(InitResult{}, err)
		case call.options.NeedsImport && !genesis.NeedsImport:
			call.done(InitResult{}, api.NewRefusal(api.OperationFailed, advice.CauseFoundedWithoutImport,
				"cluster %s was founded without an import, and its hosts may already allocate", genesis.Cluster))
		default:
			call.done(InitResult{Cluster: genesis.Cluster, IsNew: run.isDecided, IsImporting: f.replica.IsImporting(), MemberCount: f.replica.CountMembers()}, nil)
		}
	}
}
