package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
)

func TestVoterIgnoresWriteOfFencedHost(t *testing.T) {
	h := newMockHost(t)
	require.NoError(t, h.deliverMessage(fencedID, messaging.KindWriteRequest, createExportRequest(fencedID, 110)))
	require.Empty(t, h.sent)
}

// restartBothWays returns h restarted from the entries before its barrier, and from its snapshot.
func restartBothWays(t *testing.T, h *mockHost) []*mockHost {
	var snapshot mockHost
	h.EmitSnapshot(func(kind env.EntryKind, payload []byte) { snapshot.Append(kind, payload) })
	return []*mockHost{newMockHost(t, h.entries[:h.environment.Log.Barrier()]...), newMockHost(t, snapshot.entries...)}
}

func TestRestartedVoterReportsItsWritesAndVote(t *testing.T) {
	h := newMockHost(t)
	request, proposed := createExportRequest(peerID, 110), h.createProposal(paxos.Ballot{Counter: 5})
	require.NoError(t, h.deliverMessage(peerID, messaging.KindWriteRequest, request))
	require.NoError(t, h.deliverMessage(peerID, messaging.KindProposal, proposed))
	for _, restarted := range restartBothWays(t, h) {
		require.NoError(t, restarted.deliverMessage(peerID, messaging.KindPoll, poll{Header: firstHeader, Ballot: paxos.Ballot{Counter: 4}}))
		reply := restarted.sent[0].(answer)
		require.Equal(t, []storedWrite{{firstHeader, request.Writes[0]}}, reply.Writes)
		require.Equal(t, &paxos.Acceptor{Promised: proposed.Ballot, Accepted: proposed.Ballot, Value: proposed.Value}, reply.Vote)
	}
}

func TestRecoveryPromiseFreezesDomainAcrossRestart(t *testing.T) {
	h := newMockHost(t)
	require.True(t, h.AcceptsFrom(peerID.Node))
	require.NoError(t, h.deliverMessage(peerID, messaging.KindWriteRequest, createExportRequest(peerID, 110)))
	freeze := livenessRequest{Freeze: &FreezeRequest{Ballot: paxos.Ballot{Counter: 1}, Domains: []hostid.Domain{1}, Destroyed: []hostid.ID{peerID}}}
	require.NoError(t, h.deliverMessage(foreignID, messaging.KindLivenessRequest, freeze))
	for _, restarted := range restartBothWays(t, h) {
		require.False(t, restarted.AcceptsFrom(peerID.Node))
		require.NoError(t, restarted.deliverMessage(foreignID, messaging.KindLivenessRequest, freeze))
		require.Len(t, restarted.sent[0].(LivenessAnswer).Writes, 1, "the export may have completed")
		for kind, body := range map[messaging.Kind]any{
			messaging.KindPoll: poll{Header: firstHeader}, messaging.KindWriteRequest: createExportRequest(peerID, 110), messaging.KindProposal: h.createProposal(paxos.Ballot{Counter: 9}),
		} {
			require.NoError(t, restarted.deliverMessage(peerID, kind, body))
			require.Empty(t, restarted.sent)
		}
	}
}

func TestFullTableRefusesOnlyFirstAdmissions(t *testing.T) {
	h := newMockHost(t)
	members := []*epoch.Member{{ID: localID}, {ID: peerID, State: epoch.Suspended}}
	for node := range hostid.Node(epoch.MaxTableBytes / epoch.MaxFieldBytes) {
		members = append(members, &epoch.Member{ID: hostid.ID{Domain: 1, Node: 100 + node}, Name: string(make([]byte, epoch.MaxFieldBytes))})
	}
	full := epoch.NewFirst(1, "a", members, nil)
	full.Number, h.identity.AnsweredEpoch = 2, 1
	require.NoError(t, h.replica.StoreEpoch(full, 1))
	for sender, expectedTokenCount := range map[hostid.ID]int{peerID: 1, {Domain: 1, Epoch: 2, Node: 9}: 0} {
		request := writeRequest{Header: createHeader(full), Sender: sender, Writes: []quorumWrite{{Token: uint64(sender.Node), Admission: &epoch.Member{ID: sender}}}}
		require.NoError(t, h.deliverMessage(sender, messaging.KindWriteRequest, request))
		require.Len(t, h.sent[0].(writeAcknowledgement).Tokens, expectedTokenCount)
	}
}

func TestUnreportedRecordIsDurableBeforeItIsPassedOn(t *testing.T) {
	h := newMockHost(t)
	recovered := *h.replica.Epoch(1)
	recovered.Number, recovered.Absence, h.identity.AnsweredEpoch = 2, epoch.Absence{Since: 2, Nodes: []hostid.Node{foreignID.Node}}, 1
	require.NoError(t, h.replica.StoreEpoch(&recovered, 1))
	require.NoError(t, h.replica.MergeRecords(createExportRequest(peerID, 120).Writes[0].Exports, 1))
	require.Less(t, h.environment.Log.Barrier(), uint64(len(h.entries)), "an active host's record is on that host's disk")
	export := createExportRequest(fencedID, 110).Writes[0].Exports
	export[0].Version.Counter++
	require.NoError(t, h.replica.MergeRecords(export, 1))
	require.Equal(t, uint64(len(h.entries)), h.environment.Log.Barrier())
}

func TestHostResumesAnIdentityThatItAbandonedUnderTheSameEpoch(t *testing.T) {
	h := newMockHost(t)
	h.identity.createIdentity(h.replica.Epoch(1))
	abandoned := h.identity.ID
	h.identity.abandonIdentity()
	h.identity.createIdentity(h.replica.Epoch(1))
	require.Equal(t, abandoned, h.identity.ID)
	require.Empty(t, h.identity.Abandoned, "the host would publish evidence against itself")
}
