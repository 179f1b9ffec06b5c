package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
)

func TestRewriteDuringAnImportKeepsClaimedAndUnclaimedAddressesApart(t *testing.T) {
	f := startFixture(t, scriptedMembership{self: selfID, eligibleEpoch: 5}, nil)
	require.NoError(t, f.state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: f.state.Block(), NeedsImport: true}, gossipLink))
	f.storeEpoch(5, 3, newMember(selfID, epoch.Active))
	f.storeEpoch(5, 9, newMember(remoteID, epoch.Active))
	takeover, claimed, drained := newTakeover(10, 20, 1, selfID), newRecord(20, 21, 1, 1, selfID, remoteID), newRecord(21, 30, 1, 1, selfID, remoteID)
	drained.Version = takeover.Version.NextMarked(true)
	f.receiveGossip(takeover, claimed, drained)
	for hasRun := true; hasRun; {
		hasRun = f.scheduler.RunNext(5 * time.Minute)
	}
	f.RewriteDueRanges()
	require.Equal(t, selfID, f.state.Ring().Lookup(20).Author)
	for offset := block.Offset(10); offset < 30; offset++ {
		require.Equal(t, offset != 20, f.state.Ring().Lookup(offset).Version.IsUnclaimed(), offset)
	}
}
