// Package supply decides when and where free addresses move between hosts. It is
// all policy: package ownership checks every transfer, so no decision, lost
// message or stale hint here can cause a duplicate.
//
// A host that runs low (demand.go) sends requests (refill.go) to donors that it
// draws (donors.go) from gossiped hints (hints.go, totals.go) and from offers
// (offers.go, wants.go). A donor sizes its share (donate.go) and chooses the
// addresses (spans.go). Space also moves for claims (claims.go), between sites
// (balance.go), to shrink the ring (compact.go) and before a leave (drain.go).
//
// Every timer follows from an event, so an idle host has none.
package refill

import (
	"math"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/ownership"
)

// RequestTimeout is the time from a request's arrival to its Deadline. The rest
// of the promised 2 s is for scheduling delays on an overloaded machine.
const RequestTimeout = 1600 * time.Millisecond

// Loop times that are before and after every real one, and safe to add to.
const (
	distantPast   time.Duration = math.MinInt64 / 4
	distantFuture time.Duration = math.MaxInt64 / 4
)

// Supply obtains and donates free addresses.
type Supply struct {
	environment *env.Environment
	network     messaging.Network
	state       *replica.Replica
	member      ownership.Membership
	owner       *ownership.Ownership
	local       *allocator.Allocator

	// self is zero until Start.
	self           messaging.Peer
	updateTask     *env.Task
	isUpdatePosted bool
	// contactAt is when a peer was last heard from.
	contactAt time.Duration
	// exportProgressAt is when an export last completed, or began with none pending.
	exportProgressAt time.Duration

	demand       demand
	waiters      waiterQueue
	refill       refillState
	offers       offerTable
	wants        wantState
	hints        hintTable
	totals       totalsCache
	claims       claimState
	claimExports claimExportState
	claimBack    claimBackState
	balance      balanceState
	compaction   compactionState
	handover     handover
	drain        drainState
}

// Request is an allocation that the allocator refused with ErrNoSpace or ErrNotOwned.
type Request struct {
	ID string
	// IsClaim selects the specific address at Offset.
	IsClaim bool
	Offset  block.Offset
	// Deadline is the loop time by which Done must have been called.
	Deadline time.Duration
	// Done is called exactly once, on the loop. The error wraps one of package
	// allocator's. The caller syncs Allocation.Sequence.
	Done func(allocator.Allocation, error)
}

// New returns a component that is idle until Start.
func New(environment *env.Environment, network messaging.Network, state *replica.Replica,
	member ownership.Membership, owner *ownership.Ownership, local *allocator.Allocator) *Supply {
	s := &Supply{
		environment: environment, network: network, state: state, member: member, owner: owner, local: local,
		contactAt: distantPast, exportProgressAt: distantPast,
	}
	s.updateTask = env.NewTask(environment, s.updateSupply)
	s.waiters.nextTimeoutAt = distantFuture
	s.refill = refillState{pausedUntil: distantPast}
	s.wants = wantState{
		nextAt: distantPast, sentAt: distantPast, offeredAt: distantPast, listedAt: distantPast, readyListedAt: distantPast,
		publishTask: env.NewTask(environment, s.publishOffers),
	}
	s.hints = newHintTable(env.NewTask(environment, s.flushHints))
	s.claims = claimState{pacingEnd: distantPast, task: env.NewTask(environment, s.processClaims)}
	s.claimExports = claimExportState{nextAt: distantPast, task: env.NewTask(environment, s.exportClaims)}
	s.claimBack.task = env.NewTask(environment, s.sendClaimBacks)
	s.balance = balanceState{pausedUntil: distantPast, task: env.NewTask(environment, s.balanceSites)}
	s.compaction.rateConsumedUntil = distantPast
	s.compaction.coalesceTask = env.NewTask(environment, s.coalesceRanges)
	s.compaction.returnTask = env.NewTask(environment, s.proposeReturns)
	s.handover.task = env.NewTask(environment, s.finishHandover)
	return s
}

// Start begins to refill, as self.
func (s *Supply) Start(self messaging.Peer) {
	s.self = self
	s.demand.observedAt = s.environment.Now()
	s.refill.lastRequestID = s.environment.Random.Uint32()
	space := s.local.CopySpace()
	s.compaction.accountedCount = -space.Held.Count() - space.Delayed.Count()
	s.registerHandlers()
	s.network.Subscribe(messaging.Observer{Connected: s.handleConnected, Unreachable: s.handleUnreachable})
	s.state.Subscribe(s.handleReplicaChange)
	s.member.Subscribe(s.handleMembershipChange)
	s.owner.Subscribe(s.handleOwnershipChange)
	s.handleOwnershipChange()
}

