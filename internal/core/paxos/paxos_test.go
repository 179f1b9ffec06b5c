package paxos_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

func isMajorityOfThree(nodes paxos.NodeSet) bool { return len(nodes) >= 2 }

func TestAcceptorRefusesLowerBallot(t *testing.T) {
	var acceptor paxos.Acceptor
	low, high := paxos.Ballot{Counter: 1, Nonce: 9}, paxos.Ballot{Counter: 2, Nonce: 1}
	acceptor.Prepare(high)
	acceptor.Prepare(low)
	require.False(t, acceptor.Accept(low, []byte("low")))
	require.Equal(t, paxos.Acceptor{Promised: high}, acceptor)
	require.False(t, paxos.NewProposer(low, isMajorityOfThree).RecordPromise(1, acceptor))
	require.True(t, acceptor.Accept(high, []byte("high")))
}

func TestProposerSelectsValueOfHighestBallot(t *testing.T) {
	ballot := paxos.Ballot{Counter: 5}
	proposer := paxos.NewProposer(ballot, isMajorityOfThree)
	newer := paxos.Acceptor{Promised: ballot, Accepted: paxos.Ballot{Counter: 3}, Value: []byte("newer")}
	proposer.RecordPromise(1, newer)
	proposer.RecordPromise(1, newer)
	require.False(t, proposer.IsPrepared(), "a duplicated promise counts once")
	proposer.RecordPromise(2, paxos.Acceptor{Promised: ballot, Accepted: paxos.Ballot{Counter: 2}, Value: []byte("older")})
	require.True(t, proposer.IsPrepared())
	require.Equal(t, "newer", string(proposer.SelectValue(nil)))
	proposer.RecordPromise(3, paxos.Acceptor{Promised: ballot, Accepted: paxos.Ballot{Counter: 4}, Value: []byte("late")})
	require.Equal(t, "newer", string(proposer.SelectValue(nil)), "a ballot has one value")
}

// Competing proposers reach arbitrary subsets of the acceptors, in any order.
func TestOnlyOneValueIsDecided(t *testing.T) {
	repeatedDecisionCount := 0
	rapid.Check(t, func(t *rapid.T) {
		var acceptors [3]paxos.Acceptor
		var proposers []*paxos.Proposer
		var decided []byte
		for step := range 200 {
			if step%8 == 0 {
				ballot := paxos.Ballot{Counter: uint64(step + rapid.IntRange(1, 20).Draw(t, "counter")), Nonce: uint64(step)}
				proposers = append(proposers[max(0, len(proposers)-2):], paxos.NewProposer(ballot, isMajorityOfThree))
			}
			proposer := rapid.SampledFrom(proposers).Draw(t, "proposer")
			node := hostid.Node(rapid.IntRange(0, 2).Draw(t, "acceptor"))
			if !proposer.IsPrepared() {
				acceptors[node].Prepare(proposer.Ballot())
				proposer.RecordPromise(node, acceptors[node])
				continue
			}
			value := proposer.SelectValue(func() []byte { return []byte{byte(step)} })
			if acceptors[node].Accept(proposer.Ballot(), value) && proposer.RecordAcceptance(node) {
				if decided != nil {
					repeatedDecisionCount++
					require.Equal(t, decided, value)
				}
				decided = value
			}
		}
	})
	require.Positive(t, repeatedDecisionCount)
}
