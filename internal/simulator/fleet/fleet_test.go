package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// S21: a split with 50 departures and joins an hour, and one machine down without
// evidence throughout. The split lasts 3 hours here, and 24 in `make simulate-week`.
func TestS21ChurnThroughASplitStaysLevel(t *testing.T) {
	t.Parallel()
	var previous Period
	splitDepartureCount := 0
	RunChurn(ChurnOptions{Seed: 1, HostCount: 30, Duration: 21 * time.Hour, BatchSize: 1}, func(period Period) {
		if period.IsSplit {
			splitDepartureCount += period.DepartureCount - previous.DepartureCount
		}
		previous = period
	})
	require.Greater(t, splitDepartureCount, maxBacklogCount, "the split is too short for a stalled reclaim to exceed the limit")
}

func TestScaleSimulationConverges(t *testing.T) {
	t.Parallel()
	result := RunScale(1, 60, 5*time.Second)
	require.Positive(t, result.StartCount)
	require.Zero(t, result.RefusalCount)
	require.Less(t, result.Convergence, 3*time.Second)
	require.Positive(t, result.Phases[1].MeanHostRate)
}
