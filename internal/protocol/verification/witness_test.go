package verification

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator/clock"
)

// mockOverlay is the overlay and the log of node 1. Node 6 is fenced.
type mockOverlay struct {
	*Verifier
	scheduler                clock.Scheduler
	neighbors                []messaging.Peer
	confirmed                []hostid.Node
	successors, predecessors []hostid.Node
	probes                   []func(isUndecided bool)
	queryIDs                 map[hostid.Node]uint64
}

var siteByNode = map[hostid.Node]string{2: "a", 3: "a", 4: "b", 5: "b", 9: "b"}

func (o *mockOverlay) Subscribe(messaging.Observer) {}
func (o *mockOverlay) Neighbors() []messaging.Peer  { return o.neighbors }
func (o *mockOverlay) HasWholeSource() bool         { return false }
func (o *mockOverlay) HasUnlistedSeed() bool        { return false }
func (o *mockOverlay) ListAdjacentNodes() (successors, predecessors []hostid.Node) {
	return o.successors, o.predecessors
}
func (o *mockOverlay) ListLivePeers() []messaging.LivePeer { return nil }
func (o *mockOverlay) GetLongestRoundTrip() time.Duration  { return 0 }
func (o *mockOverlay) SetBoot(messaging.Boot)              {}
func (o *mockOverlay) IsNeighborConfirmed(node hostid.Node) bool {
	return slices.Contains(o.confirmed, node)
}
func (o *mockOverlay) OnSuperseded(func(messaging.Peer))    {}
func (o *mockOverlay) ProbeClone(_ string, done func(bool)) { o.probes = append(o.probes, done) }
func (o *mockOverlay) Append(env.EntryKind, []byte) uint64  { return 1 }

