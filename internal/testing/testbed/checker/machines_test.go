package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
)

func TestMachineLoadCoversOnlyTheMeasuredPhase(t *testing.T) {
	b := newHistoryBuilder("x", "y")
	for at, ticks := range map[float64]history.CPUTicks{
		-1: {Total: 100}, 10: {Total: 100, Idle: 80, Steal: 10, Driver: 2}, 20: {Total: 100, Idle: 40, Steal: 30}, 120: {Total: 100},
	} {
		b.addRecord(history.MachineLoad, "", at, history.Detail{CPUTicks: ticks})
	}
	b.addFinalState()
	report, err := CheckFiles([]string{b.writeFile(t)}, Options{})
	require.NoError(t, err)
	machines := report.Machines
	require.InDeltaSlice(t, []float64{2, 60, 20, 1, 60}, []float64{
		machines.HostCounts.Max, machines.IdlePercent.Max, machines.StealPercent.Max, machines.DriverPercent.Max, machines.PeakBusyPercent.Max,
	}, 1e-9)
}

func TestMostStarvedWindowMayDifferFromTheLatest(t *testing.T) {
	b := newHistoryBuilder("x", "y")
	b.addAllocation("x", "slow", 10, 2).Duration = history.Second
	starved := b.addAllocation("x", "starved", 30, 3)
	starved.Duration, starved.Waited = history.Second, true
	b.addAllocation("x", "prompt", 30.01, 4)
	b.addAllocation("x", "last", 60, 5)
	b.addFinalState()
	report, err := CheckFiles([]string{b.writeFile(t)}, Options{})
	require.NoError(t, err)
	require.Zero(t, report.Latency.WorstWindow.StarvedCount)
	require.InDelta(t, 0.5, report.Latency.MostStarvedWindow.StarvedShare, 1e-9)
}
