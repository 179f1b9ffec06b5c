package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// newTrackingHost returns a host whose set of unreported addresses is complete and empty.
func newTrackingHost(t *testing.T) *mockHost {
	h := newMockHost(t)
	h.identity.introduceSelf(h.replica.Epoch(1))
	h.decideWithOwnAnswer(t)
	require.Empty(t, h.unreported.listSpans())
	return h
}

func TestEachConditionAloneMakesAnAnswerBringTheRing(t *testing.T) {
	own, other := epoch.Voters{localID}, epoch.Voters{peerID}
	for name, test := range map[string]struct {
		id                     hostid.ID
		voters, previousVoters epoch.Voters
	}{
		"none":           {localID, other, nil},
		"another domain": {foreignID, other, nil},
		"voter":          {localID, own, nil},
		"previous voter": {localID, other, own},
	} {
		h := newTrackingHost(t)
		require.NoError(t, h.replica.StoreEpoch(&epoch.Epoch{
			Domain: 1, Site: "a", Number: 3, Members: []*epoch.Member{{ID: localID, State: epoch.Suspended}, {ID: peerID}}, Voters: test.voters, PreviousVoters: test.previousVoters,
		}, 1))
		_, isSufficient := h.domains.getDomain(1).responder.listUnreportedRecords(test.id)
		require.Equal(t, name == "none", isSufficient, name)
	}
}

func TestAnswerListsPendingExportsAndCarriesThemUntilARelease(t *testing.T) {
	h := newMockHost(t)
	h.exports.startExport(createExports(110), func() {})
	write := h.exports.pending[0].write
	for _, expected := range [][]storedWrite{nil, {{firstHeader, write}}} {
		h.sent = nil
		h.domains.getDomain(1).responder.sendAnswer(peerID.Node, &poll{Header: firstHeader})
		reply := h.sent[0].(answer)
		require.True(t, reply.HasExportTokens)
		require.Equal(t, []uint64{write.Token}, reply.ExportTokens)
		require.ElementsMatch(t, expected, reply.Writes)
		h.closeOtherDomains(t, 1)
	}
}

func TestReceivedAddressesStayUnreportedUntilARoundDecidesTheAnswer(t *testing.T) {
	h, received := newTrackingHost(t), createExportRequest(peerID, 110).Writes[0].Exports
	received[0].Owner = localID
	require.NoError(t, h.replica.MergeRecords(received, 1))
	for _, step := range []struct {
		number    uint32
		state     epoch.State
		isDecided bool
	}{{3, epoch.Suspended, false}, {2, epoch.Active, false}, {3, epoch.Active, true}} {
		h.unreported.recordFirstAnswer(localID, 2)
		h.unreported.recordChange(replica.Change{Epoch: &epoch.Epoch{Domain: 1, Number: step.number, Members: []*epoch.Member{{ID: localID, State: step.state}}}})
		require.Equal(t, step.isDecided, len(h.unreported.listSpans()) == 0, step)
	}
	h.unreported.startTracking(true, nil)
	require.Equal(t, 10, block.NewSet(h.unreported.listSpans()...).CountInSpan(received[0].Span), "the log omits received addresses")
}

func TestAnswerWithTooManyRecordsBringsTheRing(t *testing.T) {
	h := newTrackingHost(t)
	h.replica.Ring().Grow(4 * maxReportedRecordCount)
	var records ring.Records
	for index := range block.Offset(maxReportedRecordCount + 1) {
		records = append(records, ring.Record{Span: block.NewSpan(2*index, 2*index+1), Register: createExports(110)[0].Register})
	}
	h.replica.Ring().Merge(records...)
	for _, count := range []int{maxReportedRecordCount, maxReportedRecordCount + 1} {
		h.unreported.addRecords(records[:count])
		_, isSufficient := h.unreported.listRecords()
		require.Equal(t, count == maxReportedRecordCount, isSufficient)
	}
}

func TestAnswerCountsOnlyAfterItsRecordsAreMergedAndProveNothingStale(t *testing.T) {
	for author, expected := range map[hostid.ID]bool{peerID: true, localID: false} {
		h, records := newMockHost(t), createExportRequest(author, 110).Writes[0].Exports
		running := h.domains.getDomain(1).coordinator.round
		reply := answer{Header: firstHeader, Ballot: running.proposer.Ballot(), Host: introduction{ID: peerID}, Records: records}
		require.NoError(t, h.deliverMessage(peerID, messaging.KindMemberAnswer, reply))
		require.Equal(t, records[0].Register, h.replica.Ring().Lookup(100))
		require.Equal(t, expected, running.answered[peerID.Node], author)
	}
}

func TestAnswerOfAnOrdinaryMemberCarriesItsUnreportedRecords(t *testing.T) {
	h, granted := newTrackingHost(t), block.NewSpan(10, 12)
	h.replica.Epoch(1).Voters, h.replica.Epoch(1).PreviousVoters = epoch.Voters{peerID}, nil
	h.writeGrant(t, granted)
	h.sent = nil
	h.domains.getDomain(1).responder.sendAnswer(peerID.Node, &poll{Header: createHeader(h.replica.Epoch(1))})
	require.Equal(t, ring.Records{{Span: granted, Register: h.replica.Ring().Lookup(granted.First)}}, h.sent[0].(answer).Records)
}

func TestRestartKeepsNeitherAnIncompleteSetNorDecidedAddresses(t *testing.T) {
	h, granted := newMockHost(t), block.NewSpan(100, 102)
	h.environment.Log.RaiseBarrier()
	for _, restarted := range restartBothWays(t, h) {
		require.False(t, restarted.unreported.isComplete)
	}
	h.unreported.startTracking(false, nil)
	require.True(t, h.unreported.isComplete, "a host without an identity has written nothing")
	h.writeGrant(t, granted)
	h.identity.introduceSelf(h.replica.Epoch(1))
	h.decideWithOwnAnswer(t)
	h.environment.Log.RaiseBarrier()
	for _, restarted := range restartBothWays(t, h) {
		require.NotContains(t, restarted.unreported.listSpans(), granted)
	}
	entryCount := len(h.entries)
	h.unreported.recordChange(replica.Change{Epoch: h.replica.Epoch(1)})
	require.Len(t, h.entries, entryCount, "an unchanged set is not logged again")
}