func newMockOverlay(t *testing.T, nodesBySite ...[]hostid.Node) *mockOverlay {
	addresses, err := block.New(netip.MustParsePrefix("10.32.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	o := &mockOverlay{}
	state := replica.New(addresses, env.NewLog(o))
	for index, nodes := range nodesBySite {
		first := &epoch.Epoch{Domain: hostid.Domain(index + 1), Site: string(rune('a' + index)), Number: 1}
		for _, node := range nodes {
			first.Members = append(first.Members, &epoch.Member{ID: hostid.ID{Domain: first.Domain, Node: node}, State: map[hostid.Node]epoch.State{6: epoch.Fenced}[node]})
		}
		for _, member := range first.Members {
			first.Voters = append(first.Voters, member.ID)
		}
		require.NoError(t, state.StoreGenesis(&replica.Genesis{Cluster: 1, Block: addresses}, 1))
		require.NoError(t, state.StoreEpoch(first, 1))
	}
	loop := clock.NewLoop(&o.scheduler, 1, func() {})
	o.Verifier = New(&env.Environment{Loop: loop, Random: rand.New(rand.NewPCG(1, 1)), Counters: env.Counters{}}, env.NewActiveClock(loop, func(done func(error)) { done(nil) }), o, state, func() {})
	o.queryIDs = map[hostid.Node]uint64{}
	o.ConnectNetwork(mockNetwork{queryIDs: o.queryIDs}, mockNetwork{})
	return o
}

// mockNetwork loses every message, and knows no change count.
type mockNetwork struct {
	messaging.Network
	// queryIDs holds the ID in the latest request to each witness.
	queryIDs map[hostid.Node]uint64
}

func (n mockNetwork) Send(to hostid.Node, _ messaging.Kind, request any) {
	n.queryIDs[to] = request.(witnessRequest).QueryID
}

func (mockNetwork) SetHandler(messaging.Kind, messaging.Handler) {}
func (mockNetwork) GetCount(hostid.Node) uint64                  { return 0 }
func (mockNetwork) RelayCount(hostid.Node, uint64)               {}

// answerAsWitness reports that the replica includes that of peer, and delivers the answer of peer.
func (o *mockOverlay) answerAsWitness(peer messaging.Peer) {
	o.recordWitness(peer)
	_ = o.handleAnswer(peer.Node, &witnessAnswer{QueryID: o.queryIDs[peer.Node], VoterAges: map[hostid.Node]time.Duration{peer.Node: 0}})
}

const unconfirmed time.Duration = -1

// measureConfirmation returns the time at which the phase becomes Confirmed.
func (o *mockOverlay) measureConfirmation(seeds ...string) time.Duration {
	o.Start(messaging.Peer{Node: 1, Site: "a"}, seeds, Progress{Phase: Pending, IsRecent: true})
	for o.scheduler.RunNext(time.Hour) {
		if o.Progress().Phase == Confirmed {
			return o.scheduler.Now()
		}
	}
	return unconfirmed
}

func TestDelayOfAConfirmationDependsOnTheWitnesses(t *testing.T) {
	const comparedAt = 3 * time.Second
	type nodes = []hostid.Node
	for name, test := range map[string]struct {
		witnesses, confirmed nodes
		expected             time.Duration
	}{
		"no witness":                  {nil, nil, unconfirmed},
		"joiner":                      {nodes{9}, nodes{9}, unconfirmed},
		"no gossip link":              {nodes{2, 3}, nodes{2, 3}, unconfirmed},
		"two confirmed":               {nodes{2, 3}, nodes{2, 3}, comparedAt},
		"one confirmed":               {nodes{2, 3}, nodes{3}, comparedAt + WitnessTimeout},
		"one confirmed, twice":        {nodes{2, 2}, nodes{2}, comparedAt + WitnessTimeout},
		"one confirmed, and a joiner": {nodes{2, 9}, nodes{2, 9}, comparedAt + WitnessTimeout},
		"every member, unconfirmed":   {nodes{2, 3, 4, 5}, nil, comparedAt + WitnessTimeout},
		"every site, unconfirmed":     {nodes{2, 4}, nil, comparedAt + WitnessTimeout},
		"one site, and a joiner":      {nodes{2, 3, 9}, nil, comparedAt + PeerTimeout},
	} {
		o := newMockOverlay(t, nodes{1, 2, 3}, nodes{4, 5}, nodes{6})
		o.confirmed = test.confirmed
		for _, node := range test.witnesses {
			peer := messaging.Peer{Node: node, Site: siteByNode[node]}
			if name != "no gossip link" {
				o.neighbors = append(o.neighbors, peer)
			}
			o.scheduler.AfterFunc(comparedAt, func() { o.answerAsWitness(peer) })
		}
		require.Equal(t, test.expected, o.measureConfirmation(), name)
	}
}

func TestOnlyOtherMemberConfirmsAtOnce(t *testing.T) {
	o := newMockOverlay(t, []hostid.Node{1, 2, 6})
	o.neighbors, o.confirmed = []messaging.Peer{{Node: 2}}, []hostid.Node{2}
	o.scheduler.AfterFunc(0, func() { o.answerAsWitness(o.neighbors[0]) })
	require.Zero(t, o.measureConfirmation())
}

// Node 9 was admitted just before its domain lost its quorum, so it never got a row.
func TestOwnerWithoutARowIsAWitness(t *testing.T) {
	o := newMockOverlay(t, []hostid.Node{1, 2, 3})
	register := ring.Register{Version: ring.Version{Generation: 1, Counter: 1}, Author: hostid.ID{Domain: 1, Node: 2}, Owner: hostid.ID{Domain: 1, Epoch: 1, Node: 9}}
	require.NoError(t, o.state.MergeRecords(ring.Records{{Span: block.NewSpan(8, 9), Register: register}}, 1))
	o.neighbors, o.confirmed = []messaging.Peer{{Node: 9}}, []hostid.Node{9}
	o.scheduler.AfterFunc(0, func() { o.answerAsWitness(o.neighbors[0]) })
	require.Equal(t, WitnessTimeout, o.measureConfirmation())
}

func TestOnlyMemberWaitsLongerIfItHasSeeds(t *testing.T) {
	require.Equal(t, WitnessTimeout, newMockOverlay(t, []hostid.Node{1}).measureConfirmation())
	require.Equal(t, PeerTimeout, newMockOverlay(t, []hostid.Node{1}).measureConfirmation("seed"))
	require.Equal(t, unconfirmed, newMockOverlay(t).measureConfirmation(), "the host has no cluster")
}

func TestConfirmationWaitsForADecidedProbeThatFollowsAWitness(t *testing.T) {
	o := newMockOverlay(t, []hostid.Node{1, 2})
	o.neighbors, o.confirmed = []messaging.Peer{{Node: 2}}, []hostid.Node{2}
	o.Start(messaging.Peer{Node: 1}, nil, Progress{Phase: Pending, IsRecent: true, LastEndpoint: "previous"})
	for o.scheduler.RunNext(time.Hour) {
		continue
	}
	o.answerAsWitness(o.neighbors[0])
	for index, isUndecided := range []bool{false, true, false} {
		require.Equal(t, Blocked, o.Progress().Phase)
		require.Len(t, o.probes, index+1)
		o.probes[index](isUndecided)
	}
	require.Equal(t, Confirmed, o.Progress().Phase)
}

func TestFirstWitnessRepeatsAFinishedProbeAndNothingConfirmsAClone(t *testing.T) {
	o := newMockOverlay(t, []hostid.Node{1, 2})
	o.neighbors, o.confirmed = []messaging.Peer{{Node: 2}}, []hostid.Node{2}
	o.Start(messaging.Peer{Node: 1}, nil, Progress{Phase: Pending, LastEndpoint: "previous"})
	require.True(t, o.scheduler.RunNext(time.Second))
	o.probes[0](false)
	o.answerAsWitness(o.neighbors[0])
	require.Len(t, o.probes, 2)
	o.handleSuperseded(messaging.Peer{})
	o.probes[1](false)
	require.Equal(t, Pending, o.Progress().Phase)
}

func TestWaitForTheNewestCountDependsOnTheUptimeAndTheWitness(t *testing.T) {
	const successor, predecessor, other = 2, 3, 4
	for _, test := range []struct {
		witness          hostid.Node
		uptime, expected time.Duration
	}{
		{successor, RelayTimeout, 0},
		{predecessor, RelayTimeout, WitnessTimeout},
		{other, RelayTimeout, WitnessTimeout},
		{successor, 0, WitnessTimeout},
		{predecessor, 0, WitnessTimeout},
		{other, 3 * time.Second, RelayTimeout - 3*time.Second},
	} {
		o := newMockOverlay(t, []hostid.Node{1, successor, predecessor, other})
		o.successors, o.predecessors = []hostid.Node{successor}, []hostid.Node{predecessor}
		o.witnesses, o.progress = []witness{{node: test.witness, hasAnswered: true}}, Progress{Phase: Confirmed, Uptime: test.uptime}
		for !o.hasNewestCount() {
			require.True(t, o.scheduler.RunNext(time.Hour))
		}
		require.Equal(t, test.expected, o.scheduler.Now(), "%+v", test)
	}
}
