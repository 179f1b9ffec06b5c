// Package node assembles the protocol components of one host. It does no I/O:
// the daemon and the simulator both drive it through package env.
//
// A driver calls New, then Restore for each log entry, then Start. After that it
// passes link events to Overlay, and serves requests through package request.
package node

import (
	"cmp"
	"errors"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/changecount"
	"ringlet/internal/protocol/claims"
	"ringlet/internal/protocol/duplicates"
	"ringlet/internal/protocol/endpoints"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/joiners"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/protocol/overlay"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/protocol/recovery"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/refill/transfer"
	"ringlet/internal/protocol/verification"
)

// DefaultReuseDelay is how long a released address stays unused by default,
// while other addresses are free.
const DefaultReuseDelay = 30 * time.Second

// Config is the configuration of one host.
type Config struct {
	Name, Site string
	// KeepsStoredSite limits Site to a host without a cluster, which does not start if Site is empty.
	KeepsStoredSite bool
	// Endpoint is the HOST:PORT that peers dial.
	Endpoint   string
	MachineID  string
	Seeds      []string
	Block      block.Block
	ReuseDelay time.Duration
	// Scanner reads the host's network namespaces. It may be nil.
	Scanner gate.Scanner
	// Interfaces disconnects the loser of a duplicate address. It may be nil.
	Interfaces duplicates.Interfaces
	// ReadNetwork may be nil.
	ReadNetwork overlap.Reader
	Boot        allocator.Boot
	// ClusterID, if not zero, is the only cluster that the host joins. It then never founds one.
	ClusterID replica.ClusterID
	// InitListenDuration replaces bootstrap.DefaultListenDuration if it is not zero.
	InitListenDuration time.Duration
	// FoundingVersion limits the version of a cluster that this host founds. Zero means replica.MaxVersion.
	FoundingVersion replica.Version
	// ScaledHostCount makes a smaller cluster defragment as slowly as one of this many
	// hosts, so that it can stand for that one in a simulation. The daemon leaves it 0.
	ScaledHostCount int
	// MaxVoterCount, if not zero, lets a small simulated site have members that do not vote.
	MaxVoterCount int
	// LargeSiteMemberCount, if not zero, lets a small simulated site admit hosts before they have the whole replica.
	LargeSiteMemberCount int
	// HandleStale is called once, on the loop, when a peer proves that the
	// restored state is an old copy. The allocator is already closed. The driver
	// must stop this node, archive its state and start an empty one.
	HandleStale func(reason string)
	// HandleSiteConflict, if not nil, is called once, on the loop, when the first state names the host
	// in the site of an earlier start. The driver must start the node again from its saved state.
	HandleSiteConflict func()
	// SaveProgress, if not nil, receives on the loop each progress after verification.Pending.
	SaveProgress func(verification.Progress)
	SyncLog      changecount.SyncLog
	// SyncOutput, if not nil, replaces SyncLog for the sync that a frame waits for.
	SyncOutput changecount.SyncLog
	// IsMachineBusy, if not nil, reports whether other processes need the processors.
	IsMachineBusy func() bool
	// UrgentLoop, if not nil, runs the timers that local requests wait for: those of the gate, refill and claims.
	UrgentLoop env.Loop
	// WrapNetwork, if not nil, decorates the network that membership and refill use.
	WrapNetwork func(messaging.Network) messaging.Network
}

// Node is one host. Only Allocator may be used outside the event loop.
type Node struct {
	Allocator *allocator.Allocator
	Gate      *gate.Gate
	Replica   *replica.Replica
	Overlay   *overlay.Overlay
	// Network is Overlay behind Config.WrapNetwork. It also carries the messages of an unconfirmed host.
	Network    messaging.Network
	Verifier   *verification.Verifier
	Founder    *bootstrap.Founder
	Membership *membership.Membership
	Reclaimer  *reclaim.Reclaimer
	Recovery   *recovery.Recovery
	Ownership  *ownership.Ownership
	Planner    *planning.Planner
	Refill     *refill.Refill
	Claims     *claims.Claims
	Endpoints  *endpoints.Directory

	ChangeCounts *changecount.Table
	Joiners      *joiners.List

	config      Config
	environment *env.Environment
	heldNetwork *verification.HeldNetwork
	deferral    *verification.Deferral
	stored      storedNode
	incarnation uint64
	published   publishedState
	lifecycle

	wholeReplicaObservers []func()
}

