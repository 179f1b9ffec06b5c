package main

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/testing/testbed/localapi"
)

var lastContainerNumber atomic.Uint64

// newContainerID returns a unique ID of the usual length.
func newContainerID() string { return fmt.Sprintf("%064x", lastContainerNumber.Add(1)) }

// ledger records who holds each address of one allocator. It is safe for concurrent use.
type ledger struct {
	mutex   sync.Mutex
	holders map[netip.Addr]string
}

func newLedger() *ledger { return &ledger{holders: map[netip.Addr]string{}} }

func (l *ledger) addAllocation(id string, address netip.Addr) error {
	if !addressBlock.Contains(address.Prev().Prev()) || !addressBlock.Contains(address.Next()) {
		return fmt.Errorf("%q received %s, which is not a usable address of %s", id, address, addressBlock)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if holder, isHeld := l.holders[address]; isHeld {
		return fmt.Errorf("%q received %s, which %q holds", id, address, holder)
	}
	l.holders[address] = id
	return nil
}

func (l *ledger) removeAllocation(address netip.Addr) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.holders, address)
}

func (l *ledger) listIDs() []string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Collect(maps.Values(l.holders))
}

func (l *ledger) checkAllocations(allocations []localapi.Allocation) error {
	listed := make(map[netip.Addr]string, len(allocations))
	for _, allocation := range allocations {
		listed[allocation.Address] = allocation.ID
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(allocations) != len(l.holders) || !maps.Equal(listed, l.holders) {
		return fmt.Errorf("the %d listed allocations differ from the %d acknowledged ones", len(allocations), len(l.holders))
	}
	return nil
}

// addressClient is one caller's interface to an allocator.
type addressClient interface {
	allocateAddress(id string) (netip.Addr, error)
	releaseAddress(id string, address netip.Addr) error
}

// phase selects the part of a cycle that is timed.
type phase int

const (
	allocationPhase phase = iota
	releasePhase
)

// newCycle returns an operation that allocates, checks and releases an address.
func (l *ledger) newCycle(client addressClient, timed phase) operation {
	return func() (time.Duration, error) {
		id := newContainerID()
		startTime := time.Now()
		address, err := client.allocateAddress(id)
		latency := time.Since(startTime)
		if err == nil {
			err = l.addAllocation(id, address)
		}
		if err != nil {
			return 0, err
		}
		l.removeAllocation(address)
		startTime = time.Now()
		err = client.releaseAddress(id, address)
		if timed == releasePhase {
			latency = time.Since(startTime)
		}
		return latency, err
	}
}
