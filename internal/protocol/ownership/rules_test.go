package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
)

func TestAdoptsTakeoversExportsAndGrantsOfEligibleAuthors(t *testing.T) {
	f := newFixture(t)
	readmitted := newRecord(40, 50, 1, 1, selfID, thirdID)
	readmitted.AuthorEpoch = 5
	f.receiveGossip(newTakeover(10, 20, 1, selfID), newRecord(20, 30, 1, 1, selfID, remoteID), newRecord(30, 40, 1, 1, selfID, peerID),
		readmitted, newTakeover(50, 60, 1, peerID))
	f.requireAdopted(10, 50)
}

// An identity whose first admission is incomplete can look retired.
func TestAdoptsNothingBeforeAdmission(t *testing.T) {
	f := newFixture(t)
	f.member.setSelf(hostid.ID{})
	f.receiveGossip(newRecord(20, 30, 1, 1, selfID, remoteID))
	f.requireAdopted()
	f.member.setSelf(selfID)
	f.requireAdopted(20, 30)
}

// A suspended donor's adjacent grants go to the pool, each at its own version.
func TestPoolsGrantsOfSuspendedAuthorSeparately(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newRecord(10, 20, 1, 7, selfID, thirdID), newRecord(20, 30, 2, 1, selfID, thirdID))
	f.requireAdopted()
	pool := hostid.NewPoolID(1)
	require.Equal(t, []ring.Record{setSequence(1, newRecord(10, 20, 1, 8, pool, selfID)), setSequence(1, newRecord(20, 30, 2, 2, pool, selfID))}, f.listRanges())
	require.Len(t, f.entries, int(f.log.Barrier()))
}

func TestKeepsAdoptedGrantAfterItsAuthorIsSuspended(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newRecord(10, 20, 1, 1, selfID, peerID))
	f.storeEpoch(6, 4, newMember(selfID, epoch.Active), newMember(peerID, epoch.Suspended))
	f.restartFromLog().requireAdopted(10, 20)
	f.restartFromSnapshot().requireAdopted(10, 20)
}

func TestGrantSupersedesEveryCoveredVersion(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newRecord(10, 20, 2, 4, selfID, peerID), newRecord(20, 30, 1, 9, selfID, peerID))
	expected := setSequence(1, newRecord(15, 25, 2, 5, peerID, selfID))
	expected.AuthorEpoch = 5
	require.Equal(t, ring.Records{expected}, *f.transferSpan(15, 25, ownership.Recipient{ID: peerID}))
	require.Contains(t, f.listRanges(), expected)
	f.requireAdopted(10, 15, 25, 30)
}

func TestRefusesForbiddenTransfers(t *testing.T) {
	active := ownership.Recipient{ID: peerID}
	for name, testCase := range map[string]struct {
		prepare   func(*fixture)
		recipient ownership.Recipient
	}{
		"held address":       {func(f *fixture) { f.claimAddress("web", 12) }, active},
		"suspended donor":    {func(f *fixture) { f.member.isSuspended = true }, active},
		"suspended exporter": {func(f *fixture) { f.member.isSuspended = true }, ownership.Recipient{ID: remoteID}},
		"stale donor":        {func(f *fixture) { f.member.staleReason = "old copy" }, active},
		"retired recipient":  {nil, ownership.Recipient{ID: hostid.ID{Domain: 2, Epoch: 1, Node: 9}}},
		"unknown domain":     {nil, ownership.Recipient{ID: hostid.ID{Domain: 7, Epoch: 1, Node: 9}}},
		"pool":               {nil, ownership.Recipient{ID: hostid.NewPoolID(1), EligibleEpoch: 5}},
		"self":               {nil, ownership.Recipient{ID: selfID}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.receiveGossip(newTakeover(10, 20, 1, selfID))
			if testCase.prepare != nil {
				testCase.prepare(f)
			}
			require.Empty(t, *f.transferSpan(10, 15, testCase.recipient))
			f.requireAdopted(10, 20)
			require.Equal(t, []ring.Record{newTakeover(10, 20, 1, selfID)}, f.listRanges())
		})
	}
}

func TestGrantsToReadmittedRecipient(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newTakeover(10, 20, 1, selfID))
	require.Len(t, *f.transferSpan(10, 15, ownership.Recipient{ID: thirdID, EligibleEpoch: 5}), 1)
}

func TestExportsToSuspendedHost(t *testing.T) {
	f, suspended := newFixture(t), ownership.Recipient{ID: thirdID, EligibleEpoch: 4}
	f.receiveGossip(newTakeover(10, 20, 1, selfID))
	require.Empty(t, *f.transferSpan(10, 15, suspended), "the record must wait for its quorum write")
	require.Equal(t, selfID, f.state.Ring().Lookup(10).Owner)
	require.Equal(t, ring.Export, f.member.exports[0].Kind())
	f.requireAdopted(15, 20)

	f.storeEpoch(6, 4, newMember(selfID, epoch.Active), newMember(thirdID, epoch.Fenced))
	require.False(t, f.CanTransferTo(suspended))
}

