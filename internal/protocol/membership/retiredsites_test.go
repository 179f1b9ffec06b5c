package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func startWithRetiredSites(t *testing.T) (*simulator.Cluster, []*simulator.Host) {
	const siteCount = 120
	cluster := simulator.NewForTest(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/20"})
	hub := cluster.AddHosts("hub", 4)
	cluster.Bootstrap()
	for index := range siteCount {
		host := cluster.AddHost(fmt.Sprint("site", index))
		require.True(t, cluster.PollUntil(time.Minute, host.IsServing))
		require.NoError(t, host.Leave().Wait().Err)
		host.Destroy()
	}
	cluster.RunFor(time.Minute)
	return cluster, hub
}

// N696: the rounds of all those domains run at once, and delay the starts.
func TestRetiredSitesReplaceALostVoterOneAfterAnother(t *testing.T) {
	t.Parallel()
	const (
		window        = 100 * time.Millisecond
		maxEpochCount = 30
	)
	cluster, hub := startWithRetiredSites(t)
	lost, observer := hub[0], hub[1].Node.Replica
	lostNode := lost.ID().Node
	countVotes := func() int {
		return len(slices.DeleteFunc(slices.Clone(observer.Epochs()), func(newest *epoch.Epoch) bool { return !newest.Voters.Contains(lostNode) }))
	}
	require.Greater(t, countVotes(), 2*maxEpochCount)
	lost.CrashKeeping(0)
	var violation error
	for range time.Minute / window {
		previousCount := cluster.SumCounters()["membership.epoch_decided"]
		cluster.RunFor(window)
		if epochCount := cluster.SumCounters()["membership.epoch_decided"] - previousCount; epochCount > maxEpochCount {
			violation = fmt.Errorf("%d epochs were decided within %v, expected at most %d", epochCount, window, maxEpochCount)
		}
	}
	require.Zero(t, countVotes())
	knownbug.ExpectFailure(t, "N696", violation, "epochs were decided within")
}

// N715: a domain that delays the replacement of the first destroyed voter loses its quorum with the second.
func TestRetiredSitesKeepTheirQuorumWhenHostsAreReplacedOneAtATime(t *testing.T) {
	t.Parallel()
	cluster, hub := startWithRetiredSites(t)
	added := cluster.AddHosts("hub", 3)
	for _, host := range added {
		require.True(t, cluster.PollUntil(time.Minute, host.IsServing))
	}
	for _, host := range hub {
		ids := simulator.DestroyHosts(host)
		cluster.RunFor(3 * time.Second)
		reclaim := added[0].Reclaim(true, ids...).Wait()
		require.NoError(t, reclaim.Err)
		require.False(t, reclaim.Result[0].IsRefused, reclaim.Result[0].Explanation)
	}
	cluster.RunFor(time.Minute)
	var sitesWithoutQuorum []string
	for _, newest := range added[0].Node.Replica.Epochs() {
		runningVoters := slices.DeleteFunc(slices.Clone(added), func(host *simulator.Host) bool { return !newest.Voters.Contains(host.ID().Node) })
		if 2*len(runningVoters) <= len(newest.Voters) {
			sitesWithoutQuorum = append(sitesWithoutQuorum, newest.Site)
		}
	}
	require.Empty(t, sitesWithoutQuorum)
	require.NoError(t, added[2].Leave().Wait().Err)
}

func TestNeitherALeaveNorAReturningSiteWaitsForTheRetiredSites(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	cluster, hub := startWithRetiredSites(t)
	epochs := hub[1].Node.Replica.Epochs()
	index := len(epochs) - 1
	for len(epochs[index].Members) > 0 || !epochs[index].Voters.Contains(hub[0].ID().Node) {
		index--
	}
	retired := epochs[index]
	hub[0].CrashKeeping(0)
	cluster.RunFor(3 * time.Second)
	joiner := cluster.AddHost(retired.Site)
	require.True(t, cluster.PollUntil(timeout, func() bool { return len(hub[1].Node.Replica.Epoch(retired.Domain).Members) > 0 }))
	require.True(t, joiner.IsServing())
	hub[0].Start()
	cluster.RunFor(time.Minute)
	leave := hub[1].Leave()
	require.True(t, cluster.PollUntil(timeout, func() bool { return leave.IsDone }))
	require.NoError(t, leave.Err)
}
