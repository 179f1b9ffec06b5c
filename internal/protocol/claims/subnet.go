package claims

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// subnetRetryInterval is the timeout of a subnetRequest, and the least time between two floods of a search.
	subnetRetryInterval = 200 * time.Millisecond
	// pinnedDelay is how long a request waits before it accepts a pinned address. By
	// then a flood has asked every host for another.
	pinnedDelay = 3 * subnetRetryInterval
	// ownerSampleCount is the number of addresses whose owners are candidates before any flood.
	ownerSampleCount = 4
	// sampledOfferCount is the number of hosts that a sampled subnetWant asks.
	sampledOfferCount = 32
)

// subnetClaims holds the requests that accept any address of a subnet. Refill cannot
// serve them, because matchmakers count the addresses of all blocks together.
type subnetClaims struct {
	host     *transfer.Host
	sender   *transfer.Sender
	timeouts Timeouts
	task     *env.Task
	searches []*subnetSearch
	lastID   uint32
}

// subnetSearch serves the waiters of one subnet. It asks a few owners, and then floods a subnetWant.
type subnetSearch struct {
	id      uint32
	offsets *block.Set
	waiters []refill.Waiter
	// candidates are asked from the last to the first.
	candidates  []subnetDonor
	asked       []subnetDonor
	nextFloodAt time.Duration
	// isUnanswered means that no offer has followed the last flood.
	isUnanswered bool
}

// subnetDonor is a host that may have count free addresses of a subnet, or is asked for them until expiresAt.
type subnetDonor struct {
	node      hostid.Node
	count     int
	expiresAt time.Duration
}

func newSubnetClaims(host *transfer.Host, sender *transfer.Sender, timeouts Timeouts) *subnetClaims {
	s := &subnetClaims{host: host, sender: sender, timeouts: timeouts}
	s.task = env.NewTask(host, s.processSearches)
	messaging.Register(host.Network, messaging.KindSubnetOffer, s.handleOffer)
	messaging.Register(host.Network, messaging.KindSubnetReply, s.handleReply)
	return s
}

func (s *subnetClaims) enqueue(request refill.Request) {
	index := slices.IndexFunc(s.searches, func(search *subnetSearch) bool { return search.offsets.Equals(&request.Allowed.Bitmap) })
	if index < 0 {
		index, s.lastID = len(s.searches), s.lastID+1
		s.searches = append(s.searches, &subnetSearch{id: s.lastID, offsets: request.Allowed, candidates: s.sampleOwners(request.Allowed)})
	}
	search := s.searches[index]
	if len(search.waiters) >= refill.MaxWaiterCount {
		s.host.Counters.Increment("claims.queue_overflows")
		request.Done(allocator.Allocation{}, fmt.Errorf("%w, and %d requests already wait for space; retry later", allocator.ErrNoSpace, refill.MaxWaiterCount))
		return
	}
	search.waiters = append(search.waiters, refill.Waiter{Request: request, EnqueuedAt: s.host.Now()})
	s.task.ScheduleWithin(0)
}

// sampleOwners returns the owners of random members of offsets, those of the host's domain last.
func (s *subnetClaims) sampleOwners(offsets *block.Set) (owners []subnetDonor) {
	for range min(ownerSampleCount, offsets.Count()) {
		offset, _ := offsets.Select(s.host.Random.Uint32N(uint32(offsets.Count())))
		owner := s.host.State.Ring().Lookup(offset).Owner
		switch donor := (subnetDonor{node: owner.Node, count: maxSubnetCount}); {
		case owner.Node == 0 || owner.Node == s.host.Member.Self().Node || slices.Contains(owners, donor):
		case s.host.IsOwnDomain(owner.Domain):
			owners = append(owners, donor)
		default:
			owners = slices.Insert(owners, 0, donor)
		}
	}
	return owners
}

// serveWaiters assigns the local free addresses.
func (s *subnetClaims) serveWaiters() {
	for _, search := range s.searches {
		for len(search.waiters) > 0 {
			oldest := search.waiters[0]
			allocation, err := s.host.Allocator.AllocateIn(oldest.ID, search.offsets)
			if errors.Is(err, allocator.ErrNoSpace) {
				break
			}
			search.waiters = search.waiters[1:]
			oldest.Done(allocation, err)
		}
	}
}

