package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/ownership"
)

// newQuarantineFixture returns a host that has won an equal-version conflict for
// offsets 15 to 19, one of which its container "web" holds.
func newQuarantineFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.member.setSelf(peerID)
	f.receiveGossip(newRecord(10, 20, 1, 1, peerID, remoteID))
	f.claimAddress("web", 16)
	f.receiveGossip(newRecord(15, 20, 1, 1, selfID, remoteID))
	require.Equal(t, peerID, f.state.Ring().Lookup(16).Owner)
	return f
}

func TestQuarantineSurvivesRestartsUntilCleared(t *testing.T) {
	original := newQuarantineFixture(t)
	beforeRevocation := startFixture(t, *original.member, original.entries[:len(original.entries)-1])
	for _, f := range []*fixture{original.restartFromLog(), original.restartFromSnapshot(), beforeRevocation, original} {
		f.requireAdopted(10, 15)
		conflict := f.ListConflicts()[0]
		require.Equal(t, []string{"web"}, conflict.Containers)
		require.Contains(t, conflict.Message, "10.32.0.15-10.32.0.19")
		require.Contains(t, conflict.Message, selfID.String())
		require.Empty(t, *f.transferSpan(17, 20, ownership.Recipient{ID: selfID}))

		require.Equal(t, 1, f.ClearQuarantine())
		require.Empty(t, f.ListConflicts())
		f.requireAdopted(10, 20)
		f.restartFromLog().requireAdopted(10, 20)
	}
}

func TestQuarantineEndsWhenTheOtherOwnerIsRetired(t *testing.T) {
	f := newQuarantineFixture(t)
	f.storeEpoch(6, 4, newMember(peerID, epoch.Active))
	require.Empty(t, f.ListConflicts())
	f.requireAdopted(10, 20)
}

func TestLoserOfEqualVersionsStopsAllocating(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newRecord(10, 20, 1, 1, selfID, remoteID))
	f.receiveGossip(newRecord(15, 20, 1, 1, peerID, remoteID))
	f.requireAdopted(10, 15)
	require.Len(t, f.ListConflicts(), 1)
	f.ClearQuarantine()
	f.requireAdopted(10, 15)
}

func TestLostRangeRaisesAlarmUntilItsContainerEnds(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newTakeover(10, 20, 1, selfID))
	f.claimAddress("web", 16)
	f.receiveGossip(newTakeover(15, 30, 2, peerID))
	f = f.restartFromLog()
	f.requireAdopted(10, 15)
	require.Len(t, f.ListConflicts(), 1)
	require.Contains(t, f.ListConflicts()[0].Message, `container "web" holds 10.32.0.16`)
	f.local.SetName("web", "shop/web")
	require.Contains(t, f.ListConflicts()[0].Message, `container "shop/web" ("web") holds 10.32.0.16`)

	f.RecordRemoteHolder(16, "a-2", "db")
	require.Len(t, f.ListConflicts(), 1)
	require.Contains(t, f.ListConflicts()[0].Message, `container "db" on host "a-2"`)

	f.local.Release("web")
	require.Empty(t, f.ListConflicts())
	require.Equal(t, 5, f.local.Counts().Free)
}

func TestOwnersAlarmExpiresUnlessRenewed(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newTakeover(10, 20, 1, selfID))
	f.claimAddress("web", 16)
	f.RecordRemoteHolder(16, "a-2", "db")
	f.RecordRemoteHolder(17, "a-2", "cache")
	require.Len(t, f.ListConflicts(), 1)
	f.scheduler.RunNext(ownership.RemoteHolderLifetime)
	require.Empty(t, f.ListConflicts())
}

func TestFencedIdentityLosesEverythingAndNewIdentityKeepsReturnedAddress(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newTakeover(10, 20, 1, selfID))
	f.claimAddress("web", 16)
	startFixture(t, scriptedMembership{}, f.entries).requireAdopted()
	f.member.setSelf(hostid.ID{})
	f.requireAdopted()
	require.Len(t, f.ListConflicts(), 1)

	successorID := hostid.ID{Domain: 1, Epoch: 5, Node: selfID.Node}
	f.member.setSelf(successorID)
	f.requireAdopted()
	f.receiveGossip(newRecord(16, 17, 2, 1, successorID, peerID))
	f.requireAdopted(16, 17)
	require.Zero(t, f.local.Counts().Free)
	require.Empty(t, f.ListConflicts())
}

// A takeover of the pooled range would give the address of "web" to another container.
func TestEndedQuarantineDoesNotPoolAnAdoptedGrant(t *testing.T) {
	for name, endQuarantine := range map[string]func(*fixture){
		"cleared": func(f *fixture) { f.ClearQuarantine() },
		"retired": func(f *fixture) { f.storeEpoch(8, 4, newMember(peerID, epoch.Active)) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.member.setSelf(peerID)
			donorID := hostid.ID{Domain: peerID.Domain, Epoch: 1, Node: 99}
			members := []*epoch.Member{newMember(selfID, epoch.Active), newMember(peerID, epoch.Active), newMember(donorID, epoch.Active)}
			f.storeEpoch(6, 4, members...)
			f.receiveGossip(newRecord(10, 20, 1, 1, peerID, donorID))
			f.claimAddress("web", 16)
			for range 2 {
				f.receiveGossip(newRecord(15, 20, 1, 1, selfID, donorID))
			}
			require.Len(t, f.ListConflicts(), 2, "one quarantine and one container")
			f.storeEpoch(7, 4, members[:2]...)
			f = f.restartFromLog()
			quarantinedCount := len(f.entries)

			endQuarantine(f)
			require.Equal(t, peerID, f.state.Ring().Lookup(16).Owner)
			f.requireAdopted(10, 20)
			for entryCount := quarantinedCount; entryCount <= len(f.entries); entryCount++ {
				restarted := startFixture(t, *f.member, f.entries[:entryCount:entryCount])
				require.Equal(t, peerID, restarted.state.Ring().Lookup(16).Owner, "after %d entries", entryCount)
			}
		})
	}
}
