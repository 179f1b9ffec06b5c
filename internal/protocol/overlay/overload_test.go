package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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
