package allocator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func TestCleanupHoldKeepsAnAddressInQuarantineAcrossARestart(t *testing.T) {
	f := releaseStartingContainer(t)
	f.SetCleanupHolds(block.NewSet(releasedSpan))
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true)
	_, err := f.Allocate(Request{ID: "next", IsClaim: true, Offset: releasedSpan.First, IsConfigured: true})
	require.ErrorContains(t, err, "published ports")
	for _, restored := range f.restoreInBoot(t, 1) {
		require.Len(t, restored.Quarantine.BeginScan().Attachable, 1)
	}

	f.SetCleanupHolds(block.NewSet())
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true)
	_, err = f.Allocate(Request{ID: "next"})
	require.NoError(t, err)
}
