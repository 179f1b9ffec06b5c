package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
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
