package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A split with 50 departures and joins an hour, and one machine down without
// evidence throughout. `make simulate-week` runs it with 1,800 hosts.
func TestChurnThroughASplitStaysLevel(t *testing.T) {
	for name, options := range map[string]ChurnOptions{
		"ideal network":  {Seed: 1, HostCount: 60, Duration: 42 * time.Hour, SplitDuration: 24 * time.Hour},
		"complete nodes": {Seed: 1, HostCount: 30, Duration: 3 * time.Hour, SplitDuration: 2 * time.Hour, UsesCompleteNodes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var previous Period
			splitDepartureCount := 0
			require.NoError(t, RunChurn(options, func(period Period) {
				if period.IsSplit {
					splitDepartureCount += period.DepartureCount - previous.DepartureCount
				}
				previous = period
			}))
			require.Greater(t, splitDepartureCount, maxBacklogCount, "the split is too short for a stalled reclaim to exceed the limit")
		})
	}
}
