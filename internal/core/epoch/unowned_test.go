package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
)

func TestTakeoverGivesUnownedAddressesToOneHolder(t *testing.T) {
	h, dead, first, second, owner := newHistory(t, 5), createID(5), createID(1), createID(2), createID(3)
	h.assignRange(0, 100, dead)
	h.assignRange(100, 200, owner)
	h.fenceMembers(dead)
	poll := h.createPoll()
	poll.Responders[first] = epoch.Responder{Unowned: []block.Offset{8, 7, 7, 150, 1 << 31}}
	poll.Responders[second] = epoch.Responder{Unowned: []block.Offset{8, 9}}
	h.decideRound(poll)
	require.Equal(t, first, h.ring.Lookup(7).Owner)
	require.Equal(t, first, h.ring.Lookup(8).Owner)
	require.Equal(t, second, h.ring.Lookup(9).Owner)
	require.Equal(t, owner, h.ring.Lookup(150).Owner)
	addressCount := 0
	for _, record := range h.Records {
		addressCount += record.Count()
	}
	require.Equal(t, 100, addressCount)
	require.Zero(t, h.ring.CountOwned(dead))
}

func TestUnownedAddressesStayListedUntilTheirHolderIsFenced(t *testing.T) {
	h, earlier, later := newHistory(t, 5), createID(4), createID(1)
	poll := h.createPoll()
	poll.Responders[earlier] = epoch.Responder{Unowned: []block.Offset{7}}
	h.decideRound(poll)
	poll = h.createPoll(earlier)
	poll.Responders[later] = epoch.Responder{Unowned: block.NewSet(block.NewSpan(0, epoch.MaxUnownedCount)).ToArray()}
	h.decideRound(poll)
	require.Equal(t, []block.Offset{7}, h.CollectUnowned(earlier).ToArray())
	require.Equal(t, epoch.MaxUnownedCount-1, h.CollectUnowned(later).Count())
	h.fenceMembers(earlier)
	require.Empty(t, h.ListUnowned())
}

func TestTruncatedListDelaysTheTakeoverOfUnlistedAddresses(t *testing.T) {
	h, dead, holder, owner := newHistory(t, 5), createID(5), createID(1), createID(3)
	h.assignRange(0, 100, dead)
	h.fenceMembers(dead)
	poll := h.createPoll()
	poll.Responders[holder] = epoch.Responder{Unowned: block.NewSet(block.NewSpan(90, 90+epoch.MaxUnownedCount)).ToArray()}
	poll.Responders[owner] = epoch.Responder{Unowned: []block.Offset{7}}
	h.decideRound(poll)
	require.Equal(t, 90, h.ring.CountOwned(dead))
	require.False(t, h.NeedsFollowUp, "the list is full")

	h.decideRound(h.createPoll(owner))
	require.Equal(t, 90, h.ring.CountOwned(dead), "the silent member's entry is still truncated")

	poll = h.createPoll()
	poll.Responders[owner] = epoch.Responder{Unowned: []block.Offset{7}}
	h.decideRound(poll)
	require.Equal(t, owner, h.ring.Lookup(7).Owner)
	require.Zero(t, h.ring.CountOwned(dead))
}
