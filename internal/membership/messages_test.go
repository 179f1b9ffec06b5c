package membership

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/block"
	"ringlet/internal/codec"
	"ringlet/internal/env"
	"ringlet/internal/epoch"
	"ringlet/internal/hostid"
	"ringlet/internal/messaging"
	"ringlet/internal/paxos"
	"ringlet/internal/replica"
	"ringlet/internal/ring"
	"ringlet/internal/simulator/clock"
)

var (
	localID   = hostid.ID{Domain: 1, Node: 1}
	peerID    = hostid.ID{Domain: 1, Node: 2}
	fencedID  = hostid.ID{Domain: 1, Node: 3}
	foreignID = hostid.ID{Domain: 2, Node: 4}
)

// mockHost is the network and the log of one voter that has just started a round.
type mockHost struct {
	messaging.Network
	*Membership
	scheduler clock.Scheduler
	handlers  map[messaging.Kind]messaging.Handler
	sent      []any
	entries   []logEntry
}

type logEntry struct {
	kind    env.EntryKind
	payload []byte
}

func (h *mockHost) Send(_ hostid.Node, _ messaging.Kind, body any)                { h.sent = append(h.sent, body) }
func (h *mockHost) Broadcast(messaging.Scope, messaging.Kind, any)                {}
func (h *mockHost) Multicast(messaging.Scope, []hostid.Node, messaging.Kind, any) {}
func (h *mockHost) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	h.handlers[kind] = handler
}
func (h *mockHost) Subscribe(messaging.Observer)         {}
func (h *mockHost) Neighbors() []messaging.Peer          { return nil }
func (h *mockHost) CloseLinks(func(messaging.Peer) bool) {}

func (h *mockHost) Append(kind env.EntryKind, payload []byte) uint64 {
	h.entries = append(h.entries, logEntry{kind, slices.Clone(payload)})
	return uint64(len(h.entries))
}

func newMockHost(t testing.TB, restored ...logEntry) *mockHost {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	h := &mockHost{handlers: make(map[messaging.Kind]messaging.Handler)}
	environment := &env.Environment{
		Loop: clock.NewLoop(&h.scheduler, 1, func() {}), Random: rand.New(rand.NewPCG(1, 1)), Log: env.NewLog(h),
		Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{},
	}
	state := replica.New(addresses, environment.Log)
	h.Membership = New(environment, h, state)
	first := epoch.NewFirst(1, "a", []*epoch.Member{{ID: localID}, {ID: peerID}, {ID: fencedID, State: epoch.Fenced}}, nil)
	epoch.DivideBlock(addresses, []*epoch.Epoch{first})
	require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, 1))
	require.NoError(t, state.StoreEpoch(first, 1))
	h.identity = identity{ID: localID, Phase: phaseAdmitted}
	for _, entry := range restored {
		if entry.kind&env.ComponentMask == env.MembershipEntries {
			require.NoError(t, h.Restore(entry.kind, entry.payload))
		}
	}
	h.Start(messaging.Peer{Node: localID.Node, Site: "a"})
	h.getDomain(1).startRound()
	return h
}

func (h *mockHost) deliverMessage(from hostid.ID, kind messaging.Kind, body any) error {
	h.sent = nil
	return h.handlers[kind](from.Node, codec.Encode(body))
}

var firstHeader = header{Domain: 1, Epoch: 1}

func createExportRequest(sender hostid.ID, end block.Offset) writeRequest {
	register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: sender, Owner: foreignID}
	exports := ring.Records{{Span: block.NewSpan(100, end), Register: register}}
	return writeRequest{Header: firstHeader, Sender: sender, Writes: []quorumWrite{{Token: 7, Exports: exports}}}
}

func (h *mockHost) createProposal(ballot paxos.Ballot) proposal {
	first := h.replica.Epoch(1)
	return proposal{firstHeader, ballot, codec.Encode(first.ComputeDelta(first.ComputeNext(&epoch.PollResult{Checkpoint: h.replica.Ring()})))}
}

func TestMalformedMessageChangesNothing(t *testing.T) {
	admission := writeRequest{Header: firstHeader, Sender: peerID, Writes: []quorumWrite{{Admission: &epoch.Member{ID: foreignID}}}}
	for _, test := range []struct {
		expected string
		kind     messaging.Kind
		body     any
	}{
		{"decode", kindPoll, "text"},
		{"outside a block", kindWriteRequest, createExportRequest(peerID, 257)},
		{"not an identity of that node", kindWriteRequest, createExportRequest(localID, 110)},
		{"requests the admission of", kindWriteRequest, admission},
		{"not an identity of that node", kindAnswer, answer{Host: introduction{ID: localID}}},
		{"describes host", kindProbeAnswer, probeAnswer{Host: introduction{peerID, epoch.Responder{Description: &epoch.Member{ID: localID}}}}},
		{"checksum", kindProposal, proposal{Header: firstHeader, Value: codec.Encode(epoch.Delta{Domain: 1, Number: 2})}},
		{"exceeds the limit", kindDomainRequest, domainRequest{Site: string(make([]byte, 1025))}},
	} {
		h := newMockHost(t)
		entryCount := len(h.entries)
		require.ErrorContains(t, h.deliverMessage(peerID, test.kind, test.body), test.expected)
		require.Len(t, h.entries, entryCount)
		require.Empty(t, h.sent)
	}
}

func TestVoterIgnoresWriteOfFencedHost(t *testing.T) {
	h := newMockHost(t)
	require.NoError(t, h.deliverMessage(fencedID, kindWriteRequest, createExportRequest(fencedID, 110)))
	require.Empty(t, h.sent)
}

