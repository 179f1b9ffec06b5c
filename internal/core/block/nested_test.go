package block_test

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func TestSharedReservationInsideAStaticOne(t *testing.T) {
	first, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	applyChange := func(plan *block.Plan, change block.Change, expected ...block.Reservation) *block.Plan {
		next, err := plan.Apply(change)
		require.NoError(t, err)
		require.NoError(t, next.Validate())
		require.Equal(t, expected, next.ListReservations())
		repeated, err := next.Apply(change)
		require.NoError(t, err)
		require.Same(t, next, repeated)
		return next
	}
	wider := block.Reservation{Prefix: netip.MustParsePrefix("10.32.0.16/28"), IsStatic: true}
	shared := block.Reservation{Prefix: netip.MustParsePrefix("10.32.0.16/32"), IsStatic: true, IsShared: true}
	plan := applyChange(block.NewPlan(first), block.Change{Reserved: &wider}, wider)
	plan = applyChange(plan, block.Change{Reserved: &shared}, wider, shared)

	applyChange(plan, block.Change{Unreserved: shared.Prefix, IsNested: true}, wider)
	applyChange(plan, block.Change{Unreserved: wider.Prefix}, shared)
	applyChange(plan, block.Change{Reserved: &block.Reservation{Prefix: wider.Prefix}}, block.Reservation{Prefix: wider.Prefix})
}
