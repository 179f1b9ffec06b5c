package allocator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
)

func TestEveryPrefixOfTheLogPinsOnlyTheAnswersToRequests(t *testing.T) {
	const refused, old, answered, recent block.Offset = 10, 11, 20, 12
	f := newFixture(t)
	_, cancel := f.PinOnAdoption(refused)
	cancel()
	f.PinOnAdoption(old)
	f.PinOnAdoption(answered)
	f.now += PinLifetime
	f.PinOnAdoption(recent)
	f.Adopt(block.NewSpan(10, 16))
	f.Adopt(block.NewSpan(answered, answered+1))
	require.Equal(t, []block.Offset{recent, answered}, f.CopySpace().Pinned.ToArray())

	restored := newFixture(t)
	for _, entry := range f.entries {
		require.NoError(t, restored.Restore(entry.kind, entry.payload))
		require.NoError(t, restored.CheckInvariants())
		space := restored.CopySpace()
		require.Equal(t, f.CopySpace().Pinned.CopyIntersection(space.Owned).ToArray(), space.Pinned.ToArray())
	}
}

func TestExpiredPinIsTheLastChoiceAndNeedsNoSearch(t *testing.T) {
	const expired, running, ordinary block.Offset = 10, 11, 12
	f := newFixture(t)
	f.Adopt(block.NewSpan(expired, ordinary+1))
	for id, offset := range map[string]block.Offset{"expired": expired, "running": running} {
		_, err := f.Allocate(Request{ID: id, IsClaim: true, IsStatic: true, Offset: offset})
		require.NoError(t, err)
	}
	f.Release("expired")
	f.now += PinLifetime
	f.Release("running")
	for _, expected := range []block.Offset{ordinary, expired} {
		allocation, err := f.Allocate(Request{ID: fmt.Sprint(expected)})
		require.NoError(t, err)
		require.Equal(t, expected, allocation.Offset)
	}
	f.now += PinLifetime - time.Second
	_, err := f.Allocate(Request{ID: "refused"})
	require.ErrorIs(t, err, ErrNoSpace, "the lifetime begins with the release")
}
