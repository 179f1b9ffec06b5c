package allocator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
)

var releasedSpan = block.NewSpan(10, 11)

// releaseStartingContainer gates releasedSpan, with a namespace and a configuration timeout that has passed.
func releaseStartingContainer(t *testing.T) *fixture {
	f := newFixture(t, releasedSpan)
	f.Quarantine.EnableGate(func(bool) {})
	f.Quarantine.SetPassSync(func(uint64) { t.Error("the pass of a release with a namespace has started a sync") })
	f.SetBoot(1)
	f.ResumeChangeCount()
	f.allocateWithAttributes(t, "web", webAttributes)
	f.MarkStarting("web", time.Second)
	f.Release("web")
	f.now += time.Second
	return f
}

func TestRestartDoesNotReviveAReleaseThatHasPassedTheGate(t *testing.T) {
	f := releaseStartingContainer(t)
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true)
	restarted := f.restoreInBoot(t, 1)[0]
	// This snapshot precedes the first scan.
	for _, restored := range []*fixture{restarted, restarted.restoreInBoot(t, 1)[1]} {
		ticket := restored.Quarantine.BeginScan()
		require.True(t, ticket.Gated.Contains(releasedSpan.First))
		require.Empty(t, ticket.Attachable)
		entryCount := len(restored.entries)
		require.Empty(t, restored.Quarantine.FinishScan(ticket, block.NewSet(), true))
		require.Len(t, restored.entries, entryCount, "a restart logs no pass twice")
	}
}

func TestRestartChecksTheNamespaceOfARevokedAddressThatWasStillGated(t *testing.T) {
	f := releaseStartingContainer(t)
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(releasedSpan), true)
	f.Revoke(releasedSpan)
	for _, restored := range f.restoreInBoot(t, 1) {
		require.Len(t, restored.Quarantine.BeginScan().Attachable, 1)
	}
}

func TestRestartDoesNotReviveTheReleaseOfADisownedAddressBelowVersion4(t *testing.T) {
	f := releaseStartingContainer(t)
	f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(), true)
	f.Revoke(releasedSpan)
	require.Empty(t, f.restoreInBoot(t, 1)[0].Quarantine.BeginScan().Attachable)
	// A log below cluster version 4 has neither kind of entry.
	f.entries = slices.DeleteFunc(f.entries, func(entry logEntry) bool { return entry.kind == EntryPass || entry.kind == entryChangeCount })
	var violation error
	if len(f.restoreInBoot(t, 1)[0].Quarantine.BeginScan().Attachable) > 0 {
		violation = errors.New("a new interface in the former namespace would make the host claim the address")
	}
	knownbug.ExpectFailure(t, "N406", violation, "would make the host claim the address")
}
