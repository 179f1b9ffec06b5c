package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

func TestSilentMemberIsSuspendedUntilItAnswers(t *testing.T) {
	h, id := newHistory(t, 30), createID(30)
	h.runRound()
	require.False(t, h.NeedsFollowUp)
	h.runRound(id)
	require.True(t, h.NeedsFollowUp)
	h.runRound()
	require.False(t, h.NeedsFollowUp)
	require.True(t, h.HasState(id, epoch.Suspended))
	require.Equal(t, [2]uint32{1, 2}, h.getMemberInterval(id))
	require.False(t, h.IsEligible(id, h.Number-1))
	require.True(t, h.IsEligible(id, h.Number), "an admission under the newest epoch makes it eligible")

	poll := h.createPoll()
	poll.Responders[id] = epoch.Responder{Description: &epoch.Member{ID: id, Endpoint: "192.0.2.9:7946"}}
	h.decideRound(poll)
	require.True(t, h.IsEligible(id, 0))
	require.Equal(t, [2]uint32{4, 5}, h.getMemberInterval(id))
	require.Equal(t, "192.0.2.9:7946", h.FindMember(id).Endpoint)
}

func TestAnswerRefutesEvidenceButDoesNotUndoFencing(t *testing.T) {
	h, id := newHistory(t, 5), createID(5)
	poll := h.createPoll()
	poll.Evidence[id] = true
	h.decideRound(poll)
	require.True(t, h.HasState(id, epoch.Active))
	require.Equal(t, []hostid.ID{id}, h.Refuted)

	h.fenceMembers(id)
	poll = h.createPoll(createID(4))
	poll.Responders[id] = epoch.Responder{}
	h.decideRound(poll)
	require.True(t, h.HasState(id, epoch.Fenced))
	require.False(t, h.Voters.Contains(id.Node))
}

func TestReportedAdmissionsExtendIntervals(t *testing.T) {
	h, suspended := newHistory(t, 5), createID(5)
	h.runRound(suspended)
	h.runRound()
	h.runRound()
	joiner, retired := hostid.ID{Domain: ownDomain, Epoch: 3, Node: 6}, hostid.ID{Domain: ownDomain, Epoch: 2, Node: 7}
	require.False(t, h.IsRetired(joiner), "epoch 4 may have missed an admission under epoch 3")
	require.True(t, h.IsRetired(retired))

	poll := h.createPoll()
	poll.Admissions = []epoch.Admission{
		{Member: createMember(suspended), Epoch: 3}, {Member: createMember(retired), Epoch: 3},
		{Member: createMember(joiner), Epoch: 4}, {Member: createMember(joiner), Epoch: 3},
	}
	h.decideRound(poll)
	require.Equal(t, [2]uint32{0, 3}, h.getMemberInterval(suspended))
	require.Equal(t, [2]uint32{3, 4}, h.getMemberInterval(joiner))
	require.True(t, h.HasState(joiner, epoch.Suspended))
	require.True(t, h.IsRetired(retired))
	require.True(t, h.NeedsFollowUp)
}
