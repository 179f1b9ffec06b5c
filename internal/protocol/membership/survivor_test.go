package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

func (h *mockHost) closeOwnDomain(t *testing.T) {
	closure := epoch.Closure{ID: 1, Open: []hostid.Domain{foreignID.Domain}, Candidate: foreignID.Domain}
	require.NoError(t, h.replica.StoreClosures(&epoch.Closures{Elements: []epoch.Closure{closure}}, 1))
}

// storeTable stores the next epoch of domain, in which every one of members votes.
func (h *mockHost) storeTable(t *testing.T, domain hostid.Domain, site string, members ...*epoch.Member) *epoch.Epoch {
	next := &epoch.Epoch{Domain: domain, Site: site, Number: 1, Generation: 1, Members: members}
	if previous := h.replica.Epoch(domain); previous != nil {
		next.Number, next.Generation = previous.Number+1, previous.Generation+1
	}
	for _, member := range members {
		next.Voters = append(next.Voters, member.ID)
	}
	require.NoError(t, h.replica.StoreEpoch(next, 1))
	return next
}

func createExports(end block.Offset) ring.Records {
	return createExportRequest(localID, end).Writes[0].Exports
}

func TestClosureKeepsTheProgressOfAnAdmittedIdentityAcrossARestart(t *testing.T) {
	original, notificationCount := newMockHost(t), 0
	original.identity.RequestedEpoch, original.identity.AnsweredEpoch = 3, 2
	original.exports.startExport(createExports(110), func() {})
	original.Membership.Subscribe(func() { notificationCount++ })
	original.closeOwnDomain(t)
	require.Positive(t, notificationCount)
	for _, h := range []*mockHost{original, newMockHost(t, original.entries...)} {
		h.closeOwnDomain(t)
		require.Equal(t, []closedIdentity{{localID, 3, 2, createExports(110)}}, h.identity.Closed)
		require.Empty(t, h.PendingExports())
		require.Zero(t, h.Self())
		require.Equal(t, localID, h.GetNewestOwnerID())
	}
}

func TestOnlyAnAdmittedUnfencedIdentityKeepsItsAddressesAfterAClosure(t *testing.T) {
	pending := newMockHost(t)
	pending.identity.Phase = phasePending
	pending.closeOwnDomain(t)
	require.False(t, pending.identity.hasIdentity())
	require.Empty(t, pending.ListClosedIdentities())

	fenced := newMockHost(t)
	fenced.closeOwnDomain(t)
	fenced.storeTable(t, 1, "a", &epoch.Member{ID: localID, State: epoch.Fenced}, &epoch.Member{ID: peerID})
	require.Empty(t, fenced.ListClosedIdentities())
	require.Zero(t, fenced.GetNewestOwnerID())
}

func TestNewestOwnerIsTheAdmittedOrElseTheLastClosedIdentity(t *testing.T) {
	h, secondID, thirdID := newMockHost(t), hostid.ID{Domain: 2, Epoch: 1, Node: 1}, hostid.ID{Domain: 3, Epoch: 1, Node: 1}
	h.storeTable(t, 2, "b", &epoch.Member{ID: foreignID})
	h.identity.identityRecord = identityRecord{ID: thirdID, Phase: phasePending, Closed: []closedIdentity{{ID: localID}, {ID: secondID}}}
	require.Equal(t, secondID, h.GetNewestOwnerID())
	require.Equal(t, secondID, h.identity.findClosedIdentity(2).ID)
	h.identity.Phase = phaseAdmitted
	require.Equal(t, thirdID, h.GetNewestOwnerID())
}

func TestRecordOfAClosedIdentityIsStaleUnlessItWasAPendingExport(t *testing.T) {
	for end, expected := range map[block.Offset]bool{110: false, 111: true} {
		h := newMockHost(t)
		h.exports.startExport(createExports(110), func() {})
		h.closeOwnDomain(t)
		require.NoError(t, h.replica.MergeRecords(createExports(end), 1))
		require.Equal(t, expected, h.StaleReason() != "", end)
	}
}

