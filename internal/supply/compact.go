package supply

import (
	"cmp"
	"slices"
	"time"

	"ringlet/internal/allocator"
	"ringlet/internal/block"
	"ringlet/internal/env"
	"ringlet/internal/hostid"
	"ringlet/internal/ownership"
)

const (
	// coalesceDelay keeps coalescing out of the burst that caused the grants.
	coalesceDelay = 5 * time.Second
	// fleetReturnRate limits the fragments that all hosts together return per
	// second, because each is gossiped to every host.
	fleetReturnRate = 80
	// The time between a host's returns grows with the fleet, which keeps them batched.
	returnIntervalPerHost = 200 * time.Millisecond
	minReturnInterval     = 5 * time.Second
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
	if s.compaction.returnCredit > 0 && !s.compaction.returnTask.IsScheduled() {
		interval, _ := s.computeReturnLimits()
		s.compaction.returnTask.Reschedule(interval/4 + time.Duration(1.5*s.environment.Random.Float64()*float64(interval)))
	}
}

// computeReturnLimits returns the mean time between the host's batches of returns, and their size.
func (s *Supply) computeReturnLimits() (interval time.Duration, batchSize int) {
	hostCount := max(s.sumTotals().hostCount, 1)
	interval = max(time.Duration(hostCount)*returnIntervalPerHost, minReturnInterval)
	return interval, int(fleetReturnRate*interval/time.Second) / hostCount
}

// proposeReturns asks the recipients of the current fragments for their consent.
func (s *Supply) proposeReturns() {
	fragments, hasDelayedFragment := s.selectFragments()
	var nodes []hostid.Node
	for _, selected := range fragments {
		nodes = append(nodes, selected.recipient.Node)
	}
	if len(nodes) > 0 {
		s.startHandover(nodes, s.returnFragments)
	}
	if hasDelayedFragment {
		s.scheduleNextReturn()
	}
	s.postUpdate()
}

// returnFragments transfers the fragments that belong next to the ranges of recipients.
func (s *Supply) returnFragments(recipients []ownership.Recipient) {
	fragments, _ := s.selectFragments()
	shares := make(map[hostid.ID][]block.Span)
	for _, selected := range fragments {
		shares[selected.recipient] = append(shares[selected.recipient], selected.span)
	}
	if returnedCount := s.deliverShares(recipients, shares); returnedCount > 0 {
		s.environment.Counters["supply.fragments_returned"] += uint64(returnedCount)
		s.compaction.returnCredit -= returnedCount
		s.scheduleNextReturn()
	}
}

// selectFragments returns the next batch of fragments, smallest first, and whether
// a further one waits only for its reuse delay. The host keeps enough free
// addresses that it needs no refill soon.
func (s *Supply) selectFragments() (fragments []fragment, hasDelayedFragment bool) {
	if !s.canMoveSpace() {
		return nil, false
	}
	s.observeDemand()
	space := s.local.CopySpace()
	var unused []block.Span
	for span := range space.Owned.Spans() {
		switch {
		case space.Held.CountInSpan(span) > 0:
		case space.Delayed.CountInSpan(span) > 0:
			hasDelayedFragment = true
		default:
			unused = append(unused, span)
		}
	}
	slices.SortStableFunc(unused, func(left, right block.Span) int { return cmp.Compare(left.Count(), right.Count()) })
	spareCount := space.Ready.Count() + space.Delayed.Count() - 3*s.computeOwnRetainedCount()/2
	exportableCount := s.countExportable()
	_, batchSize := s.computeReturnLimits()
	for _, span := range unused {
		if span.Count() > spareCount || len(fragments) >= min(batchSize, s.compaction.returnCredit) {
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
	return fragments, hasDelayedFragment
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
