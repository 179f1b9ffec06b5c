package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/paxos"
)

func TestVotersRotateToTheLowestNodesThreeAtATime(t *testing.T) {
	h := newHistory(t, 10)
	h.Voters = epoch.Voters{createID(6), createID(7), createID(8), createID(9), createID(10)}
	for _, step := range []struct {
		nodes         []int
		needsFollowUp bool
	}{{[]int{6, 7, 1, 2, 3}, true}, {[]int{1, 2, 3, 4, 5}, true}, {[]int{1, 2, 3, 4, 5}, false}} {
		poll := h.createPoll()
		poll.MaxVoterCount = 5
		h.decideRound(poll)
		var expected epoch.Voters
		for _, node := range step.nodes {
			expected = append(expected, createID(node))
		}
		require.Equal(t, expected, h.Voters)
		require.Equal(t, step.needsFollowUp, h.NeedsFollowUp)
	}
}

func TestBorrowedVoterIsDroppedOnceItsIdentityHasEnded(t *testing.T) {
	borrowed := createForeignID(lostDomain, 9)
	for name, prepare := range map[string]func(poll *epoch.PollResult){
		"running":  func(poll *epoch.PollResult) { poll.Epochs = []*epoch.Epoch{{Domain: otherDomain, Number: 5}} },
		"retired":  func(poll *epoch.PollResult) { poll.Epochs = []*epoch.Epoch{{Domain: lostDomain, Number: 5}} },
		"evidence": func(poll *epoch.PollResult) { poll.Evidence[borrowed] = true },
		"closed":   func(poll *epoch.PollResult) { poll.Closures = createClosures(ownDomain) },
	} {
		h := newHistory(t, 2, borrowed)
		poll := h.createPoll()
		prepare(poll)
		require.Equal(t, name == "running", h.ComputeNext(poll).Voters.Contains(borrowed.Node), name)
	}
}

func TestPollNeedsAMajorityOfTheVotersAndHalfOfThePreviousOnes(t *testing.T) {
	table := &epoch.Epoch{Voters: epoch.Voters{createID(1), createID(2)}, PreviousVoters: epoch.Voters{createID(3), createID(4)}}
	require.True(t, table.IsPollQuorum(paxos.NodeSet{1: true, 2: true, 3: true}))
	require.False(t, table.IsPollQuorum(paxos.NodeSet{1: true, 3: true, 4: true}))
	require.False(t, table.IsPollQuorum(paxos.NodeSet{1: true, 2: true}))
}
