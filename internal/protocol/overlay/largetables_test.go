package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/overlay/link"
)

const largeDomain hostid.Domain = 1

// drawLargeTable returns a first epoch whose members are fenced, so that no host dials them.
func (f *fleet) drawLargeTable(memberCount int) *epoch.Epoch {
	members := make([]*epoch.Member, memberCount)
	for index := range members {
		id := hostid.ID{Domain: largeDomain, Node: hostid.Node(f.random.Uint64())}
		members[index] = &epoch.Member{ID: id, Name: id.Node.String(), MachineID: id.String(), State: epoch.Fenced}
	}
	return epoch.NewFirst(largeDomain, "a", members, nil)
}

// startLargeCluster returns 4 hosts with a table of memberCount further members, among which 20,000 grants have moved.
func startLargeCluster(t *testing.T, memberCount int) *fleet {
	f := startCluster(t, 1, fleetCIDR, 4)
	table := f.drawLargeTable(memberCount)
	f.storeEpoch(f.hosts[0], table)
	records := f.generateRecords(f.hosts[0], 20_000)
	for index := range records {
		records[index].Owner = table.Members[f.random.IntN(len(table.Members))].ID
		records[index].Author = table.Members[f.random.IntN(len(table.Members))].ID
	}
	require.NoError(t, f.hosts[0].State.WriteRecords(records))
	f.runUntil(time.Minute, "all hosts have the records", f.isConverged)
	f.runFor(settleTime)
	return f
}

func listRanges(holder *host) ring.Records {
	return slices.Collect(holder.State.Ring().Ranges(holder.State.Ring().Span()))
}

func TestPagesOfALargeFleetReferToItsMemberTables(t *testing.T) {
	t.Parallel()
	f := startLargeCluster(t, 8000)
	joiner := f.addHost("a")
	f.startHosts(joiner)
	traffic := f.measureTraffic(func() { f.runUntil(time.Minute, "the joiner has the state", f.isConverged) })
	tableBytes := len(codec.Encode(joiner.State.Epoch(largeDomain)))
	assert.Less(t, int(traffic.Bytes)-tableBytes, 14*len(listRanges(joiner)))

	f.writeRecords(joiner, 1)
	f.runFor(settleTime)
	expected := listRanges(joiner)
	f.killHosts(joiner)
	f.startHosts(joiner)
	assert.Equal(t, expected, listRanges(joiner), "the log must restore the pages")
}

func TestSnapshotOfALargeFleetRefersToItsMemberTables(t *testing.T) {
	t.Parallel()
	holder := startLargeCluster(t, 8000).hosts[1]
	restored, byteCount := replica.New(holder.block, nil), 0
	holder.State.EmitSnapshot(func(kind env.EntryKind, payload []byte) {
		byteCount += len(payload)
		require.NoError(t, restored.Restore(kind, payload))
	})
	assert.Equal(t, holder.State.Ring().Digest(), restored.Ring().Digest())
	assert.Less(t, byteCount-len(codec.Encode(holder.State.Epoch(largeDomain))), 14*len(listRanges(holder)))
}

func TestCatchUpCompletesIfThePeerHasAnotherTableUnderTheSameNumber(t *testing.T) {
	t.Parallel()
	f := startLargeCluster(t, 8000)
	joiner := f.addHost("a")
	f.startHosts(joiner)
	require.NoError(t, joiner.State.StoreGenesis(f.hosts[0].State.Genesis(), replica.Local))
	f.storeEpoch(joiner, f.drawLargeTable(8000))
	f.runUntil(time.Minute, "the joiner has the ring", f.isConverged)
	assert.Zero(t, f.counters["overlay.frames_rejected"])
}

func TestNewHostOnAThinLinkAsksOnePeerForTheMemberTables(t *testing.T) {
	t.Parallel()
	f := startLargeCluster(t, 8000)
	f.network.AddDepot("b", depotKilobitsPerSecond)
	previousCount := f.counters["overlay.epoch_queries"]
	f.startHosts(f.addHost("b"))
	f.runUntil(time.Minute, "the joiner has the state", f.isConverged)
	assert.EqualValues(t, 1, f.counters["overlay.epoch_queries"]-previousCount)
}

// queryFilter stands for an overloaded host, which answers no query.
type queryFilter struct{ env.DialHandler }

func (f queryFilter) HandleFrame(id env.LinkID, frame []byte) {
	if frame[0] != link.FrameQuery {
		f.DialHandler.HandleFrame(id, frame)
	}
}

func TestNewHostTurnsToAnotherPeerIfTheFirstIgnoresItsQuery(t *testing.T) {
	t.Parallel()
	for randomSeed := range uint64(8) {
		f := startCluster(t, randomSeed, smallCIDR, 4)
		for _, overloaded := range f.hosts[:2] {
			overloaded.listener.Handler = queryFilter{overloaded.Overlay}
		}
		f.startHosts(f.addHost("b"))
		f.runUntil(link.AnswerTimeout, "the joiner has the state", f.isConverged)
	}
}
