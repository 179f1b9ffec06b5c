package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

func TestTakeoverExcludesReportedExportAndOutranksIt(t *testing.T) {
	h, dead, recipient := newHistory(t, 4), createID(4), createForeignID(2, 9)
	h.assignRange(0, 100, dead)
	h.assignRange(100, 200, createID(3))
	h.fenceMembers(dead)
	require.Empty(t, h.Records)

	export := createRecord(0, 10, ring.Version{Generation: 7, Counter: 1}, dead, recipient)
	poll, digest := h.createPoll(), h.ring.Digest()
	poll.Exports = ring.Records{export, export}
	next := h.ComputeNext(poll)
	takeover := createRecord(10, 100, ring.Version{Generation: 8}, hostid.NewPoolID(ownDomain), createID(3))
	require.Equal(t, ring.Records{export, takeover}, next.Records, "the owner of the adjacent range gets the rest")
	require.Equal(t, digest, h.ring.Digest(), "an undecided epoch changes no ring")
}

func TestTakeoverCoversOnlyOwnPoolAndRetiredIdentities(t *testing.T) {
	h := newHistory(t, 3)
	untouched := []hostid.ID{hostid.NewPoolID(2), createForeignID(2, 9), {Domain: ownDomain, Epoch: 1, Node: 8}, createID(3)}
	for index, owner := range append(untouched, hostid.NewPoolID(ownDomain), createID(7)) {
		h.assignRange(block.Offset(index), block.Offset(index+1), owner)
	}
	h.runRound(createID(3))
	require.Len(t, h.Records, 1)
	require.Equal(t, block.NewSpan(4, 6), h.Records[0].Span)
	require.True(t, h.HasState(h.Records[0].Owner, epoch.Active))
}

func TestTakeoversAreSpreadOverStayingResponders(t *testing.T) {
	h, adjacent, leaving := newHistory(t, 5), createID(1), createID(5)
	for first := block.Offset(0); first < 800; first += 20 {
		h.assignRange(first, first+10, hostid.NewPoolID(ownDomain))
		h.assignRange(first+10, first+20, adjacent)
	}
	poll := h.createPoll()
	poll.Responders[leaving] = epoch.Responder{IsLeaving: true}
	h.decideRound(poll)
	for node, expectedCount := range []int{500, 100, 100, 100, 0} {
		require.Equal(t, expectedCount, h.ring.CountOwned(createID(node+1)))
	}
}

func TestBorrowedVoterTakesOverEmptyDomain(t *testing.T) {
	first, second := createForeignID(2, 8), createForeignID(2, 9)
	h := newHistory(t, 1, first, second)
	h.assignRange(0, 100, createID(1))
	for range 2 {
		poll := h.createPoll(createID(1))
		poll.Evidence[createID(1)] = true
		poll.Responders = map[hostid.ID]epoch.Responder{first: {}, second: {}}
		h.decideRound(poll)
	}
	require.Empty(t, h.Members)
	require.Equal(t, 100, h.ring.CountOwned(first))
}
