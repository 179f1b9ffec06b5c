package allocator

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/quarantine"
)

// newReleasedFixture has released count offsets from 10, in descending order.
func newReleasedFixture(t *testing.T, count int) *fixture {
	addresses, err := block.New(netip.MustParsePrefix("10.0.0.0/16"), netip.Addr{}, nil)
	require.NoError(t, err)
	f := &fixture{}
	f.Allocator = New(addresses, reuseDelay, f, f)
	f.Quarantine.EnableGate(func(bool) {})
	f.SetMode(Open)
	f.Adopt(block.NewSpan(10, 10+block.Offset(count)))
	for index := range count {
		f.allocateOffset(t, fmt.Sprint(index))
	}
	for index := range count {
		f.Release(fmt.Sprint(count - 1 - index))
	}
	return f
}

func TestScanFreesInReleaseOrderAcrossBatches(t *testing.T) {
	const count = 3 * quarantine.BatchSize
	f := newReleasedFixture(t, count)
	remaining := f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(block.NewSpan(10, 11)), true)
	require.Equal(t, []quarantine.Entry{{Offset: 10, ReleasedID: "0", IsConfigured: true}}, remaining)
	require.Empty(t, f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true))
	for index := range count {
		require.Equal(t, 10+count-1-index, f.allocateOffset(t, fmt.Sprint("new-", index)))
	}
}

// The hook has the effect of requests that run between two batches.
func TestReleaseDuringFinishScanWaitsForTheNextScan(t *testing.T) {
	f := newReleasedFixture(t, 3*quarantine.BatchSize)
	hasRun, ticket := false, f.Quarantine.BeginScan()
	f.onClockRead = func() {
		if !hasRun {
			hasRun = true
			f.applyAssign("imported", 10)
			f.applyRelease(10)
		}
	}
	f.Quarantine.FinishScan(ticket, block.NewSet(), true)
	entry, isGated := f.Quarantine.LookupGated(10)
	require.True(t, isGated)
	require.Equal(t, "imported", entry.ReleasedID)
	require.Equal(t, 1, f.Counts().Gated)
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true)
	require.Zero(t, f.Counts().Gated)
}

func TestNothingIsAssignedOrGivenAwayDuringTheFirstScan(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 20))
	f.Quarantine.EnableGate(func(bool) {})
	ticket := f.Quarantine.BeginScan()
	_, allocationErr := f.Allocate(Request{ID: "web"})
	_, claimErr := f.Allocate(Request{ID: "web", IsClaim: true, Offset: 10})
	require.ErrorIs(t, allocationErr, ErrGated)
	require.ErrorIs(t, claimErr, ErrGated)
	require.False(t, f.Relinquish(block.NewSpan(10, 20)))
	f.Quarantine.FinishScan(ticket, block.NewSet(block.NewSpan(10, 11)), true)
	require.Equal(t, 11, f.allocateOffset(t, "web"))
}

func TestNamespaceOfAReleasedAddressSurvivesARestartButNoReboot(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 20))
	f.Quarantine.EnableGate(func(bool) {})
	f.SetBoot(1)
	f.allocateWithAttributes(t, "web", webAttributes)
	f.Release("web")
	f.allocateOffset(t, "web")
	for boot, expected := range map[Boot][]quarantine.Entry{1: {{Offset: 10, ReleasedID: "web", Namespace: webAttributes.Namespace}}, 2: nil} {
		for _, restored := range f.restoreInBoot(t, boot) {
			require.Equal(t, expected, restored.Quarantine.BeginScan().Located)
			require.Equal(t, 1, restored.Counts().Held)
			require.NoError(t, restored.CheckInvariants())
		}
	}
}

// requireGated checks that offset, the fixture's only address, becomes free only with a complete scan.
func (f *fixture) requireGated(t *testing.T, offset int) {
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), false)
	require.Zero(t, f.Counts().Free)
	_, err := f.Allocate(Request{ID: "next"})
	require.ErrorIs(t, err, ErrGated)
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true)
	require.Equal(t, offset, f.allocateOffset(t, "next"))
}

func TestSnapshotKeepsAReleasedAddressGated(t *testing.T) {
	// Only the first snapshot names the released ID.
	for _, restartCount := range []int{1, 2} {
		saved := newFixture(t, block.NewSpan(10, 11))
		saved.Quarantine.EnableGate(func(bool) {})
		saved.allocateOffset(t, "web")
		saved.Release("web")
		for range restartCount {
			restored := newFixture(t)
			restored.Quarantine.EnableGate(func(bool) {})
			saved.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) { require.NoError(t, restored.Restore(kind, payload)) })
			saved = restored
		}
		saved.requireGated(t, 10)
	}
}

func TestUnreservedAddressIsGated(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 11))
	f.Quarantine.EnableGate(func(bool) {})
	unreserved := f.Plan()
	reserved, err := unreserved.Apply(block.Change{Reserved: &block.Reservation{Prefix: netip.PrefixFrom(unreserved.ToAddress(10), 32)}})
	require.NoError(t, err)
	f.SetPlan(reserved)
	f.SetPlan(unreserved)
	f.requireGated(t, 10)
}
