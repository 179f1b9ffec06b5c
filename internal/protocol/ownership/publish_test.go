package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
)

func TestOnlyAClaimInAnOwnTakeoverIsPublished(t *testing.T) {
	f, claimed := newFixture(t), block.NewSet(block.NewSpan(10, 13))
	expected := []ring.Record{newTakeover(10, 11, 1, selfID), newRecord(11, 12, 1, 1, selfID, peerID), newTakeover(12, 13, 1, peerID)}
	f.receiveGossip(expected...)
	f.member.staleReason = "restored"
	f.PublishClaims(claimed)
	require.Equal(t, expected, f.listRanges())
	f.member.staleReason, expected[0] = "", setSequence(1, newRecord(10, 11, 1, 1, selfID, selfID))
	f.PublishClaims(claimed)
	require.Equal(t, expected, f.listRanges())
}

func TestVectorCoversNeitherAPendingExportNorTheRecordsOfAStaleHost(t *testing.T) {
	for _, staleReason := range []string{"", "restored"} {
		f := newFixture(t)
		f.receiveGossip(newTakeover(10, 30, 1, selfID))
		f.transferSpan(10, 12, ownership.Recipient{ID: remoteID})
		grants, exports := *f.transferSpan(20, 22, ownership.Recipient{ID: peerID}), f.member.exports
		require.Greater(t, grants[0].Sequence, exports[0].Sequence)
		require.Less(t, f.state.Ring().GetCoveredPosition(grants[0].GetWriter()), exports[0].Sequence)
		f.member.exports, f.member.staleReason = nil, staleReason
		f.receiveGossip(exports...)
		require.Equal(t, staleReason == "", f.state.Ring().GetCoveredPosition(grants[0].GetWriter()) == grants[0].Sequence)
		require.Equal(t, staleReason == "", f.CanReceive())
	}
}

func TestEligibleHostOfAnotherDomainNeedsAnExport(t *testing.T) {
	require.True(t, newFixture(t).NeedsExport(ownership.Recipient{ID: remoteID, EligibleEpoch: 5}))
}
