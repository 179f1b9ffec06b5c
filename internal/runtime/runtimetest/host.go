// Package runtimetest provides an in-memory host with a real allocator, for tests.
package runtimetest

import (
	"cmp"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/request"
)

// Host owns the whole block 10.32.0.0/24 and has no reuse delay.
type Host struct {
	env.Loop
	// SyncError is returned by Sync.
	SyncError error
	NextScan  gate.Scan

	allocator        *allocator.Allocator
	now              atomic.Int64
	appended, synced atomic.Uint64
}

// NewHost returns a host without allocations.
func NewHost(t testing.TB) *Host {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	host := &Host{}
	host.allocator = allocator.New(addresses, 0, host, host)
	host.allocator.Adopt(block.NewSpan(0, addresses.Size()))
	host.allocator.SetMode(allocator.Open)
	return host
}

// Allocator returns the host's allocator.
func (h *Host) Allocator() *allocator.Allocator { return h.allocator }

// Plan returns the address plan.
func (h *Host) Plan() *block.Plan { return h.allocator.Plan() }

// Now returns the sum of the durations passed to AdvanceClock.
func (h *Host) Now() time.Duration { return time.Duration(h.now.Load()) }

// AdvanceClock adds duration to the clock.
func (h *Host) AdvanceClock(duration time.Duration) { h.now.Add(int64(duration)) }

// Append counts a log entry.
func (h *Host) Append(env.EntryKind, []byte) uint64 { return h.appended.Add(1) }

// Scan returns NextScan.
func (h *Host) Scan() (gate.Scan, error) { return h.NextScan, nil }

// Lookup returns the selected allocations.
func (h *Host) Lookup(selector request.Selector) ([]allocator.Allocation, error) {
	allocations, _ := selector(h.allocator)
	return allocations, nil
}

// Commit runs change and syncs it.
func (h *Host) Commit(change func(*allocator.Allocator) (uint64, error)) error {
	sequence, err := change(h.allocator)
	return cmp.Or(h.Sync(sequence), err)
}

// Release frees the address of id.
func (h *Host) Release(id string, _ request.Caller) error {
	return h.ReleaseAttachments([]request.Attachment{{ID: id}})
}

// ReleaseAttachments applies attachments.
func (h *Host) ReleaseAttachments(attachments []request.Attachment) error {
	var sequence uint64
	for _, attachment := range attachments {
		sequence = max(sequence, attachment.Apply(h.allocator))
	}
	return h.Sync(sequence)
}

// ReleaseUnchanged frees and returns the allocations whose revision is current.
func (h *Host) ReleaseUnchanged(allocations []allocator.Allocation) (released []allocator.Allocation, err error) {
	for _, allocation := range allocations {
		if sequence, isReleased := h.allocator.ReleaseIfUnchanged(allocation.ID, allocation.Revision); isReleased {
			released, err = append(released, allocation), h.Sync(sequence)
		}
	}
	return released, err
}

// Sync records that sequence is durable, unless SyncError is set.
func (h *Host) Sync(sequence uint64) error {
	if h.SyncError == nil {
		h.synced.Store(max(h.synced.Load(), sequence))
	}
	return h.SyncError
}

// IsDurable reports whether every log entry has been synced.
func (h *Host) IsDurable() bool { return h.synced.Load() == h.appended.Load() }

// Allocate assigns an address.
func (h *Host) Allocate(requested request.Allocation) (result request.Result, err error) {
	result.Allocation, err = h.allocator.Allocate(allocator.Request{
		ID: requested.ID, Pool: requested.Pool, IsClaim: requested.IsClaim, Offset: requested.Offset, Allowed: requested.Allowed,
		Name: requested.Name, Network: requested.Network, IsStatic: requested.IsClaim && !requested.IsConfigured,
	})
	result.Allocation = h.allocator.SetAttributes(result.Allocation, requested.Attributes)
	return result, cmp.Or(err, h.Sync(result.Sequence))
}

// MustAllocate returns the address of id, assigning one if necessary. An ID that
// starts with docker/ stands for an allocation of the Docker driver.
func (h *Host) MustAllocate(t testing.TB, id string) string {
	t.Helper()
	requested := request.Allocation{ID: id}
	if strings.HasPrefix(id, "docker/") {
		requested.Kind = container.KindDocker
	}
	result, err := h.Allocate(requested)
	require.NoError(t, err)
	return h.Plan().ToAddress(result.Offset).String()
}

// ListIDs returns the ID of each allocation, in the order of their addresses.
func (h *Host) ListIDs() (ids []string) {
	allocations, _ := h.allocator.ListAllocations()
	for _, allocation := range allocations {
		ids = append(ids, allocation.ID)
	}
	return ids
}
