package refill

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

const (
	// maxClaimBatchSize limits the addresses of one claimRequest.
	maxClaimBatchSize  = 1024
	claimRetryInterval = 600 * time.Millisecond
	// A host asks at most maxClaimOwnerCount owners per claimPacingInterval, because
	// each needs a connection and the overlay keeps only a few dozen.
	maxClaimOwnerCount  = 28
	claimPacingInterval = 100 * time.Millisecond
)

// claim is a request that waits for a specific address.
type claim struct {
	waiter
	// askedNode received the last claimRequest, at askedAt.
	askedNode hostid.Node
	askedAt   time.Duration
	// redirect is the newest owner that a reply has named.
	redirect addressOwner
	// failure is set once the claim cannot succeed.
	failure error
}

type claimState struct {
	queue    []*claim
	task     *env.Task
	isPosted bool
	// askedOwnerCount counts the owners asked in the pacing interval that ends at pacingEnd.
	askedOwnerCount int
	pacingEnd       time.Duration
}

// claimBatches holds the addresses to ask each owner for.
type claimBatches map[hostid.Node][]addressHolder

func (s *Supply) enqueueClaim(queued waiter) {
	if len(s.claims.queue) >= maxWaiterCount {
		s.countEvent("supply.queue_overflows")
		queued.Done(allocator.Allocation{}, fmt.Errorf("%w, and %d claims already wait for their owners; retry later", allocator.ErrNotOwned, maxWaiterCount))
		return
	}
	s.claims.queue = append(s.claims.queue, &claim{waiter: queued})
	s.postClaims()
}

// postClaims runs processClaims after the events that are already queued, which batches them.
func (s *Supply) postClaims() {
	if !s.claims.isPosted && len(s.claims.queue) > 0 {
		s.claims.isPosted = true
		s.environment.Post(func() {
			s.claims.isPosted = false
			s.processClaims()
		})
	}
}

// completeClaims ends the claims whose address is adopted, and those that have failed.
func (s *Supply) completeClaims() {
	queue := s.claims.queue
	s.claims.queue = nil
	for _, pending := range queue {
		allocation, err := s.local.Claim(pending.ID, pending.Offset)
		switch {
		case !errors.Is(err, allocator.ErrNotOwned):
			pending.Done(allocation, err)
		case pending.failure != nil:
			s.countEvent("supply.claims_failed")
			pending.Done(allocator.Allocation{}, pending.failure)
		default:
			s.claims.queue = append(s.claims.queue, pending)
		}
	}
}

// processClaims sends the claims that are due and fails those that have timed out.
func (s *Supply) processClaims() {
	s.completeClaims()
	now, nextAt := s.environment.Now(), distantFuture
	_, isEligible := s.owner.DescribeSelf()
	batches, hasFailure := claimBatches{}, false
	if now >= s.claims.pacingEnd {
		s.claims.askedOwnerCount, s.claims.pacingEnd = 0, now+claimPacingInterval
	}
	for _, pending := range s.claims.queue {
		owner := pending.redirect.Owner
		if register := s.state.Ring().Lookup(pending.Offset); register.Version.Compare(pending.redirect.Version) >= 0 {
			owner = register.Owner
		}
		timeoutAt := s.computeTimeout(pending.waiter)
		if now >= timeoutAt {
			cause := s.explainTimeout(pending.waiter, fmt.Sprintf("its owner %q (%s) has not granted it; retry once `ringlet members` shows that host as active, or reclaim it",
				s.findHostName(owner.Node), owner))
			pending.failure, hasFailure = fmt.Errorf("%w %s, and %s", allocator.ErrNotOwned, s.state.Plan().ToAddress(pending.Offset), cause), true
			continue
		}
		isWithinPace := batches[owner.Node] != nil || s.claims.askedOwnerCount+len(batches) < maxClaimOwnerCount
		if isEligible && isWithinPace && (owner.Node != pending.askedNode || now-pending.askedAt >= claimRetryInterval) {
			pending.askedNode, pending.askedAt = owner.Node, now
			batches[owner.Node] = append(batches[owner.Node], addressHolder{Offset: pending.Offset})
		}
		nextAt = min(nextAt, timeoutAt, s.claims.pacingEnd)
	}
	s.claims.askedOwnerCount += len(batches)
	s.sendClaimBatches(batches)
	if nextAt < distantFuture {
		s.claims.task.ScheduleWithin(nextAt - now)
	}
	if hasFailure {
		s.completeClaims()
	}
}

// sendClaimBatches skips the addresses of pools and of this host's earlier
// identities, which a takeover must first give to a running host.
func (s *Supply) sendClaimBatches(batches claimBatches) {
	self, _ := s.owner.DescribeSelf()
	delete(batches, 0)
	delete(batches, s.self.Node)
	for _, node := range slices.Sorted(maps.Keys(batches)) {
		for addresses := range slices.Chunk(batches[node], maxClaimBatchSize) {
			s.countEvent("supply.claim_requests_sent")
			s.network.Send(node, kindClaimRequest, claimRequest{Recipient: self, Addresses: addresses})
		}
	}
}

func (s *Supply) handleClaimReply(from hostid.Node, reply *claimReply) error {
	if err := checkLength("claim results", len(reply.Held)+len(reply.Moved), maxClaimBatchSize); err != nil {
		return err
	}
	hostName := s.findHostName(from)
	holders := make(map[block.Offset]string, len(reply.Held))
	for _, held := range reply.Held {
		holders[held.Offset] = held.ContainerID
		// For an adopted address the reply is a late duplicate.
		if s.local.CountOwned(block.NewSpan(held.Offset, held.Offset+1)) == 0 {
			s.owner.RecordRemoteHolder(held.Offset, hostName, held.ContainerID)
		}
	}
	redirects := make(map[block.Offset]addressOwner, len(reply.Moved))
	for _, moved := range reply.Moved {
		redirects[moved.Offset] = moved
	}
	for _, pending := range s.claims.queue {
		if containerID, isHeld := holders[pending.Offset]; isHeld && pending.askedNode == from {
			pending.failure = fmt.Errorf("%w: %q on host %q holds %s", allocator.ErrAddressInUse, containerID, hostName, s.state.Plan().ToAddress(pending.Offset))
		} else if moved := redirects[pending.Offset]; moved.Version.Compare(pending.redirect.Version) > 0 {
			s.countEvent("supply.claims_redirected")
			pending.redirect = moved
		}
	}
	s.postClaims()
	return nil
}
