package ownership_test

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/testing/simulator/clock"
)

const gossipLink env.LinkID = 1

var (
	selfID   = hostid.ID{Domain: 1, Epoch: 1, Node: 1}
	peerID   = hostid.ID{Domain: 1, Epoch: 1, Node: 2}
	thirdID  = hostid.ID{Domain: 1, Epoch: 1, Node: 3}
	remoteID = hostid.ID{Domain: 2, Epoch: 1, Node: 4}
)

// scriptedMembership is an ownership.Membership whose answers the test sets.
type scriptedMembership struct {
	self          hostid.ID
	closedIDs     []hostid.ID
	eligibleEpoch uint32
	isSuspended   bool
	staleReason   string
	exports       ring.Records
	finishExport  func()
	observer      func()
}

func (m *scriptedMembership) Subscribe(observer func())    { m.observer = observer }
func (m *scriptedMembership) Self() hostid.ID              { return m.self }
func (m *scriptedMembership) EligibleEpoch() uint32        { return m.eligibleEpoch }
func (m *scriptedMembership) IsEligible() bool             { return !m.isSuspended }
func (m *scriptedMembership) StaleReason() string          { return m.staleReason }
func (m *scriptedMembership) PendingExports() ring.Records { return m.exports }

func (m *scriptedMembership) Export(records ring.Records, done func()) {
	m.exports, m.finishExport = append(m.exports, records...), done
}

func (m *scriptedMembership) setSelf(id hostid.ID) {
	m.self = id
	m.observer()
}

type logEntry struct {
	kind    env.EntryKind
	payload []byte
}

// fixture is one host in a /24. It is its own log.
type fixture struct {
	*ownership.Ownership
	t         *testing.T
	scheduler clock.Scheduler
	entries   []logEntry
	log       *env.Log
	member    *scriptedMembership
	state     *replica.Replica
	local     *allocator.Allocator
}

func (f *fixture) Append(kind env.EntryKind, payload []byte) uint64 {
	f.entries = append(f.entries, logEntry{kind, slices.Clone(payload)})
	return uint64(len(f.entries))
}

// newFixture returns an admitted host under epoch 5 of generation 3, without addresses.
func newFixture(t *testing.T) *fixture {
	f := startFixture(t, scriptedMembership{self: selfID, eligibleEpoch: 5}, nil)
	require.NoError(t, f.state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: f.state.Block()}, gossipLink))
	f.storeEpoch(5, 3, newMember(selfID, epoch.Active), newMember(peerID, epoch.Active), newMember(thirdID, epoch.Suspended))
	f.storeEpoch(5, 9, newMember(remoteID, epoch.Active))
	return f
}

func startFixture(t *testing.T, member scriptedMembership, entries []logEntry) *fixture {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	f := &fixture{t: t, member: &member, entries: slices.Clone(entries)}
	f.log = env.NewLog(f)
	loop := clock.NewLoop(&f.scheduler, 1, func() {})
	f.state, f.local = replica.New(addresses, f.log), allocator.New(addresses, time.Minute, loop, f)
	f.state.SetIncarnation(1)
	f.Ownership = ownership.New(&env.Environment{Loop: loop, Random: rand.New(rand.NewPCG(1, 1)), Log: f.log, Logger: slog.New(slog.DiscardHandler), Counters: env.Counters{}}, f.state, f.member, f.local)
	restorers := map[env.EntryKind]func(env.EntryKind, []byte) error{
		env.AllocatorEntries: f.local.Restore, env.ReplicaEntries: f.state.Restore, env.OwnershipEntries: f.Restore, env.AttributeEntries: f.local.Restore,
	}
	for _, entry := range entries {
		require.NoError(t, restorers[entry.kind&env.ComponentMask](entry.kind, entry.payload))
	}
	f.Start()
	return f
}

func (f *fixture) restartFromLog() *fixture { return startFixture(f.t, *f.member, f.entries) }

func (f *fixture) restartFromSnapshot() *fixture {
	var entries []logEntry
	emit := func(kind env.EntryKind, payload []byte) {
		entries = append(entries, logEntry{kind, slices.Clone(payload)})
	}
	f.state.EmitSnapshot(emit)
	f.local.CaptureSnapshot(func() {}).EmitEntries(emit)
	f.EmitSnapshot(emit)
	return startFixture(f.t, *f.member, entries)
}

func newMember(id hostid.ID, state epoch.State) *epoch.Member {
	return &epoch.Member{ID: id, Name: "host-" + id.Node.String(), Endpoint: "127.0.0.1:1", State: state}
}

func (f *fixture) storeEpoch(number, generation uint32, members ...*epoch.Member) {
	first := members[0].ID
	next := &epoch.Epoch{Domain: first.Domain, Site: first.Domain.String(), Number: number, Generation: generation, Members: members, Voters: []hostid.ID{first}}
	require.NoError(f.t, f.state.StoreEpoch(next, gossipLink))
}

func newRecord(first, end block.Offset, generation, counter uint32, owner, author hostid.ID) ring.Record {
	record := ring.Record{
		Span:     block.NewSpan(first, end),
		Register: ring.Register{Version: ring.Version{Generation: generation, Counter: counter}, Owner: owner, Author: author, AuthorEpoch: 1},
	}
	if record.Kind() != ring.Grant {
		record.AuthorEpoch = 0
	}
	return record
}

func newTakeover(first, end block.Offset, generation uint32, owner hostid.ID) ring.Record {
	return newRecord(first, end, generation, 0, owner, hostid.NewPoolID(owner.Domain))
}

func (f *fixture) receiveGossip(records ...ring.Record) {
	require.NoError(f.t, f.state.MergeRecords(records, gossipLink))
}

// transferSpan returns the records that Transfer has released for sending.
func (f *fixture) transferSpan(first, end block.Offset, recipient ownership.Recipient) *ring.Records {
	var sent ring.Records
	f.Transfer([]block.Span{block.NewSpan(first, end)}, recipient, func(records ring.Records) {
		require.Len(f.t, f.entries, int(f.log.Barrier()), "the barrier must cover the whole log before a record is sent")
		sent = records
	})
	return &sent
}

func (f *fixture) claimAddress(id string, offset block.Offset) {
	f.local.SetMode(allocator.Open)
	_, err := f.local.Allocate(allocator.Request{ID: id, IsClaim: true, Offset: offset})
	require.NoError(f.t, err)
}

func (f *fixture) listRanges() []ring.Record {
	return slices.Collect(f.state.Ring().Ranges(f.state.Ring().Span()))
}

// requireAdopted compares the adopted spans with pairs of first and end offsets.
func (f *fixture) requireAdopted(expected ...block.Offset) {
	f.t.Helper()
	var actual []block.Offset
	for span := range f.local.CopySpace().Owned.Spans() {
		actual = append(actual, span.First, span.End)
	}
	require.Equal(f.t, expected, actual)
}

func (m *scriptedMembership) ListClosedIdentities() []hostid.ID { return m.closedIDs }
