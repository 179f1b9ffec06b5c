package allocator

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/quarantine"
)

func TestNothingIsAssignedOrGivenAwayUntilAScanIsComplete(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 20))
	f.Quarantine.EnableGate(func(bool) {})
	for range 2 {
		ticket := f.Quarantine.BeginScan()
		require.True(t, ticket.IsExhaustive)
		f.Quarantine.FinishScan(ticket, block.NewSet(), false)
		_, err := f.Allocate(Request{ID: "web"})
		require.ErrorIs(t, err, ErrGated)
		require.False(t, f.Relinquish(block.NewSpan(10, 20)))
	}
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(block.NewSpan(10, 11)), true)
	require.Equal(t, 11, f.allocateOffset(t, "web"))
}

func TestOnlyAReleaseWithoutANamespaceNeedsAnExhaustiveScan(t *testing.T) {
	for attributes, expected := range map[Attributes]bool{{}: true, webAttributes: false, {Kind: container.KindDocker}: false} {
		f := newFixture(t, block.NewSpan(10, 20))
		f.Quarantine.EnableGate(func(bool) {})
		f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true)
		f.allocateWithAttributes(t, "web", attributes)
		f.Release("web")
		require.Equal(t, expected, f.Quarantine.BeginScan().IsExhaustive, "%+v", attributes)
	}
}

// reserveAndUnreserve ends a reservation of prefix at once.
func (f *fixture) reserveAndUnreserve(t *testing.T, prefix netip.Prefix) {
	unreserved := f.Plan()
	reserved, err := unreserved.Apply(block.Change{Reserved: &block.Reservation{Prefix: prefix}})
	require.NoError(t, err)
	f.SetPlan(reserved)
	f.SetPlan(unreserved)
	require.NoError(t, f.CheckInvariants())
}

func TestUnreservedAddressKeepsItsRelease(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 11))
	f.Quarantine.EnableGate(func(bool) {})
	f.allocateWithAttributes(t, "web", webAttributes)
	f.Release("web")
	f.reserveAndUnreserve(t, netip.PrefixFrom(f.Plan().ToAddress(10), 32))
	require.Equal(t, []quarantine.Entry{{Offset: 10, ReleasedID: "web", Namespace: webAttributes.Namespace}}, f.Quarantine.BeginScan().Located)
}

// Work for each address would hold the mutex, and so every request, for most of a second.
func TestUnreservedAddressesPassTogetherAfterALaterScan(t *testing.T) {
	const count = 1 << 19
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/11"), netip.Addr{}, nil)
	require.NoError(t, err)
	f := &fixture{}
	f.Allocator = New(addresses, reuseDelay, f, f)
	f.Quarantine.EnableGate(func(bool) {})
	f.Adopt(block.NewSpan(count, 2*count))
	earlier := f.Quarantine.BeginScan()
	f.reserveAndUnreserve(t, netip.MustParsePrefix("10.40.0.0/13"))
	require.Zero(t, cap(f.quarantined.NewSnapshotBuffer()), "the count of records")
	f.Quarantine.FinishScan(earlier, block.NewSet(), true)
	require.Equal(t, Counts{Owned: count, Gated: count}, f.Counts())
	remaining := f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(block.NewSpan(count, count+1)), true)
	require.Equal(t, []quarantine.Entry{{Offset: count, IsConfigured: true}}, remaining)
	require.Equal(t, Counts{Owned: count, Free: count - 1, Ready: count - 1, Gated: 1}, f.Counts())
	require.NoError(t, f.CheckInvariants())
}

func TestRefusalNamesTheContainerThatMayBeStarting(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 20))
	f.Quarantine.EnableGate(func(bool) {})
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true)
	offset := block.Offset(f.allocateOffset(t, "web"))
	f.MarkStarting("web", time.Second)
	f.Release("web")
	requestAfterScan := func(configured *block.Set) error {
		f.Quarantine.FinishScan(f.Quarantine.BeginScan(), configured, true)
		_, err := f.Allocate(Request{ID: "next", IsClaim: true, Offset: offset})
		require.ErrorIs(t, err, ErrAddressInUse)
		return err
	}
	require.ErrorContains(t, requestAfterScan(block.NewSet()), `"web" may still have been starting`)
	require.ErrorContains(t, requestAfterScan(block.NewSet(block.NewSpan(offset, offset+1))), "is on an interface")
}

func TestReleaseOfAStartingContainerSurvivesARestartButNoReboot(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 20))
	f.Quarantine.EnableGate(func(bool) {})
	f.SetBoot(1)
	f.allocateOffset(t, "web")
	f.MarkStarting("web", time.Second)
	f.Release("web")
	for boot, expectedCount := range map[Boot]int{1: 1, 2: 0} {
		for _, restored := range f.restoreInBoot(t, boot) {
			restored.now += time.Second - 1
			require.Len(t, restored.Quarantine.FinishScan(restored.Quarantine.BeginScan(), block.NewSet(), true), expectedCount)
			restored.now++
			require.Empty(t, restored.Quarantine.FinishScan(restored.Quarantine.BeginScan(), block.NewSet(), true))
		}
	}
}
