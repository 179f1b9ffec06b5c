package replay

import (
	"fmt"
	"sync/atomic"
	"syscall"

	"ringlet/internal/testing/testbed/network"
)

const (
	// reservedDescriptorCount covers files, pipes and status polls.
	reservedDescriptorCount = 512
	// proxyDescriptorsPerHost covers a listener and both ends of its relays.
	proxyDescriptorsPerHost = 32
)

// connectionBudget keeps client connections within the limit on open files.
type connectionBudget struct{ available atomic.Int64 }

func newConnectionBudget(hostCount int, mode network.Mode) (*connectionBudget, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, fmt.Errorf("read the limit on open files: %w", err)
	}
	// The first connection of each host is outside the budget.
	required := reservedDescriptorCount + hostCount
	if mode == network.ModeProxy {
		required += hostCount * proxyDescriptorsPerHost
	}
	if uint64(required) > limit.Cur {
		return nil, fmt.Errorf("%d daemons in network mode %s need %d open files, but `ulimit -n` is %d", hostCount, mode, required, limit.Cur)
	}
	budget := &connectionBudget{}
	budget.available.Store(int64(limit.Cur) - int64(required))
	return budget, nil
}

func (b *connectionBudget) tryAcquire() bool {
	if b.available.Add(-1) >= 0 {
		return true
	}
	b.releaseConnection()
	return false
}

func (b *connectionBudget) releaseConnection() { b.available.Add(1) }
