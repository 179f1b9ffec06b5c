package membership_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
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

// N696: the rounds of all those domains ran at once, and delayed the starts.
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
	for range time.Minute / window {
		previousCount := cluster.SumCounters()["membership.epoch_decided"]
		cluster.RunFor(window)
		require.LessOrEqual(t, int(cluster.SumCounters()["membership.epoch_decided"]-previousCount), maxEpochCount)
	}
	require.Zero(t, countVotes())
}

func TestNeitherALeaveNorAReturningSiteWaitsForTheRetiredSites(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	cluster, hub := startWithRetiredSites(t)
	hub[0].CrashKeeping(0)
	cluster.RunFor(3 * time.Second)
	epochs := hub[1].Node.Replica.Epochs()
	index := len(epochs) - 1
	for len(epochs[index].Members) > 0 || !epochs[index].Voters.Contains(hub[0].ID().Node) {
		index--
	}
	joiner := cluster.AddHost(epochs[index].Site)
	require.True(t, cluster.PollUntil(timeout, func() bool { return len(hub[1].Node.Replica.Epoch(epochs[index].Domain).Members) > 0 }))
	require.True(t, joiner.IsServing())
	hub[0].Start()
	cluster.RunFor(time.Minute)
	leave := hub[1].Leave()
	require.True(t, cluster.PollUntil(timeout, func() bool { return leave.IsDone }))
	require.NoError(t, leave.Err)
}
