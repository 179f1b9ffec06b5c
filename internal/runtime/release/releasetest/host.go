// Package releasetest provides an in-memory host with a real allocator, for tests.
package releasetest

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/request"
)

// Host owns the whole block 10.32.0.0/24 and has no reuse delay.
type Host struct {
	env.Loop
	// SyncError is returned by Sync.
	SyncError error

	addresses        block.Block
	allocator        *allocator.Allocator
	now              atomic.Int64
	appended, synced atomic.Uint64
}

// NewHost returns a host without allocations.
func NewHost(t testing.TB) *Host {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	host := &Host{addresses: addresses}
	host.allocator = allocator.New(addresses, 0, host, host)
	host.allocator.Adopt(block.NewSpan(0, addresses.Size()))
	host.allocator.SetMode(allocator.Open)
	return host
}

// Allocator returns the host's allocator.
func (h *Host) Allocator() *allocator.Allocator { return h.allocator }

// Block returns the host's block.
func (h *Host) Block() block.Block { return h.addresses }

// Now returns the sum of the durations passed to AdvanceClock.
func (h *Host) Now() time.Duration { return time.Duration(h.now.Load()) }

// AdvanceClock adds duration to the clock.
func (h *Host) AdvanceClock(duration time.Duration) { h.now.Add(int64(duration)) }

// Append counts a log entry.
func (h *Host) Append(env.EntryKind, []byte) uint64 { return h.appended.Add(1) }

// RecordRelease does nothing, since the host has no metrics.
func (h *Host) RecordRelease(string) {}

// Sync records that sequence is durable, unless SyncError is set.
func (h *Host) Sync(sequence uint64) error {
	if h.SyncError == nil {
		h.synced.Store(max(h.synced.Load(), sequence))
	}
	return h.SyncError
}

// IsDurable reports whether every log entry has been synced.
func (h *Host) IsDurable() bool { return h.synced.Load() == h.appended.Load() }

// AllocateAddress assigns requested to id, or any address if requested is the zero address.
func (h *Host) AllocateAddress(id string, requested netip.Addr, _ request.Caller) (netip.Addr, error) {
	var allocation allocator.Allocation
	var err error
	if offset, isClaim := h.addresses.ToOffset(requested); isClaim {
		allocation, err = h.allocator.Claim(id, offset)
	} else {
		allocation, err = h.allocator.Allocate(id)
	}
	if err != nil {
		return netip.Addr{}, err
	}
	return h.addresses.ToAddress(allocation.Offset), h.Sync(allocation.Sequence)
}

// MustAllocate returns the address of id, assigning one if necessary.
func (h *Host) MustAllocate(t testing.TB, id string) string {
	t.Helper()
	address, err := h.AllocateAddress(id, netip.Addr{}, nil)
	require.NoError(t, err)
	return address.String()
}

// ListIDs returns the ID of each allocation, in the order of their addresses.
func (h *Host) ListIDs() (ids []string) {
	allocations, _ := h.allocator.ListAllocations()
	for _, allocation := range allocations {
		ids = append(ids, allocation.ID)
	}
	return ids
}
