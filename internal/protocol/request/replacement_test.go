package request_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/request"
	"ringlet/internal/testing/knownbug"
)

// mockReplacer runs itself to decide whether a holder is gone.
type mockReplacer func() bool

func (r mockReplacer) IsGone(allocator.Allocation, gate.Scan, time.Duration) bool { return r() }

func (mockReplacer) RecordRelease(allocator.Allocation) {}

// startReplacement claims the address of "old" for "new", up to its reply or its first sync.
func (f *fixture) startReplacement(t *testing.T, replacer mockReplacer) *reply {
	f.startPut("old")
	f.endAllSyncs()
	holder, _ := f.node.Allocator.LookupID("old")
	outcome := f.startAllocation(request.Allocation{ID: "new", IsClaim: true, Offset: holder.Offset, Replacer: replacer})
	require.True(t, f.cluster.RunUntil(time.Second, func() bool { return outcome.IsDone || len(f.syncs) > 0 }))
	return outcome
}

func TestReplacementNeedsOneSyncWithinTheDeadline(t *testing.T) {
	f := newFixture(t)
	deadline := f.Now() + request.Timeout
	outcome := f.startReplacement(t, func() bool { return true })
	require.Equal(t, deadline, f.syncs[0].deadline)
	f.endSync(nil)
	require.Equal(t, newSuccess("new"), outcome)
	require.False(t, f.isAllocated("old"))
}

func TestClaimThatIsNotSavedKeepsTheHolder(t *testing.T) {
	f := newFixture(t)
	outcome := f.startReplacement(t, func() bool { return true })
	f.endSync(errors.New("disk full"))
	f.endAllSyncs()
	require.Error(t, outcome.Err)
	var violation error
	if !f.isAllocated("old") {
		violation = errors.New("the refused claim has released the holder")
	}
	knownbug.ExpectFailure(t, "N115", violation, "the refused claim has released the holder")
}

func TestRefusedClaimKeepsTheHolder(t *testing.T) {
	for name, isGone := range map[string]func(*fixture) bool{
		"holder exists":            func(*fixture) bool { return false },
		"holder returns":           func(f *fixture) bool { f.startPut("old"); return true },
		"claimant has an address":  func(f *fixture) bool { f.startPut("new"); f.endAllSyncs(); return true },
		"host allocates no longer": func(f *fixture) bool { f.node.Allocator.SetMode(allocator.Closed); return true },
	} {
		f := newFixture(t)
		outcome := f.startReplacement(t, func() bool { return isGone(f) })
		f.endAllSyncs()
		require.ErrorIs(t, outcome.Err, allocator.ErrAddressInUse, name)
		require.True(t, f.isAllocated("old"), name)
	}
}