// New returns a node with empty state that is idle until Start.
func New(config Config, environment *env.Environment, transport env.Transport) *Node {
	n := &Node{config: config, environment: environment, incarnation: environment.Random.Uint64() | 1}
	urgent := *environment
	urgent.Loop = cmp.Or(config.UrgentLoop, environment.Loop)
	n.Allocator = allocator.New(config.Block, config.ReuseDelay, environment.Loop, environment.Log.Appender())
	n.Gate = gate.New(&urgent, n.Allocator, config.Scanner, gate.Host{Claim: n.claimConfigured, IsImporting: func() bool { return n.Replica.IsImporting() }})
	n.Replica = replica.New(config.Block, environment.Log)
	n.Replica.SetIncarnation(max(ring.FirstIncarnation+1, uint32(n.incarnation>>32)))
	n.Overlay = overlay.New(environment, transport, n.Replica, config.Seeds)
	if n.Network = n.Overlay; config.WrapNetwork != nil {
		n.Network = config.WrapNetwork(n.Network)
	}
	// Only the founder, which decides nothing about a saved state, bypasses the held network.
	n.heldNetwork = verification.NewHeldNetwork(environment, n.Network)
	n.Verifier = verification.New(environment, env.NewActiveClock(environment, n.awaitOutput), n.Overlay, n.Replica, n.handlePhaseChange)
	network := n.heldNetwork
	n.Membership = membership.New(environment, network, n.Replica, n.syncOutput)
	n.Reclaimer = reclaim.New(environment, n.Replica, n.Membership)
	n.ChangeCounts = changecount.New(environment, n.Network, n.Replica, n.Allocator, changecount.Host{
		ListKeepers: n.Overlay.ListKeepers, HasMissedPoll: n.Membership.GetHealth().HasMissedPoll, SyncLog: config.SyncLog,
		MarkStale: n.Membership.MarkStale, HandleChange: n.Membership.ScheduleCountRound, GetRecordedCount: n.Membership.GetRecordedCount,
	})
	n.Verifier.ConnectNetwork(n.Network, n.ChangeCounts)
	n.Membership.SetChangeCounts(n.ChangeCounts)
	n.deferral = verification.NewDeferral(environment, n.Replica, n.Allocator, verification.DeferralHost{
		LacksQuorum:  func() bool { return n.Reclaimer.ListMissingQuorums()[n.config.Site] != "" },
		RequestRound: n.Membership.RequestDomainRound, FetchVoterReplicas: n.Verifier.FetchVoterReplicas,
	})
	n.Recovery = recovery.New(environment, network, n.Network, n.Replica, n.Membership, n.Verifier, n.Gate.MayHaveUnprotectedAddress)
	n.Founder = bootstrap.New(bootstrap.Config{
		Version: config.FoundingVersion, ListenDuration: config.InitListenDuration,
		CheckFounding: n.Overlay.CheckFounding, FindOverlaps: n.findFoundingOverlaps, HandleFounded: n.handleFounded,
	}, environment, n.Network, n.Replica)
	n.Planner = planning.New(environment, network, n.Replica, n.Membership.SchedulePlanRound)
	n.joinCheck.expiry = env.NewTask(environment, n.retryJoin)
	n.Membership.SetJoinCondition(n.mayJoin)
	n.Membership.LimitVoters(config.MaxVoterCount)
	n.Membership.SetPlanSource(n.Planner.GetProposal)
	n.Ownership = ownership.New(environment, n.Replica, n.Membership, n.Allocator)
	n.Ownership.SetTransferHandler(n.ChangeCounts.PublishTransfer)
	host := &transfer.Host{Environment: &urgent, Network: network, State: n.Replica, Member: n.Membership, Owner: n.Ownership, Allocator: n.Allocator}
	host.AwaitSync = func(done func(error)) {
		sequence, found := environment.Log.FindOldestUnsynced()
		if !found {
			sequence = environment.Log.Appender().Append(entryNode, codec.Encode(n.stored))
		}
		config.SyncLog(sequence, done)
	}
	host.FindJoiningDomain, host.IsStalled = n.Membership.FindJoiningDomain, n.Membership.IsStalled
	host.StartBarrierSync = func() { n.awaitOutput(func(error) {}) } // The store reports its failure itself.
	sender := transfer.NewSender(host)
	n.sender = sender
	n.Refill = refill.New(host, sender, config.ScaledHostCount)
	n.Overlay.SetLoadChecks(overlay.LoadChecks{HasWaitingRequests: n.Refill.HasWaitingRequests, IsMachineBusy: config.IsMachineBusy})
	n.Claims = claims.New(host, sender, n.Refill.Timeouts, duplicates.NewResolver(host, n.Gate, config.Interfaces))
	n.Endpoints = endpoints.New(environment, network, n.Replica, n.Membership.GetNewestOwnerID, config.Endpoint)
	n.Joiners = joiners.New(environment, n.Network, n.Replica, config.SyncLog, n.Membership.GetHealth().StartProbe)
	return n
}

