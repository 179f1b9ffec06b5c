package membership

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator/clock"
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
	// syncedCount entries are durable without the barrier.
	syncedCount uint64
}

type logEntry struct {
	kind    env.EntryKind
	payload []byte
}

func (h *mockHost) Send(_ hostid.Node, _ messaging.Kind, body any)                { h.sent = append(h.sent, body) }
func (h *mockHost) SendThroughRelay(_, _ hostid.Node, _ messaging.Kind, _ any)    {}
func (h *mockHost) Broadcast(messaging.Scope, messaging.Kind, any)                {}
func (h *mockHost) Multicast(messaging.Scope, []hostid.Node, messaging.Kind, any) {}
func (h *mockHost) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	h.handlers[kind] = handler
}
func (h *mockHost) StartPresenceCheck() messaging.PresenceCheck { return h }
func (h *mockHost) Update(messaging.PresenceRequest) map[hostid.Node]messaging.Presence {
	return nil
}
func (h *mockHost) Subscribe(messaging.Observer)   {}
func (h *mockHost) IsUnreachable(hostid.Node) bool { return false }
func (h *mockHost) ListUnreachable() []hostid.Node { return nil }
func (h *mockHost) Neighbors() []messaging.Peer    { return nil }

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
	h.Membership = New(environment, h, state, func(sequence uint64, done func(error)) {
		h.syncedCount = sequence
		done(nil)
	})
	first := epoch.NewFirst(1, "a", []*epoch.Member{{ID: localID}, {ID: peerID}, {ID: fencedID, State: epoch.Fenced}}, nil)
	epoch.DivideBlock(addresses, []*epoch.Epoch{first})
	require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, 1))
	require.NoError(t, state.StoreEpoch(first, 1))
	h.identity.identityRecord = identityRecord{ID: localID, Phase: phaseAdmitted}
	for _, entry := range restored {
		if entry.kind&env.ComponentMask == env.MembershipEntries {
			require.NoError(t, h.Restore(entry.kind, entry.payload))
		}
	}
	h.Start(messaging.Peer{Node: localID.Node, Site: "a"})
	h.domains.getDomain(1).coordinator.startRound()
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

func (h *mockHost) DrawFloodDelay() time.Duration { return 0 }