func TestSuspendedHostAdoptsExportOfSuspendedAuthor(t *testing.T) {
	f := newFixture(t)
	f.member.isSuspended = true
	require.True(t, f.CanReceive())
	export := newRecord(10, 20, 1, 1, selfID, thirdID)
	export.AuthorEpoch = 0
	f.receiveGossip(export)
	f.requireAdopted(10, 20)
}

// Neither a coalesce nor a grant raises a generation above that of the own domain's epoch.
func TestCapsGeneration(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newTakeover(10, 20, 1, selfID), newTakeover(20, 30, 3, selfID),
		newRecord(30, 40, 9, 1, selfID, remoteID), newRecord(40, 50, 9, 2, selfID, remoteID))
	require.False(t, f.Coalesce())
	require.Equal(t, []ring.Record{setSequence(1, newRecord(10, 30, 3, 1, selfID, selfID)), setSequence(1, newRecord(30, 50, 9, 3, selfID, selfID))}, f.listRanges())

	granted := *f.restartFromLog().transferSpan(25, 35, ownership.Recipient{ID: peerID})
	require.Len(t, granted, 2)
	require.Equal(t, ring.Version{Generation: 3, Counter: 2}, granted[0].Version)

	f.storeEpoch(6, 10, newMember(selfID, epoch.Active))
	require.True(t, f.Coalesce())
	require.Equal(t, []ring.Record{setSequence(2, newRecord(10, 50, 9, 4, selfID, selfID))}, f.listRanges())
	entryCount := len(f.entries)
	require.True(t, f.Coalesce())
	require.Len(t, f.entries, entryCount)
}

// An export stays out of the ring until its quorum write completes, and is never adopted again.
func TestNeverAdoptsPendingExport(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newTakeover(10, 30, 1, selfID))
	sent := f.transferSpan(20, 30, ownership.Recipient{ID: remoteID})
	require.Empty(t, *sent)
	require.Equal(t, selfID, f.state.Ring().Lookup(25).Owner)
	f.requireAdopted(10, 20)
	f.restartFromLog().requireAdopted(10, 20)
	f.restartFromSnapshot().requireAdopted(10, 20)

	f.receiveGossip(f.member.exports...)
	f.log.RaiseBarrier()
	f.member.finishExport()
	require.Equal(t, ring.Records{setSequence(1, newRecord(20, 30, 1, 1, remoteID, selfID))}, *sent)
}

func TestAdoptsRangeThatIsExportedBackWhileItsExportIsPending(t *testing.T) {
	f := newFixture(t)
	f.receiveGossip(newTakeover(10, 30, 1, selfID))
	f.transferSpan(20, 30, ownership.Recipient{ID: remoteID})
	f.receiveGossip(newRecord(25, 30, 1, 2, selfID, remoteID))
	f.requireAdopted(10, 20, 25, 30)
}

func TestRestartFromEveryLogPrefixAdoptsExactlyTheOwnedAddresses(t *testing.T) {
	f := newFixture(t)
	initialCount := len(f.entries)
	f.receiveGossip(newTakeover(10, 40, 1, selfID), newRecord(40, 50, 1, 1, selfID, peerID), newRecord(60, 70, 1, 1, selfID, thirdID))
	f.transferSpan(10, 20, ownership.Recipient{ID: peerID})
	f.Coalesce()
	f.receiveGossip(newTakeover(30, 35, 3, peerID))
	for entryCount := initialCount; entryCount <= len(f.entries); entryCount++ {
		restarted := startFixture(t, *f.member, f.entries[:entryCount])
		adopted := restarted.local.CopySpace().Owned
		require.Zero(t, adopted.CountInSpan(block.NewSpan(60, 70)))
		for offset := range block.Offset(256) {
			require.Equal(t, restarted.state.Ring().Lookup(offset).Owner == selfID, adopted.Contains(offset), "offset %d after %d entries", offset, entryCount)
		}
	}
}

func TestAdoptsOnlyValidRecordsOfAMessage(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.ReceiveRecords(ring.Records{newRecord(20, 30, 1, 1, selfID, remoteID)}))
	f.requireAdopted(20, 30)
	require.Error(t, f.ReceiveRecords(ring.Records{newTakeover(250, 300, 1, selfID)}))
}

// setSequence numbers record as the given write of the fixture's process.
func setSequence(sequence uint32, record ring.Record) ring.Record {
	record.Incarnation, record.Sequence = 1, sequence
	return record
}
