package workload

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/trace"
)

// generateEvents passes the trace through the validating reader.
func generateEvents(t *testing.T, parameters Parameters) (trace.Header, []trace.Event) {
	generator, err := NewGenerator(parameters)
	require.NoError(t, err)
	var encoded bytes.Buffer
	require.NoError(t, trace.Write(&encoded, generator))
	reader, err := trace.NewReader(&encoded)
	require.NoError(t, err)
	var events []trace.Event
	for {
		event, err := reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			return reader.Header(), events
		}
		require.NoError(t, err)
		events = append(events, event)
	}
}

func TestPresetsAreValidAndDeterministic(t *testing.T) {
	for _, preset := range ListPresets() {
		siteCount := len(preset.Parameters.SiteWeights)
		for _, preset.Parameters.HostCount = range []int{siteCount, siteCount + 4} {
			_, first := generateEvents(t, preset.Parameters)
			_, second := generateEvents(t, preset.Parameters)
			require.Equal(t, first, second, preset.Name)
		}
	}
}

func TestFleetWorkloadHasRequiredShape(t *testing.T) {
	parameters := NewFleetParameters()
	require.Equal(t, "10.32.0.0/12", parameters.selectCIDR().String())
	parameters.HostCount, parameters.Duration = 90, 5*time.Minute
	header, events := generateEvents(t, parameters)

	liveCounts, opCounts := map[string]int{}, map[trace.Op]int{}
	startTimes := map[string]trace.Milliseconds{}
	var lifetimes []trace.Milliseconds
	for _, event := range events {
		startedAt, isKnown := startTimes[event.Container]
		switch {
		case event.Op == trace.Allocate && !isKnown:
			startTimes[event.Container] = event.At
			liveCounts[event.Host]++
		case event.Op == trace.Release:
			lifetimes = append(lifetimes, event.At-startedAt)
			liveCounts[event.Host]--
		case event.Op == trace.Destroy:
			delete(liveCounts, event.Host)
		case event.Op == trace.Leave:
			require.Zero(t, liveCounts[event.Host])
		}
		if event.At >= header.MeasureFrom {
			opCounts[event.Op]++
		}
	}
	require.InEpsilon(t, 5*40_000*90/1800, opCounts[trace.Allocate], 0.05)
	require.Equal(t, 5, opCounts[trace.Join])
	require.Equal(t, 5, opCounts[trace.Leave]+opCounts[trace.Destroy])

	counts, liveTotal := slices.Sorted(maps.Values(liveCounts)), 0
	for _, count := range counts {
		liveTotal += count
	}
	require.InEpsilon(t, countUsableAddresses(header.CIDR)/2, liveTotal, 0.1)
	require.Greater(t, counts[len(counts)-1], 4*counts[len(counts)/2], "container counts are heavy-tailed")
	slices.Sort(lifetimes)
	require.Greater(t, lifetimes[len(lifetimes)*9/10], 100*lifetimes[len(lifetimes)/10], "lifetimes are heavy-tailed")
}

func TestBurstHitsItsHostsWithinItsDuration(t *testing.T) {
	parameters := NewFleetParameters()
	parameters.HostCount, parameters.BurstDuration, parameters.StartsPerMinute = 18, time.Second, 0
	header, events := generateEvents(t, parameters)
	burst, counts := header.Bursts[0], map[string]int{}
	for _, event := range events {
		if event.Op == trace.Allocate && event.At >= burst.At && event.At <= burst.At+burst.Duration {
			counts[event.Host]++
		}
	}
	require.Equal(t, map[string]int{burst.Hosts[0]: 500, burst.Hosts[1]: 500}, counts)
}

func TestScarcityReachesItsPeakWithReleasesOnOtherHosts(t *testing.T) {
	parameters := ListPresets()[slices.IndexFunc(ListPresets(), func(preset Preset) bool { return preset.Name == "scarcity" })].Parameters
	parameters.HostCount, parameters.DeparturesPerHour, parameters.StartHostInterval = 113, 0, time.Hour
	header, events := generateEvents(t, parameters)
	isLive, peakCount := map[string]bool{}, 0
	hostsByOp := map[trace.Op]map[string]bool{trace.Allocate: {}, trace.Release: {}}
	for _, event := range events {
		if event.At >= header.MeasureFrom && isLive[event.Container] == (event.Op == trace.Release) {
			hostsByOp[event.Op][event.Host] = true
		}
		if isLive[event.Container] = true; event.Op == trace.Release {
			delete(isLive, event.Container)
		}
		peakCount = max(peakCount, len(isLive))
	}
	require.InDelta(t, 0.97, float64(peakCount)/float64(countUsableAddresses(header.CIDR)), 0.005)
	require.Len(t, hostsByOp[trace.Allocate], 23)
	require.Greater(t, len(hostsByOp[trace.Release]), 100)
}
