package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
)

func TestStarvedClaimsAreReportedSeparately(t *testing.T) {
	latency := checkHistory(t, func(b *historyBuilder) {
		starved := b.addAllocation("x", "starved", 10, 2)
		starved.Duration, starved.Waited = history.Second, true
		b.addAllocation("x", "prompt", 10.01, 3)
		b.addAllocation("x", "later", 40, 4)
		b.addAllocation("x", "last", 60, 5)
		b.addAllocation("y", "prompt-claim", 20, 6).Claimed = buildAddress(6)
		starved = b.addAllocation("y", "starved-claim", 40, 7)
		starved.Duration, starved.Waited, starved.Claimed = history.Second, true, buildAddress(7)
		b.addAllocation("y", "last-claim", 60, 8).Claimed = buildAddress(8)
	}).Latency
	require.InDelta(t, 2.0/7, latency.Overall.StarvedShare, 1e-9)
	require.InDelta(t, 1.0/4, latency.Ordinary.Overall.StarvedShare, 1e-9)
	require.InDelta(t, 1.0/2, latency.Ordinary.MostStarvedWindow.StarvedShare, 1e-9)
	require.InDelta(t, 1.0/3, latency.Claims.Overall.StarvedShare, 1e-9)
	require.InDelta(t, 1, latency.Claims.MostStarvedWindow.StarvedShare, 1e-9)
}
