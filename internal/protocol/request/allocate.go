package request

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/refill"
)

// Allocation asks for an address for ID.
type Allocation struct {
	ID string
	// IsClaim selects the specific address at Offset.
	IsClaim bool
	Offset  block.Offset
	// IsConfigured states that the interface that has the address at Offset is the one of ID.
	IsConfigured bool
	// Allowed, if not nil, limits a request that is no claim.
	Allowed *block.Set
	// Attributes.Pool is the only pool whose addresses the request accepts.
	allocator.Attributes
	// VacatedNamespace states that the address of ID is not in use in that namespace. It counts only if a restricted scan misses it.
	VacatedNamespace allocator.Namespace
	// Replacer, if not nil, lets a claim take its address from a container that is gone.
	Replacer Replacer
	// Caller may be nil.
	Caller Caller
	// AwaitDelivery, if not nil, must call deliver once, when the successful reply is due. An
	// allocation whose reply is not sent is rolled back. send must not block.
	AwaitDelivery func(deliver func(send func() (isSent bool)))
}

// isStatic reports whether the request pins its address. An imported container did not choose its address.
func (a Allocation) isStatic() bool { return a.IsClaim && !a.IsConfigured }

// Result is the answer to an Allocation.
type Result struct {
	allocator.Allocation
	// HasWaited means that the request waited for verification, admission or a peer.
	// It is also set with an error.
	HasWaited bool
	// Delays is also set with an error. Only Service sets its Total.
	Delays Delays
}

// allocationCall is one running Allocate.
type allocationCall struct {
	Allocation
	path *Path
	// number orders the call among all requests.
	number uint64
	callDeadlines
	callDelays
	starved                                                      starvedWait
	refusalDueAt                                                 time.Duration
	hasWaited, hasScanned, hasAwaitedFormer, hasAwaitedFirstScan bool
	// isReattaching means that a scan has shown that only the claimant's own namespace may hide the address.
	isReattaching bool
	// hasEnded is set as the call leaves the rollbackTable, after which its Caller may serve another request.
	// The mutex of that table guards it.
	hasEnded bool
	done     func(Result, error)
}

// mayReply reports whether the caller can still learn of an allocation from this call.
func (c *allocationCall) mayReply() bool { return !c.hasEnded && !isDisconnected(c.Caller) }

// Allocate durably assigns an address. With free space it never waits for the event loop.
func (p *Path) Allocate(request Allocation, done func(Result, error)) {
	call := &allocationCall{Allocation: request, path: p, callDeadlines: p.computeDeadlines(request.Caller), hasWaited: p.node.IsVerifying(), done: done}
	call.refusalDueAt = p.computeRefusalDueAt(request.Caller)
	call.number = p.rollback.beginRequest(request.ID)
	if call.hasWaited {
		call.beginWait(&call.delays.Peers)
	}
	p.awaitVerification(call.arrival, call.checkNamespace)
}

func (c *allocationCall) buildRequest() allocator.Request {
	return allocator.Request{
		ID: c.ID, Pool: c.Pool, IsClaim: c.IsClaim, Offset: c.Offset, Allowed: c.Allowed, Name: c.Name, Network: c.Network,
		Namespace: c.Namespace, IsStatic: c.isStatic(), IsConfigured: c.IsConfigured || c.isReattaching,
	}
}

func (c *allocationCall) assignAddress(err error) {
	c.endWait()
	var allocation allocator.Allocation
	switch {
	case err != nil:
		c.finishCall(allocation, err)
		return
	case isDisconnected(c.Caller):
		err = ErrDisconnected
	default:
		err = c.path.rollback.assignTo(c, func() (err error) {
			request := c.buildRequest()
			request.AwaitsFormer = !c.hasAwaitedFormer
			allocation, err = c.path.node.Allocator.Allocate(request)
			return err
		})
	}
	if c.retryAfterFormerScan(err) || c.retryAfterReplacement(err) || c.retryAfterScan(err) {
		return
	}
	if node.NeedsEnqueue(err) {
		c.awaitSpace(err)
	} else {
		c.syncAllocation(allocation, err)
	}
}