func (s *subnetClaims) processSearches() {
	s.serveWaiters()
	for _, search := range s.searches {
		if s.refuseOverdue(search); len(search.waiters) > 0 && s.sender.CanOrder() {
			s.askDonors(search)
		}
	}
	s.searches = slices.DeleteFunc(s.searches, func(search *subnetSearch) bool { return len(search.waiters) == 0 })
	if len(s.searches) > 0 {
		s.task.ScheduleWithin(subnetRetryInterval / 8)
	}
}

func (s *subnetClaims) refuseOverdue(search *subnetSearch) {
	waiters := search.waiters
	search.waiters = nil
	for _, queued := range waiters {
		if s.host.Now() < s.timeouts.ComputeTimeout(queued) {
			search.waiters = append(search.waiters, queued)
			continue
		}
		s.host.Counters.Increment("claims.failed")
		queued.Done(allocator.Allocation{}, fmt.Errorf("%w in the subnet, and %s", allocator.ErrNoSpace, s.timeouts.ExplainTimeout(queued, "no reachable host has granted one")))
	}
}

// askDonors requests an address for each waiter that no pending request covers.
func (s *subnetClaims) askDonors(search *subnetSearch) {
	now, missingCount, pendingCount := s.host.Now(), len(search.waiters), len(search.asked)
	search.asked = slices.DeleteFunc(search.asked, func(donor subnetDonor) bool { return donor.expiresAt <= now })
	hasTimeout := len(search.asked) < pendingCount
	for _, donor := range search.asked {
		missingCount -= donor.count
	}
	if missingCount <= 0 {
		return
	}
	self, _ := s.host.Owner.DescribeSelf()
	query := subnetQuery{ID: search.id, Spans: slices.Collect(search.offsets.Spans()), AcceptsPinned: now-search.waiters[0].EnqueuedAt >= pinnedDelay}
	for missingCount > 0 && len(search.candidates) > 0 {
		donor := search.candidates[len(search.candidates)-1]
		search.candidates = search.candidates[:len(search.candidates)-1]
		donor.count, donor.expiresAt = min(donor.count, missingCount), now+subnetRetryInterval
		search.asked, missingCount = append(search.asked, donor), missingCount-donor.count
		s.host.Counters.Increment("claims.subnet_requests_sent")
		s.host.Network.Send(donor.node, messaging.KindSubnetRequest, subnetRequest{Query: query, Recipient: self, Count: uint32(donor.count)})
	}
	// After a timeout the other candidates may be unreachable too.
	if (missingCount > 0 || hasTimeout) && now >= search.nextFloodAt {
		s.floodWant(search, subnetWant{Query: query, Recipient: self})
	}
}

func (s *subnetClaims) floodWant(search *subnetSearch, want subnetWant) {
	if delay := s.host.Network.DrawFloodDelay(); delay > 0 {
		search.nextFloodAt = s.host.Now() + delay
		return
	}
	if !search.isUnanswered {
		want.SamplingPeriod = uint32(s.host.CountMembers() / sampledOfferCount)
	}
	s.host.Counters.Increment("claims.subnet_wants_sent")
	s.host.Network.Broadcast(messaging.Fleet, messaging.KindSubnetSearch, want)
	search.nextFloodAt, search.isUnanswered = s.host.Now()+subnetRetryInterval, true
}

// updateSearch calls update unless the search with id has ended.
func (s *subnetClaims) updateSearch(id uint32, update func(*subnetSearch)) {
	s.timeouts.RecordContact()
	if index := slices.IndexFunc(s.searches, func(search *subnetSearch) bool { return search.id == id }); index >= 0 {
		update(s.searches[index])
		s.task.ScheduleWithin(0)
	}
}

func (s *subnetClaims) handleOffer(from hostid.Node, offer *subnetOffer) error {
	s.updateSearch(offer.ID, func(search *subnetSearch) {
		search.isUnanswered = false
		search.candidates = slices.DeleteFunc(search.candidates, func(donor subnetDonor) bool { return donor.node == from })
		search.candidates = append(search.candidates, subnetDonor{node: from, count: int(min(offer.Count, maxSubnetCount))})
	})
	return nil
}

func (s *subnetClaims) handleReply(from hostid.Node, reply *subnetReply) error {
	if !reply.Grant.IsEmpty() {
		if err := s.sender.Receive(from, reply.Grant); err != nil {
			return err
		}
	}
	s.updateSearch(reply.ID, func(search *subnetSearch) {
		search.asked = slices.DeleteFunc(search.asked, func(donor subnetDonor) bool { return donor.node == from })
		if !reply.Grant.IsEmpty() {
			search.candidates = slices.Insert(search.candidates, 0, subnetDonor{node: from, count: maxSubnetCount})
		}
	})
	return nil
}
