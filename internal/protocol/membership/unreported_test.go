package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

func (h *mockHost) writeGrant(t *testing.T, span block.Span) {
	register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: localID, Owner: peerID, AuthorEpoch: 1}
	require.NoError(t, h.replica.WriteRecords(ring.Records{{Span: span, Register: register}}))
}

func (h *mockHost) decideWithOwnAnswer(t *testing.T) {
	poll := &epoch.PollResult{Checkpoint: h.replica.Ring(), Responders: map[hostid.ID]epoch.Responder{localID: {}, peerID: {}}}
	require.NoError(t, h.replica.StoreEpoch(h.replica.Epoch(1).ComputeNext(poll), 1))
}

func TestOnlyTheFirstAnswerUnderAnEpochCountsAsDecided(t *testing.T) {
	h := newMockHost(t)
	early, late := block.NewSpan(10, 12), block.NewSpan(20, 22)
	h.writeGrant(t, early)
	h.identity.introduceSelf(h.replica.Epoch(1))
	h.writeGrant(t, late)
	h.identity.introduceSelf(h.replica.Epoch(1))
	h.decideWithOwnAnswer(t)
	remaining := block.NewSet(h.unreported.listSpans()...)
	require.Zero(t, remaining.CountInSpan(early))
	require.Equal(t, late.Count(), remaining.CountInSpan(late))
}

func TestUpgradedHostAnswersWithItsRingUntilARoundHasDecidedThat(t *testing.T) {
	h := newMockHost(t)
	h.identity.introduceSelf(h.replica.Epoch(1))
	_, isSufficient := h.unreported.listRecords()
	require.False(t, isSufficient)
	h.decideWithOwnAnswer(t)
	_, isSufficient = h.unreported.listRecords()
	require.True(t, isSufficient)

	// The restarted host's ring lacks this grant, so only the logged set can supply its span.
	granted := block.NewSpan(100, 102)
	h.writeGrant(t, granted)
	h.environment.Log.RaiseBarrier()
	for _, restarted := range restartBothWays(t, h) {
		require.True(t, restarted.unreported.isComplete)
		require.Contains(t, restarted.unreported.listSpans(), granted)
	}
}

// A crash loses the merge of a completed export, which its recipient then rewrites. No
// record names the host any more, and the voters may have answered before they stored the export.
func TestExportThatIsPendingAtARestartStaysUnreported(t *testing.T) {
	h := newMockHost(t)
	h.identity.introduceSelf(h.replica.Epoch(1))
	h.decideWithOwnAnswer(t)
	exports := createExportRequest(localID, 102).Writes[0].Exports
	h.Export(exports, nil)

	restarted := newMockHost(t, h.entries...)
	rewritten := ring.Register{Version: exports[0].Version.Next(), Author: foreignID, Owner: foreignID}
	require.NoError(t, restarted.replica.MergeRecords(ring.Records{{Span: exports[0].Span, Register: rewritten}}, 1))
	require.Empty(t, restarted.PendingExports())
	require.Contains(t, newMockHost(t, append(h.entries, restarted.entries...)...).unreported.listSpans(), exports[0].Span)
}

// As above, with a decided answer before the rewritten record arrives. The next round omits
// the export, which is no longer pending, so the host's answer must bring that record.
func TestExportThatIsPendingAtAnAnswerStaysUnreported(t *testing.T) {
	h := newMockHost(t)
	exports := createExportRequest(localID, 102).Writes[0].Exports
	h.Export(exports, nil)
	h.identity.introduceSelf(h.replica.Epoch(1))
	h.decideWithOwnAnswer(t)

	rewritten := ring.Record{Span: exports[0].Span, Register: ring.Register{Version: exports[0].Version.Next(), Author: foreignID, Owner: foreignID}}
	require.NoError(t, h.replica.MergeRecords(ring.Records{rewritten}, 1))
	require.Empty(t, h.PendingExports())
	records, isSufficient := h.unreported.listRecords()
	require.True(t, isSufficient)
	require.Contains(t, records, rewritten)
}
