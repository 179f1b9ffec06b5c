package daemon

import (
	"errors"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill"
)

type spaceSearchResult struct {
	IsFull bool `json:"full"`
}

// searchForSpace waits for a free address as a request does, but allocates none.
func (i *instance) searchForSpace(api.Empty) (spaceSearchResult, error) {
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
				done(spaceSearchResult{isFull}, nil)
			},
		})
	})
}