// Start begins to take part in the cluster. progress is the last one that
// Config.SaveProgress received during this boot, or else verification.BeginBoot's.
func (n *Node) Start(progress verification.Progress) error {
	if n.config.KeepsStoredSite && n.Replica.Genesis() != nil {
		n.config.Site = n.stored.Site
	} else if n.config.KeepsStoredSite && n.config.Site == "" {
		return errors.New("this host must join as a new one, and its site is not known yet; it starts once the Kubernetes agent has read the node's label")
	}
	// A host belongs to its domain for life, but may change site until it joins.
	if n.Replica.Genesis() != nil && n.stored.Site != n.config.Site {
		return advice.CauseSiteChanged.Errorf("the data directory belongs to site %q, but --site is %q", n.stored.Site, n.config.Site)
	}
	if genesis := n.Replica.Genesis(); genesis != nil && n.config.ClusterID != 0 && genesis.Cluster != n.config.ClusterID {
		return advice.CauseClusterChanged.Errorf("the data directory belongs to cluster %s, but --cluster-id is %s",
			genesis.Cluster, n.config.ClusterID)
	}
	if err := n.migrateState(); err != nil {
		return err
	}
	hasNewNodeID := n.stored.Node == 0 || n.mayBeClone(progress)
	if hasNewNodeID {
		n.stored.Node, progress.Phase = 0, verification.Confirmed
		n.Replica.SetIncarnation(ring.FirstIncarnation)
	}
	if n.stored.Node == 0 || n.stored.Site != n.config.Site {
		for n.stored.Node == 0 {
			n.stored.Node = hostid.Node(n.environment.Random.Uint64())
		}
		n.stored.Site = n.config.Site
		n.environment.Log.AppendDurable(entryNode, codec.Encode(n.stored))
	}
	if progress.Phase != verification.Confirmed {
		n.Membership.RecordReboot()
	}
	self := n.Peer()
	n.Allocator.SetSite(n.config.Site)
	n.watchFoundingSite()
	n.startPartialReplica(hasNewNodeID)
	n.startGate()
	n.Membership.Subscribe(n.Endpoints.ScheduleAnnouncement)
	n.Replica.Subscribe(func(change replica.Change) {
		if change.Epoch != nil {
			n.Endpoints.ScheduleAnnouncement()
		}
	})
	n.Endpoints.ScheduleAnnouncement()
	n.Overlay.ExpectCluster(n.config.ClusterID)
	n.Verifier.Start(self, n.config.Seeds, progress)
	n.restrictUnconfirmed()
	n.ChangeCounts.Start(self.Node, progress.Phase == verification.Confirmed)
	n.deferral.Start()
	n.Joiners.Start()
	n.Overlay.Start(self)
	n.Founder.Start(self)
	n.Membership.Start(self)
	n.Recovery.Start(self)
	n.Ownership.Start()
	n.Refill.Start(self.Node)
	n.Claims.Start()
	n.startLifecycle()
	return nil
}

// Peer describes the local host.
func (n *Node) Peer() messaging.Peer {
	return messaging.Peer{
		Node:        n.stored.Node,
		Name:        n.config.Name,
		Site:        n.config.Site,
		Endpoint:    n.config.Endpoint,
		MachineID:   n.config.MachineID,
		Incarnation: n.incarnation,
		MaxVersion:  replica.MaxVersion,
	}
}
