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

// searchForSpace waits for a free address of the default pool as a request does, but allocates none.
// For a named pool it only reads the counts, because a search would give every idle host a reserve of that pool.
func (i *instance) searchForSpace(request spaceSearchRequest) (spaceSearchResult, error) {
	pool, err := block.ParsePoolName(request.Pool)
	space := i.node.Allocator.ViewPool(pool)
	if err == nil {
		err = space.CheckUsable()
	}
	if err != nil {
		return spaceSearchResult{Refusal: err.Error()}, nil
	} else if space.Counts().Free > 0 {
		return spaceSearchResult{}, nil
	}
	deadline := i.loop.Now() + refill.RequestTimeout
	return awaitLoop(i, api.RequestTimeout, func(done func(spaceSearchResult, error)) {
		if pool != block.DefaultPool {
			count, isKnown := i.node.Refill.EstimatePoolFreeCount(pool)
			done(spaceSearchResult{IsFull: (isKnown && count == 0) || len(i.node.Network.Neighbors()) == 0}, nil)
			return
		}
		i.node.Enqueue(refill.Request{
			Deadline: deadline,
			Guard: func(refill.Assignment) (_ allocator.Allocation, err error) {
				if space.Counts().Free == 0 {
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
