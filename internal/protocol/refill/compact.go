package refill

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/ownership"
)

const (
	// coalesceDelay keeps coalescing out of the burst that caused the grants.
	coalesceDelay = 5 * time.Second
	// fleetReturnRate limits the fragments that all hosts together return per
	// second, because each is gossiped to every host.
	fleetReturnRate = 50
	// returnBurstPeriod is how long a host can accumulate its share of fleetReturnRate.
	returnBurstPeriod = 20 * time.Second
	// returnWindow is how long after its last release a host returns fragments. With
	// the recipient's coalesceDelay, the ring is constant 15 s after that release.
	returnWindow = 8 * time.Second
	// The time between a host's returns grows with the fleet, which keeps them
	// batched. With jitter, maxReturnInterval is still inside returnWindow.
	returnIntervalPerHost = 100 * time.Millisecond
	minReturnInterval     = time.Second
	maxReturnInterval     = 6 * time.Second
	// returnsPerRelease ties returns to releases, so an idle fleet moves nothing.
	returnsPerRelease = 4
	maxReturnCredit   = 1 << 16
)

type compactionState struct {
	coalesceTask, returnTask *env.Task
	// isCoalesceBlocked means that the next epoch may allow more coalescing.
	isCoalesceBlocked bool
	// accountedCount is the value of Created - Held that returnCredit reflects.
	accountedCount int
	// returnCredit is the number of fragments that the host may still return.
	returnCredit int
	// rateConsumedUntil is the loop time up to which returns have used the host's share of fleetReturnRate.
	rateConsumedUntil time.Duration
}

// fragment is an owned range without containers, and the adjacent owner that should have it.
type fragment struct {
	span      block.Span
	recipient hostid.ID
}

func (s *Supply) scheduleCoalesce() {
	if !s.compaction.coalesceTask.IsScheduled() {
		s.compaction.coalesceTask.Reschedule(s.environment.AddJitter(coalesceDelay))
	}
}

func (s *Supply) coalesceRanges() {
	s.compaction.isCoalesceBlocked = s.local.Mode() != allocator.Open || !s.owner.Coalesce()
	s.scheduleNextReturn()
}

// scheduleReturns credits the releases since its last call.
func (s *Supply) scheduleReturns(counts allocator.Counts) {
	releasedCount := int(counts.Created) - counts.Held - s.compaction.accountedCount
	if releasedCount > 0 {
		s.compaction.accountedCount += releasedCount
		s.compaction.returnCredit = min(s.compaction.returnCredit+returnsPerRelease*releasedCount, maxReturnCredit)
		s.scheduleNextReturn()
	}
}

func (s *Supply) scheduleNextReturn() {
	if s.compaction.returnCredit > 0 && !s.compaction.returnTask.IsScheduled() && s.hasRecentRelease() {
		interval := time.Duration(s.sumTotals().hostCount) * returnIntervalPerHost
		s.compaction.returnTask.Reschedule(s.environment.AddJitter(min(max(interval, minReturnInterval), maxReturnInterval)))
	}
}

func (s *Supply) hasRecentRelease() bool {
	return s.environment.Now()-s.local.LastReleaseTime() < returnWindow
}

// computeReturnCost returns the time in which the host's share of fleetReturnRate allows one return.
func (s *Supply) computeReturnCost() time.Duration {
	return time.Duration(max(s.sumTotals().hostCount, 1)) * time.Second / fleetReturnRate
}

// measureUnusedRate returns the time for which the host has accumulated its share of fleetReturnRate.
func (s *Supply) measureUnusedRate() time.Duration {
	return min(s.environment.Now()-s.compaction.rateConsumedUntil, max(returnBurstPeriod, s.computeReturnCost()))
}

// proposeReturns asks the recipients of the current fragments for their consent.
func (s *Supply) proposeReturns() {
	s.postUpdate()
	if !s.hasRecentRelease() {
		return
	}
	var nodes []hostid.Node
	for _, selected := range s.selectFragments(s.local.CopySpace()) {
		nodes = append(nodes, selected.recipient.Node)
	}
	if len(nodes) > 0 {
		s.startHandover(nodes, s.returnFragments)
	}
}

// returnFragments transfers the fragments that belong next to the ranges of recipients.
func (s *Supply) returnFragments(recipients []ownership.Recipient) {
	shares := make(map[hostid.ID][]block.Span)
	for _, selected := range s.selectFragments(s.local.CopySpace()) {
		shares[selected.recipient] = append(shares[selected.recipient], selected.span)
	}
	if returnedCount := s.deliverShares(recipients, shares); returnedCount > 0 {
		s.environment.Counters["supply.fragments_returned"] += uint64(returnedCount)
		s.compaction.returnCredit -= returnedCount
		s.compaction.rateConsumedUntil = s.environment.Now() - s.measureUnusedRate() + time.Duration(returnedCount)*s.computeReturnCost()
	}
	s.scheduleNextReturn()
}

// selectFragments returns the next batch of fragments in space, smallest first.
// The host keeps enough free addresses that it needs no refill soon.
func (s *Supply) selectFragments(space allocator.Space) (fragments []fragment) {
	if !s.canMoveSpace() {
		return nil
	}
	s.observeDemand()
	unused := slices.DeleteFunc(slices.Collect(space.Owned.Spans()), func(span block.Span) bool { return space.Held.CountInSpan(span) > 0 })
	slices.SortStableFunc(unused, func(left, right block.Span) int { return cmp.Compare(left.Count(), right.Count()) })
	spareCount := space.Ready.Count() + space.Delayed.Count() - 3*s.computeOwnRetainedCount()/2
	exportableCount := s.countExportable()
	batchSize := min(int(s.measureUnusedRate()/s.computeReturnCost()), s.compaction.returnCredit, maxSpanCount)
	for _, span := range unused {
		if span.Count() > spareCount || len(fragments) >= batchSize {
			break
		}
		if recipient, found := s.selectFragmentRecipient(span, span.Count() <= exportableCount); found {
			fragments = append(fragments, fragment{span, recipient})
			spareCount -= span.Count()
			if !s.isOwnDomain(recipient.Domain) {
				exportableCount -= span.Count()
			}
		}
	}
	return fragments
}

// selectFragmentRecipient prefers the own domain, and then the lower neighbor,
// which allocates from the fragment last.
func (s *Supply) selectFragmentRecipient(span block.Span, allowsExport bool) (hostid.ID, bool) {
	owners := s.listAdjacentOwners(span)
	if index := slices.IndexFunc(owners, func(id hostid.ID) bool { return s.isOwnDomain(id.Domain) }); index >= 0 {
		return owners[index], true
	}
	if allowsExport && len(owners) > 0 {
		return owners[0], true
	}
	return hostid.ID{}, false
}
