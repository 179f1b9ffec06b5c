package timeline_test

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/protocol/timeline"
	"ringlet/internal/runtime/history"
	"ringlet/internal/testing/simulator"
)

// fleet runs a Replicator with a real store on each simulated host, which begins with one segment of its own.
type fleet struct {
	*simulator.Cluster
	t        *testing.T
	stores   map[*simulator.Host]*history.Store
	segments map[timeline.SegmentID][]byte
}

func startFleet(t *testing.T, hostCounts ...int) (*fleet, [][]*simulator.Host) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: 1}, hostCounts...)
	f := &fleet{cluster, t, map[*simulator.Host]*history.Store{}, map[timeline.SegmentID][]byte{}}
	for _, host := range cluster.Hosts {
		f.startReplicator(host)
	}
	f.RunFor(2 * time.Minute)
	return f, sites
}

func (f *fleet) startReplicator(host *simulator.Host) {
	store, environment := history.NewStore(f.t.TempDir(), history.DefaultLimits), host.NewEnvironment()
	source := timeline.Source{Node: host.Node.Peer().Node, SiteHash: timeline.HashSite(host.Config.Site)}
	id := timeline.SegmentID{Source: source, Start: timeline.ConvertTime(time.Now())}
	f.stores[host], f.segments[id] = store, bytes.Repeat([]byte(source.Node.String()), 2500)
	_, err := store.Append(id, 0, f.segments[id])
	require.NoError(f.t, err)
	timeline.NewReplicator(timeline.Host{
		Environment: environment, Network: host.Node.Network, State: host.Node.Replica, Self: source, Store: store,
		RunInBackground: func(work, done func()) {
			work()
			environment.Post(done)
		},
	}).NotifyGrowth()
}

func (f *fleet) countCopies(id timeline.SegmentID) (count int) {
	for host, store := range f.stores {
		if data, _ := store.Read(id, 0, math.MaxInt64); !host.IsDestroyed() && len(data) > 0 {
			require.True(f.t, bytes.Equal(f.segments[id], data), "the copy of %v on %s has %d bytes", id, host, len(data))
			count++
		}
	}
	return count
}

func (f *fleet) requireThreeCopies() {
	f.t.Helper()
	for id := range f.segments {
		require.Equal(f.t, 3, f.countCopies(id), "copies of %v", id)
	}
}

func TestSegmentsOutliveAllTheirFirstHolders(t *testing.T) {
	f, sites := startFleet(t, 8)
	f.requireThreeCopies()
	for _, departing := range sites[0] {
		joiner := f.AddHost(departing.Config.Site)
		f.SetSeeds(f.FilterHosts((*simulator.Host).IsServing)...)
		require.True(t, f.RunUntil(time.Minute, joiner.IsServing))
		f.startReplicator(joiner)
		require.NoError(t, joiner.Reclaim(true, simulator.DestroyHosts(departing)...).Wait().Err)
		f.RunFor(3 * time.Minute)
		f.requireThreeCopies()
	}
}

func TestSegmentsOutliveDrainedHostsThatAreTerminatedTogether(t *testing.T) {
	for _, remainingCount := range []int{1, 3} {
		f, sites := startFleet(t, 8)
		require.True(t, f.DrainHosts(time.Minute, sites[0][remainingCount:], func(*simulator.Host) {}))
		f.RunFor(time.Minute)
		simulator.DestroyHosts(sites[0][remainingCount:]...)
		for id := range f.segments {
			require.Equal(t, remainingCount, f.countCopies(id), "copies of %v", id)
		}
	}
}

func TestCanceledDrainLeavesThreeCopies(t *testing.T) {
	f, sites := startFleet(t, 8)
	require.True(t, f.DrainHosts(time.Minute, sites[0][2:], func(*simulator.Host) {}))
	f.RunFor(time.Minute)
	for _, host := range sites[0] {
		host.RequestDrain(api.DrainRequest{Cancels: true})
	}
	f.RunFor(5 * time.Minute)
	f.requireThreeCopies()
}

func TestSiteOfOneHostKeepsCopiesInOtherSites(t *testing.T) {
	f, _ := startFleet(t, 5, 1)
	f.requireThreeCopies()
}

func TestSilentHostsCauseNoCopying(t *testing.T) {
	f, sites := startFleet(t, 12)
	listSegments := func() (lists [][]timeline.Segment) {
		for _, host := range sites[0] {
			lists = append(lists, f.stores[host].List())
		}
		return lists
	}
	expected := listSegments()
	f.Isolate(slices.Clone(sites[0][9:])...)
	f.RunFor(5 * time.Minute)
	require.Equal(t, expected, listSegments())
}
