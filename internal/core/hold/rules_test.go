package hold

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

// Table takes the tier of an address from the first of its holds.
func TestReasonsAreInDescendingOrderOfTier(t *testing.T) {
	require.True(t, slices.IsSortedFunc(rules[:], func(left, right Rule) int { return int(right.Tier) - int(left.Tier) }))
	require.False(t, slices.ContainsFunc(rules[:], func(rule Rule) bool { return rule.Name == "" }), "a reason has no row")
}

func TestDelayOfAPinnedAddressDoesNotMakeTheQueueGrow(t *testing.T) {
	table := NewTable(time.Hour)
	table.OwnSpan(block.NewSpan(0, 3))
	table.AddHold(Pinned, 0)
	for offset := range block.Offset(3) {
		table.BeginReuseDelay(offset, 0)
	}
	for index := range block.Offset(1000) {
		offset, isFound := table.FindLeastRecentlyReleased(table.CopyFree(TierDelayed))
		require.True(t, isFound)
		require.Equal(t, 1+index%2, offset)
		table.AddHold(Allocated, offset)
		table.BeginReuseDelay(offset, time.Second)
		table.RemoveHold(Allocated, offset)
	}
	require.LessOrEqual(t, len(table.delays.elements), 4)
	table.ExpireReuseDelays(time.Hour)
	require.Equal(t, []block.Offset{1, 2}, table.GetHeld(ReuseDelay).ToArray())
	require.NoError(t, table.CheckInvariants())
}
