package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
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
	return []*mockHost{newMockHost(t, h.entries[:max(h.syncedCount, h.environment.Log.Barrier())]...), newMockHost(t, snapshot.entries...)}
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

func TestStoredPromiseOfAnEarlierReleaseFreezesItsDomain(t *testing.T) {
	ballot := paxos.Ballot{Counter: 1}
	stored := codec.Encode(map[int]any{1: ballot, 2: map[hostid.Domain]paxos.Ballot{1: ballot}, 3: []any{[]any{peerID, 1}}})
	h := newMockHost(t, logEntry{entryRecoveryPromise, stored})
	for _, restarted := range []*mockHost{h, restartBothWays(t, h)[1]} {
		require.Equal(t, []hostid.Domain{1}, restarted.ListFrozenDomains())
		requireNoParticipation(t, restarted)
	}
}

func TestHostTakesNoPartInAClosedDomain(t *testing.T) {
	h := newMockHost(t)
	require.NoError(t, h.replica.StoreClosures(&epoch.Closures{Elements: []epoch.Closure{{ID: 1, Open: []hostid.Domain{2}, Candidate: 2}}}, 1))
	require.Equal(t, []hostid.ID{localID}, h.ListClosedIdentities())
	requireNoParticipation(t, h)
}

func requireNoParticipation(t *testing.T, h *mockHost) {
	for kind, body := range map[messaging.Kind]any{
		messaging.KindPoll: poll{Header: firstHeader}, messaging.KindWriteRequest: createExportRequest(peerID, 110), messaging.KindProposal: h.createProposal(paxos.Ballot{Counter: 9}),
	} {
		require.NoError(t, h.deliverMessage(peerID, kind, body))
		require.Empty(t, h.sent)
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

func TestHostResumesAnIdentityThatItAbandonedUnderTheSameEpoch(t *testing.T) {
	h := newMockHost(t)
	h.identity.createIdentity(h.replica.Epoch(1))
	abandoned := h.identity.ID
	h.identity.abandonIdentity()
	h.identity.createIdentity(h.replica.Epoch(1))
	require.Equal(t, abandoned, h.identity.ID)
	require.Empty(t, h.identity.Abandoned, "the host would publish evidence against itself")
}

func TestOfferToVoteOutlastsTheIdentity(t *testing.T) {
	h, other := newMockHost(t), epoch.NewFirst(foreignID.Domain, "b", nil, []hostid.ID{foreignID})
	h.identity.introduceSelf(other)
	h.identity.createIdentity(h.replica.Epoch(1))
	require.True(t, h.identity.mayBeVoter(other))
}

func TestInheritedEvidenceEndsOnceItsIdentityAnswersAgain(t *testing.T) {
	h, inherited := newMockHost(t), hostid.ID{Domain: 1, Epoch: 1, Node: 9}
	require.False(t, h.identity.inheritEvidence([]hostid.ID{{Domain: 1, Epoch: 1, Node: localID.Node}, fencedID, foreignID}))
	require.True(t, h.identity.inheritEvidence([]hostid.ID{inherited, inherited}))
	for _, expected := range [][]hostid.ID{{inherited}, {}} {
		responders := map[hostid.ID]epoch.Responder{inherited: {Description: &epoch.Member{ID: inherited}}}
		next := h.replica.Epoch(1).ComputeNext(&epoch.PollResult{Checkpoint: h.replica.Ring(), Responders: responders})
		require.NoError(t, h.replica.StoreEpoch(next, 1))
		require.Equal(t, expected, h.identity.Inherited)
	}
}
