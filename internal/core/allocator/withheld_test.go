package allocator

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
)

// releaseInOrder claims and releases each of offsets, one per second.
func (f *fixture) releaseInOrder(t *testing.T, offsets ...block.Offset) {
	for _, offset := range offsets {
		_, err := f.Allocate(Request{ID: "released", IsClaim: true, Offset: offset})
		require.NoError(t, err)
		f.Release("released")
		f.now += time.Second
	}
}

func TestDeferralKeepsTheReuseDelay(t *testing.T) {
	span := block.NewSpan(10, 13)
	for _, isEnded := range []bool{false, true} {
		f := newFixture(t, span)
		_, err := f.Allocate(Request{ID: "earlier", IsClaim: true, Offset: 10})
		require.NoError(t, err)
		f.releaseInOrder(t, 11)
		f.SetDeferred([]block.Span{span})
		f.Release("earlier")
		if isEnded {
			f.SetDeferred(nil)
		}
		require.NoError(t, f.CheckInvariants())
		require.Len(t, f.ListDelays(block.NewSet(span)), 2, "isEnded=%t", isEnded)
		require.Equal(t, []int{12, 11, 10}, []int{f.allocateOffset(t, "a"), f.allocateOffset(t, "b"), f.allocateOffset(t, "c")}, "isEnded=%t", isEnded)
	}
}

func TestSnapshotKeepsTheReuseDelayOfADeferredAddress(t *testing.T) {
	span := block.NewSpan(10, 12)
	f, restored := newFixture(t, span), newFixture(t)
	f.releaseInOrder(t, 10)
	f.SetDeferred([]block.Span{span})
	f.CaptureSnapshot(func() {}).EmitEntries(func(kind env.EntryKind, payload []byte) { require.NoError(t, restored.Restore(kind, payload)) })
	require.Equal(t, 11, restored.allocateOffset(t, "a"))
}

func TestPinnedAddressesAreReusedInTheOrderOfTheirRelease(t *testing.T) {
	f := newFixture(t)
	for _, offset := range []block.Offset{22, 21, 20} {
		f.PinOnAdoption(offset)
		f.Adopt(block.NewSpan(offset, offset+1))
		if f.now += time.Second; offset == 22 {
			f.now += reuseDelay
		}
	}
	for _, expected := range []block.Offset{22, 21, 20} {
		allocation, err := f.Allocate(Request{ID: fmt.Sprint(expected), AcceptsPinned: true})
		require.NoError(t, err)
		require.Equal(t, expected, allocation.Offset)
	}
}

func TestAddressOfAStaticReservationKeepsItsReuseDelayAfterUnreserve(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 12))
	unreserved := f.Plan()
	reserved, err := unreserved.Apply(block.Change{Reserved: &block.Reservation{Prefix: netip.PrefixFrom(unreserved.ToAddress(10), 32), IsStatic: true}})
	require.NoError(t, err)
	f.SetPlan(reserved)
	f.releaseInOrder(t, 10)
	f.SetPlan(unreserved)
	require.NoError(t, f.CheckInvariants())
	require.Equal(t, []int{11, 10}, []int{f.allocateOffset(t, "a"), f.allocateOffset(t, "b")})
}
