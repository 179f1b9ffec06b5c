package bootstrap

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator/clock"
)

// mockHost is the network and the log of a host without a cluster.
type mockHost struct {
	messaging.Network
	founder     *Founder
	handlers    map[messaging.Kind]messaging.Handler
	outputCount uint64
}

func (h *mockHost) Send(hostid.Node, messaging.Kind, any) { h.outputCount++ }

func (h *mockHost) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	h.handlers[kind] = handler
}

func (h *mockHost) Append(env.EntryKind, []byte) uint64 {
	h.outputCount++
	return h.outputCount
}

func newMockHost(t testing.TB) *mockHost {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	h := &mockHost{handlers: make(map[messaging.Kind]messaging.Handler)}
	environment := &env.Environment{
		Loop: clock.NewLoop(&clock.Scheduler{}, 1, func() {}), Random: rand.New(rand.NewPCG(1, 1)), Log: env.NewLog(h),
		Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{},
	}
	h.founder = New(Config{CheckFounding: func() error { return nil }, FindOverlaps: func() overlap.Findings { return nil }}, environment, h, replica.New(addresses, environment.Log))
	h.founder.Start(messaging.Peer{Node: 1, Site: "a"})
	return h
}

// FuzzMessage checks that no message causes a panic, and that a refused one changes nothing.
func FuzzMessage(f *testing.F) {
	founder := newMockHost(f).founder
	ballot := paxos.Ballot{}.Next(founder.environment.Random)
	value := codec.Encode(founder.createFirstState(InitOptions{}, []messaging.Peer{founder.self}))
	f.Add(uint8(messaging.KindInitPoll), codec.Encode(initPoll{Ballot: ballot, Block: founder.replica.Block(), Acceptors: []hostid.Node{1}}))
	f.Add(uint8(messaging.KindInitAnswer), codec.Encode(initAnswer{Ballot: ballot, Peer: messaging.Peer{Node: 3}}))
	f.Add(uint8(messaging.KindInitProposal), codec.Encode(proposal{Ballot: ballot, Value: value}))
	f.Add(uint8(messaging.KindInitProposal), codec.Encode(proposal{Ballot: ballot, Value: codec.Encode(firstState{})}))
	f.Add(uint8(messaging.KindInitAcceptance), codec.Encode(acceptance{Ballot: ballot}))
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		h := newMockHost(t)
		if handler := h.handlers[messaging.Kind(kind)]; handler != nil && handler(2, payload) != nil {
			require.Zero(t, h.outputCount)
		}
	})
}
