package workload

import (
	"maps"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/trace"
)

func findPreset(name string) Parameters {
	presets := ListPresets()
	return presets[slices.IndexFunc(presets, func(preset Preset) bool { return preset.Name == name })].Parameters
}

func TestLargeFleetsHaveTheTargetSize(t *testing.T) {
	for name, expectedDepotCount := range map[string]int{"zones": 0, "depots": 303, "small-sites": 100} {
		generator, err := NewGenerator(findPreset(name))
		require.NoError(t, err)
		header, hostCounts := generator.Header(), map[string]int{}
		require.Len(t, header.Depots.Sites, expectedDepotCount, name)
		for _, founder := range header.Hosts {
			hostCounts[founder.Site]++
		}
		if name != "small-sites" {
			require.Equal(t, "10.32.0.0/12", header.CIDR.String())
			require.Len(t, header.Hosts, LargeFleetHostCount)
		}
		if name == "depots" {
			maps.DeleteFunc(hostCounts, func(site string, _ int) bool { return !strings.HasPrefix(site, "depot") })
			sizes := slices.Sorted(maps.Values(hostCounts))
			require.Equal(t, []int{1, 16}, []int{sizes[0], sizes[len(sizes)-1]})
		}
	}
}

func TestLargeFleetLoadHasTheTargetShape(t *testing.T) {
	for _, name := range []string{"zones", "depots", "holdout"} {
		parameters := findPreset(name)
		parameters.HostCount = LargeFleetHostCount / 16
		header, events := generateEvents(t, parameters)
		size := float64(countUsableAddresses(header.CIDR))
		isLive, holders, opCounts := map[string]bool{}, map[netip.Addr]string{}, map[trace.Op]int{}
		minFill, maxFill, moveCount := 1.0, 0.0, 0
		for _, event := range events {
			switch event.Op {
			case trace.Release:
				delete(isLive, event.Container)
			case trace.Allocate:
				isLive[event.Container] = true
			}
			if event.Address.IsValid() {
				require.False(t, isLive[holders[event.Address]], "%s is claimed while its container runs", event.Address)
				holders[event.Address] = event.Container
			}
			if event.At < header.MeasureFrom {
				continue
			}
			opCounts[event.Op]++
			if event.Address.IsValid() {
				moveCount++
			}
			minFill, maxFill = min(minFill, float64(len(isLive))/size), max(maxFill, float64(len(isLive))/size)
		}
		steadyStartCount := 2000.0 / 16 * (header.End - header.MeasureFrom).Duration().Seconds()
		require.InDelta(t, 0.80, minFill, 0.005, name)
		require.InDelta(t, 0.92, maxFill, 0.005, name)
		require.Greater(t, float64(opCounts[trace.Allocate]), steadyStartCount, name)
		require.InEpsilon(t, parameters.StableShare*steadyStartCount, moveCount, 0.15, name)
		require.Equal(t, 100, opCounts[trace.Join], name)
		require.Positive(t, opCounts[trace.Destroy], name)
	}
}
