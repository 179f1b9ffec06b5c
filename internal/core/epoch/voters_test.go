package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

func TestVoterSelection(t *testing.T) {
	type ids = []hostid.ID
	a1, a2, a3, a4 := createID(1), createID(2), createID(3), createID(4)
	b1, b2, c1 := createForeignID(2, 11), createForeignID(2, 12), createForeignID(3, 21)
	for _, test := range []struct {
		name                                 string
		founderCount                         int
		borrowed, staying, leaving, expected ids
	}{
		{"a silent voter is dropped", 4, nil, ids{a1, a2, a4}, nil, ids{a1, a2, a4}},
		{"a silent third voter stays without a replacement", 3, nil, ids{a2, a3}, nil, ids{a1, a2, a3}},
		{"a silent third voter is replaced by a borrowed one", 3, nil, ids{a1, a2, b1}, nil, ids{a1, a2, b1}},
		{"borrowed voters come from different domains", 1, nil, ids{a1, b1, b2, c1}, nil, ids{a1, b1, c1}},
		{"borrowed voters change only as needed", 1, ids{b1, b2}, ids{a1, b1, b2, c1}, nil, ids{a1, b1, b2}},
		{"a leaving voter is dropped", 2, nil, ids{a2}, ids{a1}, ids{a2}},
		{"a silent second voter is dropped", 3, nil, ids{a1}, ids{a2}, ids{a1}},
		{"one voter stays if all are leaving", 3, nil, nil, ids{a2, a3}, ids{a2}},
		{"borrowed voters replace the last member", 1, ids{b1, b2}, ids{b1, b2, c1}, ids{a1}, ids{b1, b2, c1}},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newHistory(t, test.founderCount, test.borrowed...)
			poll := h.createPoll(a1, a2, a3, a4)
			for _, id := range test.staying {
				poll.Responders[id] = epoch.Responder{}
			}
			for _, id := range test.leaving {
				poll.Responders[id] = epoch.Responder{IsLeaving: true}
			}
			h.decideRound(poll)
			require.Equal(t, epoch.Voters(test.expected), h.Voters)
		})
	}
}

// A write that completed under the previous epoch is held only by that epoch's voters.
func TestPollNeedsMajorityOfPreviousVoters(t *testing.T) {
	h := newHistory(t, 40)
	previous := h.Voters
	h.runRound(previous[:10]...)
	require.Len(t, h.Voters, epoch.MaxVoterCount)
	require.Equal(t, previous[10:], h.Voters[:11])
	require.True(t, h.IsRecentVoter(previous[0].Node))

	answered := paxos.NodeSet{}
	for _, voter := range h.Voters[1:] {
		answered[voter.Node] = true
	}
	require.False(t, h.IsPollQuorum(answered), "only 10 of the 21 previous voters have answered")
	h.runRound()
	require.True(t, h.IsPollQuorum(answered))
	require.False(t, h.IsRecentVoter(previous[0].Node))
}

func TestHalfOfVotersIsNoMajority(t *testing.T) {
	voters := newHistory(t, 4).Voters
	require.False(t, voters.IsMajority(paxos.NodeSet{1: true, 2: true, 99: true}))
	require.True(t, voters.IsMajority(paxos.NodeSet{1: true, 2: true, 3: true}))
}