// restartBothWays returns h restarted from the entries before its barrier, and from its snapshot.
func restartBothWays(t *testing.T, h *mockHost) []*mockHost {
	var snapshot mockHost
	h.Snapshot(func(kind env.EntryKind, payload []byte) { snapshot.Append(kind, payload) })
	return []*mockHost{newMockHost(t, h.entries[:h.environment.Log.Barrier()]...), newMockHost(t, snapshot.entries...)}
}

func TestRestartedVoterReportsItsWritesAndVote(t *testing.T) {
	h := newMockHost(t)
	request, proposed := createExportRequest(peerID, 110), h.createProposal(paxos.Ballot{Counter: 5})
	require.NoError(t, h.deliverMessage(peerID, kindWriteRequest, request))
	require.NoError(t, h.deliverMessage(peerID, kindProposal, proposed))
	for _, restarted := range restartBothWays(t, h) {
		require.NoError(t, restarted.deliverMessage(peerID, kindPoll, poll{Header: firstHeader, Ballot: paxos.Ballot{Counter: 4}}))
		reply := restarted.sent[0].(answer)
		require.Equal(t, []storedWrite{{firstHeader, request.Writes[0]}}, reply.Writes)
		require.Equal(t, &paxos.Acceptor{Promised: proposed.Ballot, Accepted: proposed.Ballot, Value: proposed.Value}, reply.Vote)
	}
}

func TestRecoveryPromiseFreezesDomainAcrossRestart(t *testing.T) {
	h := newMockHost(t)
	require.True(t, h.AcceptsFrom(peerID.Node))
	require.NoError(t, h.deliverMessage(peerID, kindWriteRequest, createExportRequest(peerID, 110)))
	freeze := probe{Freeze: &freezeRequest{Ballot: paxos.Ballot{Counter: 1}, Domains: []hostid.Domain{1}, Destroyed: []hostid.ID{peerID}}}
	require.NoError(t, h.deliverMessage(foreignID, kindProbe, freeze))
	for _, restarted := range restartBothWays(t, h) {
		require.False(t, restarted.AcceptsFrom(peerID.Node))
		require.Empty(t, restarted.getDomain(1).voter.writes)
		for kind, body := range map[messaging.Kind]any{
			kindPoll: poll{Header: firstHeader}, kindWriteRequest: createExportRequest(peerID, 110), kindProposal: h.createProposal(paxos.Ballot{Counter: 9}),
		} {
			require.NoError(t, restarted.deliverMessage(peerID, kind, body))
			require.Empty(t, restarted.sent)
		}
	}
}

// FuzzMessage checks that no message causes a panic, that a refused one changes
// nothing, and that the log can be replayed after an accepted one.
func FuzzMessage(f *testing.F) {
	h := newMockHost(f)
	ballot, request := h.getDomain(1).round.proposer.Ballot(), createExportRequest(peerID, 110)
	host := introduction{peerID, epoch.Responder{Description: &epoch.Member{ID: peerID, Name: "peer"}}}
	writes := []storedWrite{{firstHeader, request.Writes[0]}, {firstHeader, quorumWrite{Admission: &epoch.Member{ID: hostid.ID{Domain: 1, Epoch: 1, Node: 9}}}}}
	for kind, body := range map[messaging.Kind]any{
		kindWriteRequest:         request,
		kindWriteAcknowledgement: writeAcknowledgement{firstHeader, []uint64{7}},
		kindPoll:                 poll{firstHeader, ballot, true, true},
		kindAnswer:               answer{firstHeader, ballot, host, writes, &paxos.Acceptor{Promised: ballot}},
		kindProposal:             h.createProposal(ballot),
		kindAcceptance:           acceptance{firstHeader, ballot, ballot},
		kindNotice:               notice{firstHeader, true, []hostid.ID{peerID}, true},
		kindResume:               resume{},
		kindDomainRequest:        domainRequest{Site: "b"},
		kindProbe:                probe{1, &freezeRequest{ballot, []hostid.Domain{1}, []hostid.ID{peerID}, []uint64{1}}},
		kindProbeAnswer:          probeAnswer{Host: host, Writes: writes},
		kindInitPoll:             initPoll{ballot, h.replica.Block(), []hostid.Node{1}},
		kindInitAnswer:           initAnswer{Ballot: ballot, Peer: messaging.Peer{Node: peerID.Node}},
		kindInitProposal:         proposal{Value: codec.Encode(firstState{h.replica.Genesis(), h.replica.Epochs()})},
		kindInitAcceptance:       acceptance{Ballot: ballot},
	} {
		f.Add(uint8(kind), codec.Encode(body))
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		h := newMockHost(t)
		handler := h.handlers[messaging.Kind(kind)]
		if handler == nil {
			return
		}
		require.NoError(t, h.deliverMessage(localID, kindAnswer, answer{Header: firstHeader, Ballot: ballot, Vote: &paxos.Acceptor{Promised: ballot}}))
		entryCount := len(h.entries)
		if handler(peerID.Node, payload) != nil {
			require.Len(t, h.entries, entryCount)
			require.Empty(t, h.sent)
		}
		for h.scheduler.RunNext(5 * time.Second) {
			require.Less(t, h.scheduler.StepCount(), uint64(1000), "the host must not loop")
		}
		newMockHost(t, h.entries...)
	})
}

func FuzzFirstState(f *testing.F) {
	h := newMockHost(f)
	f.Add(codec.Encode(firstState{h.replica.Genesis(), h.replica.Epochs()}))
	f.Add(codec.Encode(firstState{nil, []*epoch.Epoch{nil}}))
	f.Fuzz(func(t *testing.T, value []byte) {
		h := newMockHost(t)
		if entryCount := len(h.entries); h.storeFirstState(value) != nil {
			require.Len(t, h.entries, entryCount)
		}
	})
}
