package audit

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
)

// rewriteRegister changes one register every 100 ms. Each host merges each change after getDelay.
func (f *testFleet) rewriteRegister(getDelay func(*testHost) time.Duration) {
	for counter := range uint32(1200) {
		owner := f.hosts[counter%8].id
		record := ring.Record{Span: block.NewSpan(40000, 40001), Register: ring.Register{Version: ring.Version{Generation: 1, Counter: counter + 1}, Owner: owner, Author: owner}}
		for _, host := range f.hosts {
			f.scheduler.AfterFunc(time.Duration(counter)*100*time.Millisecond+getDelay(host), func() {
				require.NoError(f.t, host.state.MergeRecords(ring.Records{record}, replica.Local))
			})
		}
	}
	for end := f.scheduler.Now() + convergenceTimeout + 3*time.Second; f.scheduler.RunNext(end); {
		continue
	}
}

// newLaggingFleet returns a fleet in which lagging merges the changes of one register after delay.
func newLaggingFleet(t *testing.T, delay time.Duration) (fleet *testFleet, lagging *testHost) {
	fleet = newTestFleet(t)
	delays := map[*testHost]time.Duration{fleet.hosts[4]: delay}
	fleet.rewriteRegister(func(host *testHost) time.Duration { return delays[host] })
	return fleet, fleet.hosts[4]
}

func TestCheckFindsRingsThatBothKeepDiverging(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.mergeGrantEachSecond(40000, fleet.hosts[4])
	fleet.mergeGrantEachSecond(40100, fleet.hosts...)
	require.Equal(t, []api.Host{fleet.hosts[4].self.Host}, runOperation(fleet, fleet.hosts[0].Check).Disagreeing)
}

func TestCheckFindsALagOfEitherHostOnOneChangingRegister(t *testing.T) {
	fleet, lagging := newLaggingFleet(t, convergenceTimeout+2*time.Second)
	require.Equal(t, []api.Host{lagging.self.Host}, runOperation(fleet, fleet.hosts[0].Check).Disagreeing)
	fleet, lagging = newLaggingFleet(t, convergenceTimeout+2*time.Second)
	require.Len(t, runOperation(fleet, lagging.Check).Disagreeing, len(fleet.hosts)-1)
}

func TestCheckPassesWhileEveryRecordArrivesWithinThreeSeconds(t *testing.T) {
	for index := range 16 {
		fleet := newTestFleet(t)
		fleet.rewriteRegister(func(host *testHost) time.Duration { return time.Duration(host.id.Node%16) * 190 * time.Millisecond })
		result := runOperation(fleet, fleet.hosts[index].Check)
		require.True(t, result.HasPassed, "%+v", result)
		for end := fleet.scheduler.Now() + snapshotLifetime; fleet.scheduler.RunNext(end); {
			continue
		}
		require.Empty(t, fleet.hosts[20].snapshots)
	}
}

func TestCheckIsIncompleteIfADifferingHostLosesItsSnapshot(t *testing.T) {
	fleet, lagging := newLaggingFleet(t, time.Second)
	fleet.scheduler.AfterFunc(3*passInterval, func() { lagging.snapshots = nil })
	result := runOperation(fleet, fleet.hosts[0].Check)
	require.False(t, result.HasFindings)
	require.Equal(t, []api.Host{lagging.self.Host}, result.Unreached)
}

func TestCheckIsIncompleteIfADifferingHostFallsSilent(t *testing.T) {
	fleet := newTestFleet(t)
	differing := fleet.hosts[4]
	differing.mergeGrant(40000, differing.id)
	fleet.scheduler.AfterFunc(convergenceTimeout/3, func() { differing.isDown = true })
	result := runOperation(fleet, fleet.hosts[0].Check)
	require.False(t, result.HasPassed)
	require.Equal(t, []api.Host{differing.self.Host}, result.Unreached)
}

func checkDuringPlanChange(t *testing.T, change block.Change) error {
	fleet, _ := newLaggingFleet(t, time.Second)
	next, err := fleet.hosts[0].state.Plan().Apply(change)
	require.NoError(t, err)
	next.Revision++
	fleet.scheduler.AfterFunc(passInterval/2, func() {
		for _, host := range fleet.hosts {
			require.NoError(t, host.state.StorePlan(next, replica.Local))
		}
	})
	if result := runOperation(fleet, fleet.hosts[0].Check); !result.HasPassed {
		return fmt.Errorf("the check of a healthy fleet fails, with the unreached hosts %v", result.Unreached)
	}
	return nil
}

