package checker

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

// Machine N answers N s after its schedule. The last one loses half of its time to steal.
func TestPhaseSeparatesTheTailFromTheFirstMachines(t *testing.T) {
	const machineCount = 10
	var paths []string
	for index := range machineCount {
		name, delay := fmt.Sprint("host-", index), history.Microseconds(index)*history.Second
		b := newHistoryBuilder(name)
		b.run.MachineIndex, b.run.MachineCount = index, machineCount
		b.run.Trace.Phases = []trace.Phase{{Name: "burst", From: 10_000, Until: 12_000}}
		b.addAllocation(name, "inside", 11, byte(2+index)).Duration = delay
		b.addAllocation(name, "later", 40, byte(20+index))
		ticks := history.CPUTicks{Total: 100, Idle: 60, Daemons: 30, Driver: 4}
		if index == machineCount-1 {
			ticks.Idle, ticks.Steal = 10, 50
		}
		b.addRecord(history.MachineLoad, "", 10, history.Detail{CPUTicks: ticks, Activity: history.Activity{IOPressure: 500}}).Duration = 2 * history.Second
		b.addRecord(history.MachineLoad, "", 30, history.Detail{CPUTicks: history.CPUTicks{Total: 100}})
		b.addRecord(history.Propagation, "", 99, history.Detail{Arrivals: []history.Arrival{
			{Offset: 1, First: toOffset(20), Last: toOffset(20) + delay, IsReceived: index > 0},
			{Offset: 2, First: toOffset(20), Last: toOffset(90), IsReceived: true},
			{Offset: 3, First: toOffset(20) + delay, Last: toOffset(90), IsReceived: index != 5},
		}})
		b.addFinalState()
		paths = append(paths, b.writeFile(t))
	}
	report, err := CheckFiles(paths, Options{})
	require.NoError(t, err)
	burst := report.Time.Phases[0]
	require.Equal(t, Completion{Half: 5, Ninety: 9, Last: 10}, burst.Completion)
	require.Equal(t, MachineUse{
		MachineCount: 9, DaemonsPercent: 30, DriverPercent: 4, OtherPercent: 6, IdlePercent: 60, IOPressurePercent: 25, StartCount: 1,
	}, burst.First)
	require.InDelta(t, 50, burst.Tail.StealPercent, 1e-9)
	require.Equal(t, "final agreement", report.Time.Phases[1].Name)
	require.Equal(t, Completion{Half: 4, Ninety: 8, Last: 9}, report.Time.SlowRecordSpread, "a key is timed only from its author")
	require.Equal(t, 1, report.PropagationMilliseconds.Count)
}

func TestRequestTimeIsDividedByKindAndCause(t *testing.T) {
	b := newHistoryBuilder("x", "y")
	local := b.addAllocation("x", "local", 10, 2)
	local.Lag, local.Duration = history.Millisecond, 20*history.Millisecond
	local.Timing = localapi.Timing{localapi.TotalTime: 18_000, localapi.DiskTime: 3000, localapi.GateTime: 4000, localapi.PeersTime: 5000}
	b.addAllocation("x", "granted", 11, 3).Waited = true
	b.addAllocation("x", "moved", 12, 4).Claimed = buildAddress(4)
	join := b.addRecord(trace.Join, "z", 20, history.Detail{Site: "a"})
	join.Container, join.Duration = "first", history.Second
	b.addAllocation("z", "first", 23, 5)
	b.run.Trace.Hosts = append(b.run.Trace.Hosts, trace.Host{Name: "remote", Site: "b"})
	for index, name := range []string{"y", "remote"} {
		move := b.addAllocation(name, "moved", float64(30+index), 4)
		move.Claimed, move.Duration = buildAddress(4), history.Microseconds(7+index)*history.Millisecond
	}
	b.addFinalState()
	report, err := CheckFiles([]string{b.writeFile(t)}, Options{})
	require.NoError(t, err)
	requests := report.Time.Requests
	require.Len(t, requests, len(startKindNames))
	require.Equal(t, RequestTime{Total: 21, Unsent: 1, Socket: 2, Disk: 3, Gate: 4, Peers: 5, Processor: 6}, requests[localStart].Slowest)
	require.Equal(t, RequestTime{Total: 3001, Launch: 1000, Unsent: 2000, Socket: 1}, requests[joinerStart].Fastest)
	require.Equal(t, RequestTime{Total: 7, Socket: 7}, requests[intraSiteMove].Fastest)
	require.Equal(t, RequestTime{Total: 8, Socket: 8}, requests[interSiteMove].Fastest)
}

func TestKeyWithoutAuthorStillCountsForTheVerdictOfAHeal(t *testing.T) {
	b := newHistoryBuilder("x", "y")
	b.addSplit(10, 20, false)
	b.addArrival(15, 22)
	b.addRecord(history.Propagation, "", 99, history.Detail{Arrivals: []history.Arrival{{Offset: 9, First: toOffset(15), Last: toOffset(60), IsReceived: true}}})
	b.addFinalState()
	report, err := CheckFiles([]string{b.writeFile(t)}, Options{})
	require.NoError(t, err)
	require.Equal(t, 2*history.Second, report.Heals[0].RecordDuration)
	require.Equal(t, Fail, report.FindVerdict(Convergence).Result)
}
