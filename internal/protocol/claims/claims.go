// Package claims takes specific addresses from the hosts that own them.
// Like package refill it is all policy: package ownership checks every transfer.
package claims

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/duplicates"
	"ringlet/internal/protocol/refill"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	claimRetryInterval = 600 * time.Millisecond
	// A host asks at most maxClaimOwnerCount owners per claimPacingInterval, because
	// each needs a connection and the overlay keeps only a few dozen.
	maxClaimOwnerCount  = 28
	claimPacingInterval = 100 * time.Millisecond
)

// claim is a request that waits for a specific address.
type claim struct {
	refill.Waiter
	// askedNode received the last claimRequest, at askedAt.
	askedNode hostid.Node
	askedAt   time.Duration
	// needsFlood means that askedNode has been asked again, and is not floodedNode.
	needsFlood  bool
	floodedNode hostid.Node
	// relayedNode has been asked through a relay.
	relayedNode hostid.Node
	// redirect is the newest owner that a reply has named.
	redirect addressOwner
	// register is the newest of the local ring and the replies.
	register ring.Register
	// retainingNode has listed the address in claimReply.Retained.
	retainingNode hostid.Node
	// failure is set once the claim cannot succeed.
	failure error
	// cancelPin, if not nil, follows a refusal.
	cancelPin func()
}

func (c *claim) describeAddress() claimedAddress {
	return claimedAddress{addressHolder{Offset: c.Offset}, c.MayReplace, c.IsStatic, c.EnqueuedAt, c.register}
}

func (c *claim) finishClaim(allocation allocator.Allocation, err error) {
	if c.cancelPin != nil && errors.Is(err, allocator.ErrAddressInUse) {
		c.cancelPin()
	}
	c.Done(allocation, err)
}

// Claims holds the requests that wait for specific addresses.
type Claims struct {
	host      *transfer.Host
	sender    *transfer.Sender
	timeouts  Timeouts
	claimBack *claimBack

	queue []*claim
	task  *env.Task
	// askedOwnerCount counts the owners asked in the pacing interval that ends at pacingEnd.
	askedOwnerCount int
	pacingEnd       time.Duration
}

// Timeouts is the part of *refill.Timeouts that this package uses.
type Timeouts interface {
	RecordContact()
	ComputeTimeout(queued refill.Waiter) time.Duration
	ExplainTimeout(queued refill.Waiter, remoteCause string) string
}

// claimBatches holds the addresses to ask each owner for.
type claimBatches map[hostid.Node][]claimedAddress

// New registers the handlers of both sides of a claim.
func New(host *transfer.Host, sender *transfer.Sender, timeouts Timeouts, resolver *duplicates.Resolver) *Claims {
	c := &Claims{host: host, sender: sender, timeouts: timeouts, claimBack: newClaimBack(host, resolver)}
	c.task = env.NewTask(host, c.processClaims)
	local := &owner{host: host, sender: sender, resolver: resolver}
	messaging.Register(host.Network, messaging.KindClaimRequest, local.handleClaimRequest)
	messaging.Register(host.Network, messaging.KindClaimReply, c.handleClaimReply)
	return c
}

// Start follows the start of package ownership.
func (c *Claims) Start() {
	watchSilentHolders(c.host, c.sender)
	startWithdrawer(c.host)
	c.host.State.Subscribe(func(replica.Change) { c.claimBack.scheduleRetry() })
	c.host.Member.Subscribe(func() {
		c.postClaims()
		c.claimBack.scheduleClaim()
	})
	c.host.Owner.Subscribe(func() {
		if queuedCount := len(c.queue); queuedCount > 0 {
			if c.completeClaims(); len(c.queue) < queuedCount {
				c.timeouts.RecordContact()
			}
		}
		c.claimBack.scheduleClaim()
	})
	c.claimBack.scheduleClaim()
}