func TestCheckUnderLoadPassesDuringAReservation(t *testing.T) {
	require.NoError(t, checkDuringPlanChange(t, block.Change{Reserved: &block.Reservation{Prefix: netip.MustParsePrefix("10.32.9.0/30")}}))
}

func TestCheckUnderLoadPassesWhileABlockIsAdded(t *testing.T) {
	added, err := block.New(netip.MustParsePrefix("10.8.0.0/28"), netip.Addr{}, nil)
	require.NoError(t, err)
	require.NoError(t, checkDuringPlanChange(t, block.Change{AddedBlock: &added}))
}

func TestCheckFindsAMissingRecordWhileABlockIsAdded(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.hosts[4].mergeGrant(40000, fleet.hosts[4].id)
	added, err := block.New(netip.MustParsePrefix("10.8.0.0/14"), netip.Addr{}, nil)
	require.NoError(t, err)
	next, err := fleet.hosts[0].state.Plan().Apply(block.Change{AddedBlock: &added})
	require.NoError(t, err)
	next.Revision++
	fleet.scheduler.AfterFunc(convergenceTimeout/3, func() {
		for _, host := range fleet.hosts {
			require.NoError(t, host.state.StorePlan(next, replica.Local))
		}
	})
	require.Equal(t, []api.Host{fleet.hosts[4].self.Host}, runOperation(fleet, fleet.hosts[0].Check).Disagreeing)
}

// N706
func TestCheckPassesWhileEitherHostLagsByLessThanTheConvergenceTimeout(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{5 * time.Second, 16 * time.Second, convergenceTimeout - time.Second/10} {
		for _, checkingIndex := range []int{0, 4} {
			fleet, _ := newLaggingFleet(t, delay)
			result := runOperation(fleet, fleet.hosts[checkingIndex].Check)
			require.True(t, result.HasPassed, "delay %s, checkingIndex %d: %+v", delay, checkingIndex, result)
		}
	}
}

// N706
func TestOneMissingRecordIsAFindingOnlyAfterTheConvergenceTimeout(t *testing.T) {
	for delay, isFinding := range map[time.Duration]bool{convergenceTimeout - time.Second/10: false, convergenceTimeout + 2*time.Second: true} {
		fleet := newTestFleet(t)
		fleet.hosts[4].mergeGrant(40000, fleet.hosts[4].id)
		for _, host := range fleet.hosts {
			fleet.scheduler.AfterFunc(delay, func() { host.mergeGrant(40000, fleet.hosts[4].id) })
		}
		result := runOperation(fleet, fleet.hosts[0].Check)
		require.Equal(t, isFinding, result.HasFindings, "delay %s", delay)
		require.Equal(t, !isFinding, result.HasPassed, "delay %s", delay)
	}
}

func TestCheckSplitsBoundsThatExceedOneMessage(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	local, lagging, diverging := fleet.hosts[0], fleet.hosts[4], fleet.hosts[5]
	// scheduleRecords changes every step-th address from first on. Adjacent addresses get different registers.
	scheduleRecords := func(host *testHost, delay time.Duration, first, step block.Offset, counter uint32) {
		var records ring.Records
		for offset := first; offset < host.state.Plan().Size(); offset += step {
			version := ring.Version{Generation: 1, Counter: counter + offset%2}
			records = append(records, ring.Record{Span: block.NewSpan(offset, offset+1), Register: ring.Register{Version: version, Owner: local.id, Author: local.id}})
		}
		fleet.scheduler.AfterFunc(delay, func() { host.state.Ring().Load(records) })
	}
	for _, host := range fleet.hosts {
		if host != lagging && host != diverging {
			scheduleRecords(host, 0, 0, 512, 1)
			scheduleRecords(host, time.Second, 0, 1, 2)
		}
	}
	scheduleRecords(diverging, time.Second, 65000, 1024, 9)
	result := runOperation(fleet, local.Check)
	require.Empty(t, result.Unreached)
	require.Equal(t, []api.Host{diverging.self.Host}, result.Disagreeing)
}
