package allocator

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
)

func TestPendingSearchDelaysOnlyTheReleasesThatNeedIt(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 20))
	f.Quarantine.EnableGate(func(bool) {})
	listRemainingIDs := func(configured ...block.Span) (ids []string) {
		ticket := f.Quarantine.BeginScan()
		ticket.IsSearchPending = true
		for _, entry := range f.Quarantine.FinishScan(ticket, block.NewSet(configured...), true) {
			ids = append(ids, entry.ReleasedID)
		}
		return ids
	}
	require.Empty(t, listRemainingIDs())
	seenOffset := block.Offset(f.allocateOffset(t, "seen"))
	f.allocateOffset(t, "earlier")
	f.allocateOffset(t, "later")
	f.allocateWithAttributes(t, "recorded", webAttributes)
	require.Empty(t, listRemainingIDs(block.NewSpan(seenOffset, seenOffset+1)))

	f.Release("earlier")
	finishSearch := f.Quarantine.BeginSearch()
	for _, id := range []string{"seen", "recorded", "later"} {
		f.Release(id)
	}
	require.Equal(t, []string{"earlier", "later"}, listRemainingIDs())
	finishSearch(true)
	require.Equal(t, []string{"later"}, listRemainingIDs())
	f.Quarantine.BeginSearch()(true)
	require.Empty(t, listRemainingIDs())
}

func TestScanAwaitsTheSearchOnlyForAStartACommandOrARequest(t *testing.T) {
	f := newFixture(t, block.NewSpan(10, 20))
	f.Quarantine.EnableGate(func(bool) {})
	isSearchAwaited := func() bool {
		ticket := f.Quarantine.BeginScan()
		require.True(t, ticket.IsExhaustive)
		ticket.IsSearchPending = true
		f.Quarantine.FinishScan(ticket, block.NewSet(), true)
		return ticket.IsSearchAwaited
	}
	require.True(t, isSearchAwaited())
	f.allocateOffset(t, "unseen")
	f.Release("unseen")
	require.False(t, isSearchAwaited())
	f.Quarantine.AwaitGate(block.NewSet(block.NewSpan(10, 20)), func() {})
	require.True(t, isSearchAwaited())
	f.Quarantine.AwaitScan(func() {})
	require.True(t, isSearchAwaited())
	require.False(t, isSearchAwaited())
}

func TestAddressThatOnlyTheFirstSlowSearchFindsIsNotAllocated(t *testing.T) {
	hidden := block.NewSpan(10, 11)
	f := newFixture(t, hidden)
	f.Quarantine.EnableGate(func(bool) {})
	ticket, finishSearch := f.Quarantine.BeginScan(), f.Quarantine.BeginSearch()
	ticket.IsSearchPending = true
	f.Quarantine.FinishScan(ticket, block.NewSet(), true)
	_, _ = f.Allocate(Request{ID: "web"}) // A refusal is correct.
	finishSearch(true)
	var err error
	if len(f.Quarantine.FinishScan(f.Quarantine.BeginScan(), block.NewSet(hidden), true)) == 0 {
		err = errors.New("offset 10 was allocated before the search found it on an interface")
	}
	knownbug.ExpectFailure(t, "N186", err, "was allocated before the search found it")
}
