package allocator

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
)

var releasedSpan = block.NewSpan(10, 11)

// releaseStartingContainer gates releasedSpan, with a namespace and a configuration timeout.
func releaseStartingContainer(t *testing.T, hasChangeCounts bool) *fixture {
	f := newFixture(t, releasedSpan)
	f.EnableGate(func(bool) {})
	f.SetPassSync(func(uint64) { t.Error("the pass of a release with a namespace has started a sync") })
	f.SetBoot(1)
	f.SaveAttributes()
	if hasChangeCounts {
		f.ResumeChangeCount()
	}
	f.allocateWithAttributes(t, "web", webAttributes)
	f.MarkStarting("web", time.Second)
	f.Release("web")
	return f
}

func TestRestartDoesNotReviveAReleaseThatHasPassedTheGate(t *testing.T) {
	f := releaseStartingContainer(t, true)
	f.FinishScan(f.BeginScan(), block.NewSet(), true)
	restarted := f.restoreInBoot(t, 1)[0]
	// This snapshot precedes the first scan.
	for _, restored := range []*fixture{restarted, restarted.restoreInBoot(t, 1)[1]} {
		require.Empty(t, restored.ListStarting())
		ticket := restored.BeginScan()
		require.True(t, ticket.Gated.Contains(releasedSpan.First))
		require.Empty(t, ticket.Attachable)
		entryCount := len(restored.entries)
		restored.FinishScan(ticket, block.NewSet(), true)
		require.Len(t, restored.entries, entryCount, "a restart logs no pass twice")
	}
}

func TestRestartChecksTheNamespaceOfARevokedAddressThatWasStillGated(t *testing.T) {
	for _, hasChangeCounts := range []bool{true, false} {
		f := releaseStartingContainer(t, hasChangeCounts)
		f.FinishScan(f.BeginScan(), block.NewSet(releasedSpan), true)
		f.Revoke(releasedSpan)
		for _, restored := range f.restoreInBoot(t, 1) {
			require.Len(t, restored.BeginScan().Attachable, 1)
		}
	}
}

func TestRestartDoesNotReviveTheReleaseOfADisownedAddressBelowVersion4(t *testing.T) {
	f := releaseStartingContainer(t, false)
	f.FinishScan(f.BeginScan(), block.NewSet(), true)
	f.Revoke(releasedSpan)
	restored := f.restoreInBoot(t, 1)[0]
	require.Empty(t, restored.ListStarting())
	var violation error
	if len(restored.BeginScan().Attachable) > 0 {
		violation = errors.New("a new interface in the former namespace would make the host claim the address")
	}
	knownbug.ExpectFailure(t, "N406", violation)
}
