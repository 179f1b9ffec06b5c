package refill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill/refilltest"
)

func TestClaimAndLeaveTriggerTheDeletionOfFlows(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 4)
	local := cluster.Hosts[3].Node.Allocator
	offsets := local.CopySpace().Ready.ToArray()[:2]
	var deleted []block.Offset
	local.SetFlowDeleter(func(held *block.Set, done func()) {
		for _, offset := range held.ToArray() {
			require.Equal(t, 1, local.CountOwned(block.NewSpan(offset, offset+1)))
			local.SetFlowHold(offset, false)
			deleted = append(deleted, offset)
		}
		done()
	})
	for _, offset := range offsets {
		local.SetFlowHold(offset, true)
	}
	require.NoError(t, cluster.Hosts[0].Claim(offsets[0]).Wait().Err)
	require.Equal(t, offsets[:1], deleted)
	require.NoError(t, cluster.Hosts[3].Leave().Wait().Err)
	require.Equal(t, offsets, deleted)
}
