package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
)

func TestReplayAcceptsAQuarantineInADroppedBlock(t *testing.T) {
	f := newFixture(t)
	restoreQuarantine := func(first block.Offset) error {
		return f.Restore(env.OwnershipEntries, codec.Encode(map[int]block.Span{1: block.NewSpan(first, first+8)}))
	}
	require.NoError(t, restoreQuarantine(f.state.Plan().Size()))
	require.Error(t, restoreQuarantine(block.MaxPlanSize))
}