func TestRowInAClosedDomainIsComparedWithTheClosedIdentity(t *testing.T) {
	for name, test := range map[string]struct {
		row     epoch.Member
		isStale bool
	}{
		"logged answer":   {epoch.Member{ID: localID, LastAnswered: 2, LastEligible: 3}, false},
		"unlogged answer": {epoch.Member{ID: localID, LastAnswered: 3, LastEligible: 4}, true},
		"unused identity": {epoch.Member{ID: hostid.ID{Domain: 1, Epoch: 5, Node: 1}}, false},
	} {
		h := newMockHost(t)
		h.identity.AnsweredEpoch = 2
		h.closeOwnDomain(t)
		h.identity.ID, h.identity.AnsweredEpoch, test.row.State = hostid.ID{Domain: 2, Epoch: 8, Node: 1}, 9, epoch.Suspended
		require.Equal(t, test.isStale, h.staleness.findUnloggedAction(&epoch.Epoch{Domain: 1, Number: 7}, &test.row) != "", name)
	}
}

func TestHostThatHasLeftOrIsFencedAgainHasNoClosedIdentity(t *testing.T) {
	h, secondID := newMockHost(t), hostid.ID{Domain: 2, Node: localID.Node}
	h.closeOwnDomain(t)
	h.identity.ID, h.identity.Phase = secondID, phaseLeft
	require.Empty(t, h.ListClosedIdentities())
	h.identity.Phase = phaseAdmitted
	require.Equal(t, []hostid.ID{localID}, h.ListClosedIdentities())
	h.storeTable(t, 2, "b", &epoch.Member{ID: secondID, State: epoch.Fenced}, &epoch.Member{ID: foreignID})
	require.Empty(t, h.ListClosedIdentities())
}

func TestFounderTakesNoIdentityInAClosedDomain(t *testing.T) {
	h := newMockHost(t)
	h.identity.identityRecord = identityRecord{}
	h.closeOwnDomain(t)
	h.MarkSynchronized()
	require.Zero(t, h.Self())
}

func TestUnloggedRowInAnOpenDomainIsStaleUnlessItIsFencedOrAbandoned(t *testing.T) {
	h, abandonedID, unknownID := newMockHost(t), hostid.ID{Domain: 2, Epoch: 1, Node: 1}, hostid.ID{Domain: 2, Epoch: 2, Node: 1}
	h.identity.Abandoned = []hostid.ID{abandonedID}
	for row, expected := range map[epoch.Member]bool{
		{ID: unknownID}: true, {ID: unknownID, State: epoch.Fenced}: false, {ID: abandonedID}: false,
		{ID: hostid.ID{Domain: 1, Epoch: 1, Node: 1}, State: epoch.Fenced}: true,
	} {
		require.Equal(t, expected, h.staleness.findUnloggedAction(&epoch.Epoch{Domain: row.ID.Domain, Number: 3}, &row) != "", row)
	}
}

func TestAdoptedRangeMayNameOnlyTheCurrentOrTheClosedIdentity(t *testing.T) {
	closedID := hostid.ID{Domain: 2, Node: localID.Node}
	for owner, expected := range map[hostid.ID]bool{localID: false, closedID: false, foreignID: true, peerID: true} {
		h, records := newMockHost(t), createExportRequest(peerID, 110).Writes[0].Exports
		h.storeTable(t, 2, "b", &epoch.Member{ID: foreignID})
		h.identity.Closed, h.staleness.countAdopted, records[0].Owner = []closedIdentity{{ID: closedID}}, block.Span.Count, owner
		h.staleness.recordLostRanges(replica.Change{MergeResult: ring.MergeResult{Changed: records}})
		h.ConfirmLostRanges()
		require.Equal(t, expected, h.StaleReason() != "", owner)
	}
}

func TestLossOfAnAdoptedRangeWithAnotherExplanationIsNotStale(t *testing.T) {
	for name, explainLoss := range map[string]func(h *mockHost, change *replica.Change){
		"conflict":   func(_ *mockHost, change *replica.Change) { change.Conflicts = []ring.Conflict{{}} },
		"own record": func(_ *mockHost, change *replica.Change) { change.Changed[0].Author = localID },
		"fenced":     func(h *mockHost, _ *replica.Change) { h.identity.ID = fencedID },
	} {
		h, change := newMockHost(t), replica.Change{MergeResult: ring.MergeResult{Changed: createExportRequest(peerID, 110).Writes[0].Exports}}
		h.staleness.countAdopted = block.Span.Count
		explainLoss(h, &change)
		h.staleness.recordLostRanges(change)
		h.ConfirmLostRanges()
		require.Empty(t, h.StaleReason(), name)
	}
}

func TestClosureDoesNotUndoALeave(t *testing.T) {
	h := newMockHost(t)
	h.identity.Phase = phaseLeft
	h.closeOwnDomain(t)
	require.True(t, h.HasLeft())
}
