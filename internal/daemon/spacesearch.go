package daemon

import (
	"errors"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill"
)

type spaceSearchRequest struct {
	Pool string `json:"pool"`
}

type spaceSearchResult struct {
	IsFull bool `json:"full"`
	// Refusal, if not empty, says why the host may not allocate from the pool.
	Refusal string `json:"refusal,omitempty"`
}

// searchForSpace waits for a free address as a request does, but allocates none. With request.Pool it is judgePool.
func (i *instance) searchForSpace(request spaceSearchRequest) (spaceSearchResult, error) {
	if request.Pool != "" {
		return i.judgePool(request.Pool)
	}
	deadline := i.loop.Now() + refill.RequestTimeout
	return awaitLoop(i, api.RequestTimeout, func(done func(spaceSearchResult, error)) {
		i.node.Enqueue(refill.Request{
			Deadline: deadline,
			Guard: func(refill.Assignment) (_ allocator.Allocation, err error) {
				if i.node.Allocator.ViewPool(block.DefaultPool).Counts().Free == 0 {
					err = allocator.ErrNoSpace
				}
				return allocator.Allocation{}, err
			},
			Done: func(_ allocator.Allocation, err error) {
				isFull := errors.Is(err, allocator.ErrNoSpace)
				if isFull {
					i.runtimes.shortageEnd.Store(int64(i.loop.Now() + shortageLifetime))
				}
				done(spaceSearchResult{IsFull: isFull}, nil)
			},
		})
	})
}

// judgePool only reads counts. A search would give every idle host a reserve of the pool, and take pinned addresses.
func (i *instance) judgePool(name string) (spaceSearchResult, error) {
	pool, err := block.ParsePoolName(name)
	space, plan := i.node.Allocator.ViewPool(pool), i.node.Allocator.Plan()
	if err == nil {
		err = space.CheckUsable()
	}
	if err != nil {
		return spaceSearchResult{Refusal: err.Error()}, nil
	}
	// No count includes a static reservation, so none applies to a pool that has no other address.
	counted := plan.CollectPoolOffsets(pool)
	for _, reservation := range plan.ListReservations() {
		if span, _ := plan.ToSpan(reservation.Prefix); reservation.IsStatic {
			counted.RemoveSpan(span)
		}
	}
	if space.Counts().Free > 0 || counted.IsEmpty() {
		return spaceSearchResult{}, nil
	}
	return awaitLoop(i, api.RequestTimeout, func(done func(spaceSearchResult, error)) {
		count, isKnown := i.node.Refill.EstimatePoolFreeCount(pool)
		done(spaceSearchResult{IsFull: (isKnown && count == 0) || len(i.node.Network.Neighbors()) == 0}, nil)
	})
}