// Enqueue serves request as soon as a peer has provided space.
func (s *Supply) Enqueue(request Request) {
	queued := waiter{Request: request, enqueuedAt: s.environment.Now()}
	if request.IsClaim {
		s.enqueueClaim(queued)
	} else {
		s.enqueueWaiter(queued)
	}
}

// postUpdate runs updateSupply after the events that are already queued, so that
// a batch of requests causes one update.
func (s *Supply) postUpdate() {
	if !s.isUpdatePosted {
		s.isUpdatePosted = true
		s.environment.Post(func() {
			s.isUpdatePosted = false
			s.updateSupply()
		})
	}
}

// updateSupply reacts to the current free count and queue, and arranges its own next run.
func (s *Supply) updateSupply() {
	s.serveWaiters()
	counts := s.observeDemand()
	lowWatermark := s.computeLowWatermark()
	nextAt := min(s.refuseOverdueWaiters(), s.requestSpace(counts, lowWatermark))
	if nextAt < distantFuture {
		s.updateTask.ScheduleWithin(max(0, nextAt-s.environment.Now()))
	}
	if _, isDue := s.buildHostHint(counts.Free); isDue {
		s.scheduleHintFlush()
	}
	s.scheduleReturns(counts)
	s.watchFreeCount(counts.Free, lowWatermark)
}

// maxWatchStep limits the allocations between two samples of the demand.
const maxWatchStep = 256

func (s *Supply) watchFreeCount(freeCount, lowWatermark int) {
	step := min(freeCount/16, maxWatchStep)
	minFree, maxFree := freeCount-step, freeCount+step
	if freeCount >= lowWatermark {
		minFree = max(minFree, lowWatermark)
	}
	if !s.compaction.returnTask.IsScheduled() {
		maxFree = freeCount
	}
	s.local.WatchFreeCount(minFree, maxFree, s.updateSupply)
}

func (s *Supply) handleReplicaChange(change replica.Change) {
	if change.Source != replica.Local {
		s.contactAt = s.environment.Now()
	}
	if change.Epoch != nil {
		s.totals.domains = nil
	}
	if change.Epoch != nil && change.Epoch.Site == s.self.Site {
		s.pruneHints()
		if s.compaction.isCoalesceBlocked {
			s.scheduleCoalesce()
		}
	}
	if change.Flags != 0 {
		s.scheduleCoalesce()
		s.postUpdate()
	}
	if s.claimBack.task.IsScheduled() {
		s.claimBack.task.ScheduleWithin(claimRetryInterval)
	}
	s.handleEstimateChange()
}

// handleEstimateChange follows any change of the ring, the epochs or the hints.
func (s *Supply) handleEstimateChange() {
	s.totals.isOutdated = true
	if s.refill.hasShortage {
		s.updateTask.ScheduleWithin(max(totalsLifetime, s.refill.pausedUntil-s.environment.Now()))
	}
	if s.isReporter() {
		s.scheduleHintFlush()
		s.scheduleBalancing()
	}
}

func (s *Supply) handleMembershipChange() {
	s.postUpdate()
	s.postClaims()
	s.scheduleClaimBack()
}

func (s *Supply) handleOwnershipChange() {
	// Claims come first and synchronously, before an allocation can take their addresses.
	s.completeClaims()
	s.postUpdate()
	s.scheduleClaimBack()
	s.scheduleCoalesce()
	s.resumeDrain()
}

func (s *Supply) handleConnected(peer messaging.Peer) {
	s.contactAt = s.environment.Now()
	s.refill.pausedUntil = distantPast
	delete(s.offers.timedOutAt, peer.Node)
	delete(s.hints.syncedNeighbors, peer.Node)
	s.scheduleHintFlush()
	s.handleEstimateChange()
}

// canMoveSpace reports whether the host may refill, balance and return fragments.
// During an import only claims move space.
func (s *Supply) canMoveSpace() bool {
	_, isEligible := s.owner.DescribeSelf()
	return isEligible && !s.drain.isActive && s.local.Mode() == allocator.Open
}

func (s *Supply) countEvent(name string) { s.environment.Counters.Increment(name) }