// Enqueue serves request, which is a claim, as soon as an owner has granted an address.
func (c *Claims) Enqueue(request refill.Request) {
	if len(c.queue) >= refill.MaxWaiterCount {
		c.host.Counters.Increment("claims.queue_overflows")
		request.Done(allocator.Allocation{}, fmt.Errorf("%w, and %d claims already wait for their owners; retry later", allocator.ErrNotOwned, refill.MaxWaiterCount))
		return
	}
	pending := &claim{Waiter: refill.Waiter{Request: request, EnqueuedAt: c.host.Now()}}
	if request.IsStatic {
		var sequence uint64
		sequence, pending.cancelPin = c.host.Allocator.PinOnAdoption(request.Offset)
		// A grant that carries the pin needs no earlier entry of the claimant.
		if !c.host.State.Supports(replica.FeaturePinnedRecords) {
			c.host.Log.RaiseBarrierTo(sequence)
		}
	}
	c.queue = append(c.queue, pending)
	c.postClaims()
}

// postClaims runs processClaims after the events that are already queued, which batches them.
func (c *Claims) postClaims() {
	if len(c.queue) > 0 {
		c.task.ScheduleWithin(0)
	}
}

// completeClaims ends the claims whose address is adopted, and those that have failed.
func (c *Claims) completeClaims() {
	queue := c.queue
	c.queue = nil
	for _, pending := range queue {
		allocation, err := allocator.Allocation{}, allocator.ErrNotOwned
		// The request's guard costs a system call, and the queue is read after every change of the ring.
		if pending.failure != nil || c.host.Allocator.CountOwned(block.NewSpan(pending.Offset, pending.Offset+1)) > 0 {
			allocation, err = pending.TryAllocation(c.host.Allocator)
		}
		switch {
		case !errors.Is(err, allocator.ErrNotOwned):
			pending.finishClaim(allocation, err)
		case pending.failure != nil:
			c.host.Counters.Increment("claims.failed")
			pending.finishClaim(allocator.Allocation{}, pending.failure)
		default:
			c.queue = append(c.queue, pending)
		}
	}
}

// processClaims sends the claims that are due and fails those that have timed out.
func (c *Claims) processClaims() {
	c.completeClaims()
	now, canReceive := c.host.Now(), c.host.Owner.CanReceive()
	batches, isRepeated, hasFailure := claimBatches{}, map[hostid.Node]bool{}, false
	if now >= c.pacingEnd {
		c.askedOwnerCount, c.pacingEnd = 0, now+claimPacingInterval
	}
	nextAt := c.pacingEnd
	for _, pending := range c.queue {
		owner := pending.redirect.Owner
		if register := c.host.State.Ring().Lookup(pending.Offset); register.Version.Compare(pending.redirect.Version) >= 0 {
			owner, pending.register = register.Owner, register
		}
		timeoutAt := c.timeouts.ComputeTimeout(pending.Waiter)
		if now >= timeoutAt {
			cause := c.timeouts.ExplainTimeout(pending.Waiter, c.explainMissingGrant(pending, owner))
			pending.failure, hasFailure = fmt.Errorf("%w %s, and %s", allocator.ErrNotOwned, c.host.State.Plan().ToAddress(pending.Offset), cause), true
			continue
		}
		isWithinPace := batches[owner.Node] != nil || c.askedOwnerCount+len(batches) < maxClaimOwnerCount
		if canReceive && isWithinPace && (owner.Node != pending.askedNode || now-pending.askedAt >= claimRetryInterval) {
			isRepeated[owner.Node] = isRepeated[owner.Node] || owner.Node == pending.askedNode
			pending.needsFlood = owner.Node == pending.askedNode && owner.Node != pending.floodedNode
			pending.askedNode, pending.askedAt = owner.Node, now
			batches[owner.Node] = append(batches[owner.Node], pending.describeAddress())
		}
		nextAt = min(nextAt, timeoutAt)
	}
	c.askedOwnerCount += len(batches)
	batches.sendRequests(c.host, isRepeated)
	if len(batches) > 0 {
		// A new link would start the sync of the claims' log entries only after its handshake.
		c.host.StartBarrierSync()
	}
	c.floodRepeatedClaims()
	if len(c.queue) > 0 {
		c.task.ScheduleWithin(nextAt - now)
	}
	if hasFailure {
		c.completeClaims()
	}
}

func (c *Claims) explainMissingGrant(pending *claim, owner hostid.ID) string {
	name := findHostName(c.host, owner.Node)
	if owner.Node != 0 && owner.Node == pending.retainingNode {
		return advice.CausePortMapping.Explainf("its owner %q has yet to remove the published ports of its former container", name)
	}
	return advice.CauseOwnerSilent.Explainf("its owner %q (%s) has not granted it", name, owner)
}

