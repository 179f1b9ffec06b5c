package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
)

func (h *mockHost) closeOtherDomains(t *testing.T, closureID uint64) {
	closure := epoch.Closure{ID: closureID, Open: []hostid.Domain{localID.Domain}, Candidate: localID.Domain}
	require.NoError(t, h.replica.StoreClosures(&epoch.Closures{Elements: []epoch.Closure{closure}}, 1))
}

func TestReleaseCountsOnlyForItsOwnClosures(t *testing.T) {
	h := newMockHost(t)
	rounds := h.domains.getDomain(localID.Domain).scheduler
	h.closeOtherDomains(t, 1)
	require.NoError(t, h.deliverMessage(peerID, messaging.KindRelease, release{localID.Domain, 1}))
	require.True(t, rounds.holdsRelease())
	h.closeOtherDomains(t, 2)
	require.NoError(t, h.deliverMessage(peerID, messaging.KindRelease, release{localID.Domain, 1}))
	require.False(t, rounds.holdsRelease())
}

func TestReleaseIsForwardedOnlyWithoutALockedRange(t *testing.T) {
	h := newMockHost(t)
	h.closeOtherDomains(t, 1)
	polled := *h.replica.Epoch(localID.Domain)
	require.False(t, h.releases.isTakeoverComplete(&polled))
	polled.Closure = epoch.ClosureProgress{Count: 1, ReleasedCount: 1}
	require.True(t, h.releases.isTakeoverComplete(&polled))
	require.NoError(t, h.replica.MergeRecords(createExportRequest(peerID, 110).Writes[0].Exports, 1))
	require.False(t, h.releases.isTakeoverComplete(&polled))
}

func TestReleaseWithoutItsDomainOrItsClosuresIsIgnored(t *testing.T) {
	h := newMockHost(t)
	h.closeOtherDomains(t, 1)
	rounds := h.domains.getDomain(localID.Domain).scheduler
	for _, message := range []release{{9, 1}, {localID.Domain, 2}} {
		require.NoError(t, h.deliverMessage(peerID, messaging.KindRelease, message))
		require.False(t, rounds.holdsRelease())
	}
	h.closeOtherDomains(t, 2)
	require.False(t, rounds.holdsRelease())
}

func TestRoundsRecordTheClosureAndThenOutrankEveryKnownGeneration(t *testing.T) {
	const closedGeneration = 9
	h := newMockHost(t)
	for range closedGeneration {
		h.storeTable(t, 2, "b", &epoch.Member{ID: foreignID})
	}
	rounds := h.domains.getDomain(localID.Domain).scheduler
	decideRound := func() *epoch.Epoch {
		require.True(t, rounds.needsClosureRound())
		result := &epoch.PollResult{Checkpoint: h.replica.Ring(), Responders: map[hostid.ID]epoch.Responder{localID: {}, peerID: {}}}
		rounds.addClosuresToPoll(result)
		h.identity.AnsweredEpoch = h.replica.Epoch(1).Number
		require.NoError(t, h.replica.StoreEpoch(h.replica.Epoch(1).ComputeNext(result), 1))
		require.False(t, rounds.needsClosureRound())
		return h.replica.Epoch(1)
	}
	h.closeOtherDomains(t, 1)
	require.False(t, decideRound().IsReleased())
	require.NoError(t, h.deliverMessage(peerID, messaging.KindRelease, release{localID.Domain, 1}))
	released := decideRound()
	require.EqualValues(t, closedGeneration+epoch.GenerationGap, released.Generation)

	require.NoError(t, h.replica.StoreClosures(h.replica.Closures().AddOpenDomain(3), 1))
	h.storeTable(t, 3, "c", &epoch.Member{ID: hostid.ID{Domain: 3, Node: 5}})
	h.releases.forwardRelease(released)
	require.EqualValues(t, 1, h.environment.Counters["membership.release_sent"])
	h.closeOtherDomains(t, 2)
	h.releases.forwardRelease(released)
	require.EqualValues(t, 1, h.environment.Counters["membership.release_sent"], "a later closure ends the release")
}

func TestRangeStaysLockedAfterAnUnrelatedRecord(t *testing.T) {
	h := newMockHost(t)
	require.NoError(t, h.replica.MergeRecords(createExportRequest(peerID, 110).Writes[0].Exports, 1))
	h.closeOtherDomains(t, 1)
	h.releases.recordChanges(ring.Records{{Register: ring.Register{Author: peerID, Owner: peerID}}})
	require.True(t, h.releases.hasLockedRange())
}

func TestLateRecordOrPlanOfAClosedDomainNeedsAnotherTakeover(t *testing.T) {
	for _, late := range []string{"nothing", "record", "plan"} {
		h := newMockHost(t)
		h.closeOtherDomains(t, 1)
		switch late {
		case "record":
			require.NoError(t, h.replica.MergeRecords(createExportRequest(peerID, 110).Writes[0].Exports, 1))
		case "plan":
			require.NoError(t, h.replica.StorePlan(&block.Plan{Revision: 1, Domain: foreignID.Domain, Entries: h.replica.Plan().Entries}, 1))
		}
		rounds := h.domains.getDomain(1).scheduler
		require.False(t, rounds.hasReclaimableRange(), late)
		h.replica.Epoch(1).Closure = epoch.ClosureProgress{Count: 1, ReleasedCount: 1}
		require.Equal(t, late != "nothing", rounds.hasReclaimableRange(), late)
	}
}
