package overlay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

func TestRingWhoseVectorExceedsAFrameIsPulled(t *testing.T) {
	const authorCount, rangeCount, processesPerAuthor = 1800, 180_000, 100
	f := startCluster(t, 1, "10.32.0.0/12", 3)
	var records ring.Records
	var vector ring.Vector
	for index := range uint32(rangeCount) {
		author := hostid.ID{Domain: 0x9720e124, Epoch: 50_000, Node: hostid.Node(1<<63 + uint64(index%authorCount))}
		record := ring.Record{Span: block.NewSpan(index, index+1), Register: ring.Register{
			Version: ring.Version{Generation: 1, Counter: 1}, Owner: f.hosts[index%3].getID(), Author: author,
			AuthorEpoch: author.Epoch, Incarnation: 2 + index/authorCount%processesPerAuthor, Sequence: 100,
		}}
		records, vector = append(records, record), append(vector, ring.VectorEntry{Writer: record.GetWriter(), Position: 100})
	}
	// The partition prevents a push of all records at once.
	f.partitionHosts(f.hosts[:1], f.hosts[1:2])
	f.runFor(4 * settleTime)
	for _, current := range f.hosts {
		require.NoError(t, current.state.MergeRecords(records, replica.Local))
		current.state.AdvanceVector(slices.Clone(vector), replica.Local)
	}
	f.healNetwork()
	f.runFor(4 * settleTime)
	require.True(t, f.isConverged())

	f.startHosts(f.addHost("a"))
	for deadline := f.scheduler.Now() + 20*time.Second; !f.isConverged() && f.scheduler.Now() < deadline; {
		f.runFor(100 * time.Millisecond)
	}
	require.True(t, f.isConverged())

	// A later pull fetches about what the joiner lacks, although its vector is incomplete.
	pulledCount := f.counters["overlay.records_pulled"]
	f.partitionHosts(f.hosts[3:])
	f.runFor(4 * settleTime)
	missed := records[0]
	missed.Version.Counter, missed.Sequence = 2, 101
	require.NoError(t, f.hosts[0].state.MergeRecords(ring.Records{missed}, replica.Local))
	f.runFor(4 * settleTime)
	f.healNetwork()
	f.runFor(4 * settleTime)
	require.True(t, f.isConverged())
	require.Less(t, f.counters["overlay.records_pulled"]-pulledCount, uint64(rangeCount/10))
}
