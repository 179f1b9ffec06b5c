package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOverloadWithoutAFaultCausesFewPulls(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 14, 6)
	f.network.CPUShare = 0.007
	clear(f.counters)
	f.runGrants(3000, 15*time.Second)
	f.runUntil(30*time.Second, "convergence", f.isConverged)
	assert.Less(t, f.counters["overlay.parents_changed"], uint64(len(f.hosts)))
	assert.Less(t, f.counters["overlay.records_pulled"], f.counters["overlay.records_pushed"]/4)
}

func TestAuditOfAPeerThatIsSecondsAheadFetchesOnlyASample(t *testing.T) {
	t.Parallel()
	f, p, l := startIdleLink(t)
	f.fragmentRing(40_000)
	clear(f.counters)
	// The peer pushes nothing, as if its records were queued on their way through the tree.
	f.hosts[1].links.gossip[0].isLazy = true
	p.audits.recordPull(l, false)
	for range 90 {
		f.writeRecords(f.hosts[0], 1)
		f.writeRecords(f.hosts[1], 100)
		f.runFor(100 * time.Millisecond)
	}
	assert.Less(t, f.counters["overlay.records_pulled"], uint64(2000))
	assert.True(t, l.isUnaudited, "a sample confirms no pull")
	f.runUntil(30*time.Second, "a complete audit", func() bool { return !l.isUnaudited })
}

func TestAuditFindsManyHiddenRecordsAfterASample(t *testing.T) {
	t.Parallel()
	f := startCluster(t, 1, fleetCIDR, 2)
	author := f.hosts[1]
	f.fragmentRing(10_000)
	hidden := f.generateRecords(author, 500)
	f.writeRecords(author, 1)
	f.runFor(settleTime)
	f.partitionHosts([]*host{author})
	f.runFor(settleTime)
	require.NoError(t, author.state.WriteRecords(hidden))
	f.healNetwork()
	f.runGrants(10, 10*time.Second)
	require.Positive(t, f.counters["overlay.audits_sampled"])
	f.runUntil(30*time.Second, "convergence", f.isConverged)
}