// awaitSpace queues a request that the allocator refused with localErr.
func (c *allocationCall) awaitSpace(localErr error) {
	p := c.path
	if err := p.driver.CheckStorage(); err != nil {
		c.finishCall(allocator.Allocation{}, err)
		return
	}
	c.beginWait(&c.delays.Peers)
	c.beginStarvedWait()
	c.hasWaited = true
	queued := refill.Request{Request: c.buildRequest(), MayReplace: c.Replacer != nil, Deadline: c.arrival + waitTimeout}
	if c.refusalDueAt == 0 && c.mayOutlastDeadline() {
		queued.StarvedDeadline = c.arrival + maxStarvedWait
	}
	if p.driver.Now() < c.refusalDueAt && c.refusalDueAt < queued.Deadline {
		queued.RefusalDueAt = c.refusalDueAt
	}
	var allocation allocator.Allocation
	var refusal error
	var predictedRefusal atomic.Pointer[error]
	// A late event loop has the requests that have timed out at the head of its queue. Their rollbacks would gate a whole grant.
	var hasTimedOut, isEnqueued atomic.Bool
	queued.Guard = func(assign refill.Assignment) (allocator.Allocation, error) {
		if hasTimedOut.Load() {
			return allocator.Allocation{}, ErrLoopTimeout
		}
		return c.runUnlessAbandoned(assign)
	}
	p.driver.Await(max(queued.Deadline, queued.StarvedDeadline), func(finish func()) {
		// The queued request counts separately, because it can outlive the call.
		p.rollback.beginRequest(c.ID)
		isEnqueued.Store(true)
		queued := queued // After a timeout, the caller's goroutine reads the original.
		queued.Done = func(assigned allocator.Allocation, err error) {
			allocation, refusal = assigned, p.rollback.runUnlessSuperseded(c.ID, c.number, func() error { return p.explainShortage(err) })
			p.rollback.endRequest(c.ID, assigned, false)
			finish()
		}
		if predicted := p.node.PredictRefusal(queued); predicted != nil {
			predictedRefusal.Store(new(p.explainShortage(predicted)))
		}
		p.node.Enqueue(queued)
	}, func(err error) {
		switch {
		case errors.Is(err, ErrLoopTimeout):
			hasTimedOut.Store(true)
			c.starved.wasSkipped = !isEnqueued.Load()
			if predicted := predictedRefusal.Load(); predicted != nil {
				err = fmt.Errorf("%w. That may be outdated, because %w", *predicted, err)
			} else {
				err = fmt.Errorf("%w, no grant has been received, and %w", localErr, err)
			}
			c.refuseUnlessStarved(queued, err)
		case err != nil:
			c.finishCall(allocator.Allocation{}, err)
		case refusal != nil:
			// No request for space leaves a host whose disk has failed, so its peers are not the cause.
			c.refuseUnlessStarved(queued, cmp.Or(p.driver.CheckStorage(), refusal))
		default:
			c.syncAllocation(allocation, nil)
		}
	})
}

// runUnlessAbandoned keeps a queued request that nobody waits for from taking another request's address.
func (c *allocationCall) runUnlessAbandoned(assign refill.Assignment) (allocation allocator.Allocation, err error) {
	if isDisconnected(c.Caller) {
		return allocation, ErrDisconnected
	}
	err = c.path.rollback.assignTo(c, func() (err error) {
		allocation, err = assign()
		return err
	})
	return allocation, err
}

func (c *allocationCall) syncAllocation(allocation allocator.Allocation, err error) {
	if err == nil && !allocation.IsNew {
		err = c.path.node.Allocator.CheckOwned(allocation)
	}
	if err == nil {
		allocation = c.path.node.Allocator.SetAttributes(allocation, c.Attributes)
	}
	if !c.hasWaited || c.isStarved() {
		// A lack of processor time has delayed the request since its deadline was set.
		c.syncDeadline = max(c.syncDeadline, c.path.driver.Now()+minSyncTimeout)
	}
	c.beginWait(&c.delays.Disk)
	c.path.syncResult(allocation.Sequence, err, c.syncDeadline, func(err error) {
		if err == nil && isDisconnected(c.Caller) {
			err = ErrDisconnected
		}
		if err == nil {
			err = c.path.rollback.approveAllocation(allocation, c.path.node.IsStale)
		}
		c.finishCall(allocation, err)
	})
}

func (c *allocationCall) finishCall(allocation allocator.Allocation, err error) {
	c.endWait()
	if err != nil && c.retryAfterPause(allocation) {
		return
	}
	if err == nil && c.AwaitDelivery != nil {
		c.AwaitDelivery(func(send func() bool) {
			sendReply := func() bool {
				c.hasEnded = true
				return send()
			}
			if rollbackSequence := c.path.rollback.reportAllocation(c.ID, allocation, sendReply); rollbackSequence != 0 {
				c.path.driver.Sync(rollbackSequence, c.syncDeadline, func(error) {})
			}
		})
		c.done(Result{allocation, c.hasWaited, c.delays}, nil)
		return
	}
	rollbackSequence := c.path.rollback.reportAllocation(c.ID, allocation, func() bool {
		c.hasEnded = true
		return err == nil
	})
	switch {
	case err == nil:
		c.done(Result{allocation, c.hasWaited, c.delays}, nil)
	case rollbackSequence != 0:
		// The allocation may become durable, so a crash would leak it unless its rollback does too.
		c.path.driver.Sync(rollbackSequence, c.syncDeadline, func(error) { c.done(Result{HasWaited: c.hasWaited, Delays: c.delays}, err) })
	default:
		c.done(Result{HasWaited: c.hasWaited, Delays: c.delays}, err)
	}
}