// sendRequests skips the addresses of pools and of this host's earlier
// identities, which a takeover must first give to a running host. It sends a repetition along
// the reverse path and over a new link, because either may be broken.
func (batches claimBatches) sendRequests(host *transfer.Host, isRepeated map[hostid.Node]bool) {
	self, _ := host.Owner.DescribeSelf()
	delete(batches, 0)
	delete(batches, self.ID.Node)
	for _, node := range slices.Sorted(maps.Keys(batches)) {
		for addresses := range slices.Chunk(batches[node], maxBatchSize) {
			host.Counters.Increment("claims.batches_sent")
			request := newClaimRequest(self, host.Now(), addresses)
			host.Network.Send(node, messaging.KindClaimRequest, request)
			if isRepeated[node] {
				host.Network.ExpireRoute(node)
				host.Network.Send(node, messaging.KindClaimRequest, request)
			}
		}
	}
}

func (c *Claims) handleClaimReply(from hostid.Node, reply *claimReply) error {
	if reply.Withdrawal != nil {
		if err := transfer.CheckSender(from, reply.Withdrawal.Holder.Node); err != nil {
			return err
		}
		return c.host.Owner.RecordWithdrawal(reply.Withdrawal)
	}
	if err := transfer.CheckLength("claim results", len(reply.Held)+len(reply.Moved)+len(reply.Retained), maxBatchSize); err != nil {
		return err
	}
	// A record that names this host replaces a grant that was lost.
	if err := adoptTransfers(c.host, c.sender, reply.Transfers); err != nil {
		return err
	}
	c.timeouts.RecordContact()
	hostName := findHostName(c.host, from)
	if reply.Proof != nil {
		c.claimBack.resolver.HandleProof(from, hostName, reply.RequestSentAt, *reply.Proof)
	}
	holders := make(map[block.Offset]string, len(reply.Held))
	for _, held := range reply.Held {
		holders[held.Offset] = held.ContainerID
		// For an adopted address the reply is a late duplicate.
		if c.host.Allocator.CountOwned(block.NewSpan(held.Offset, held.Offset+1)) == 0 {
			c.host.Owner.RecordRemoteHolder(held.Offset, hostName, held.ContainerID)
		}
	}
	redirects := make(map[block.Offset]addressOwner, len(reply.Moved))
	for _, moved := range reply.Moved {
		redirects[moved.Offset] = moved
	}
	registers := make(map[block.Offset]ring.Register, len(reply.Transfers))
	for _, record := range reply.Transfers {
		registers[record.First] = record.Register
	}
	for _, pending := range c.queue {
		// The holder may have released the address between an earlier request and this claim.
		isCurrent := reply.RequestSentAt >= pending.EnqueuedAt
		if isCurrent && slices.Contains(reply.Retained, pending.Offset) {
			pending.retainingNode = from
		}
		if containerID, isHeld := holders[pending.Offset]; isHeld && isCurrent && pending.askedNode == from {
			pending.failure = &allocator.RemoteHolderError{
				ID: containerID, Name: reply.HolderNames[pending.Offset], HostName: hostName,
				Address: c.host.State.Plan().ToAddress(pending.Offset),
			}
		} else if moved := redirects[pending.Offset]; moved.Version.Compare(pending.redirect.Version) > 0 {
			c.host.Counters.Increment("claims.redirected")
			pending.redirect, pending.register = moved, registers[pending.Offset]
			if from == pending.askedNode && moved.Version.Compare(c.host.State.Ring().Lookup(pending.Offset).Version) < 0 {
				// The request has overtaken the takeover that names the owner, so it is repeated early, once.
				pending.askedAt = min(pending.askedAt, c.host.Now()-claimRetryInterval+claimPacingInterval)
			}
		}
	}
	c.postClaims()
	return nil
}

// findHostName returns the name of node, or its number if it is in no member table.
func findHostName(host *transfer.Host, node hostid.Node) string {
	for _, newest := range host.State.Epochs() {
		if members := newest.ListNodeMembers(node); len(members) > 0 {
			return members[len(members)-1].Name
		}
	}
	return node.String()
}
