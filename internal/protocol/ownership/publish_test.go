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

func TestEligibleHostOfAnotherDomainNeedsAnExport(t *testing.T) {
	require.True(t, newFixture(t).NeedsExport(ownership.Recipient{ID: remoteID, EligibleEpoch: 5}))
}
