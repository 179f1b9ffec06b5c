package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

func TestManyJoinersShareFewFloodsAndRounds(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/16"}, 60)
	cluster.AddHosts("a", 100)
	cluster.RunFor(time.Millisecond)
	cluster.RequireWithin(2*time.Second, cluster.ExplainStrandedSpace)
	require.Less(t, cluster.CountFloods("writeRequest"), 20)
	require.Less(t, countEvents(cluster, "epoch_decided"), 6)
}

func TestFetchOfTheRingCountsTowardTheDelayOfAnAdmission(t *testing.T) {
	// A page of the ring takes 40 ms, and the delay is up to 30 ms.
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/16", SiteDelay: 20 * time.Millisecond, IsLarge: true}, 100)
	cluster.AddHost("a")
	for range 5 {
		cluster.RunFor(5 * time.Second)
		joiner := cluster.AddHost("a")
		require.True(t, cluster.RunUntil(time.Second, func() bool { return joiner.Counters["overlay.records_pulled"] > 0 }))
		require.True(t, cluster.RunUntil(time.Millisecond, func() bool { return joiner.Counters["membership.identity_created"] > 0 }))
	}
}

func TestSiteFoundedOnBothSidesOfSplitKeepsWorking(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	left, right := cluster.AddHost("c"), cluster.AddHost("c")
	left.Config.Seeds, right.Config.Seeds = []string{sites[0][0].Config.Endpoint}, []string{sites[1][0].Config.Endpoint}
	cluster.Partition(append([]*simulator.Host{left}, sites[0]...), append([]*simulator.Host{right}, sites[1]...))
	cluster.RunFor(10 * time.Second)
	require.NoError(t, left.AllocateNext().Wait().Err)
	require.NoError(t, right.AllocateNext().Wait().Err)
	require.NotEqual(t, left.ID().Domain, right.ID().Domain)

	cluster.Heal()
	cluster.RequireConvergence(30 * time.Second)
	third := cluster.AddHost("c")
	require.True(t, cluster.RunUntil(5*time.Second, third.IsServing))
	require.Equal(t, min(left.ID().Domain, right.ID().Domain), third.ID().Domain)
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
}

func TestRenamedHostUpdatesItsRow(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	host, id := sites[0][2], sites[0][2].ID()
	host.Crash()
	host.Config.Name = "renamed"
	host.Start()
	cluster.RunFor(5 * time.Second)
	require.Equal(t, "renamed", getEpoch(sites[0][0]).FindMember(id).Name)
}

func TestManyRenamedHostsShareFewFloods(t *testing.T) {
	countRebootFrames := func(nameSuffix string) uint64 {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/16"}, 100)
		sentBefore := cluster.Network.Sent
		for _, host := range sites[0] {
			host.Config.Name += nameSuffix
			host.Reboot()
		}
		cluster.RunFor(10 * time.Second)
		for _, host := range sites[0] {
			require.Equal(t, host.Config.Name, getEpoch(sites[0][0]).FindMember(host.ID()).Name)
		}
		return cluster.Network.Sent.Subtract(sentBefore).Frames
	}
	// A flood is about 500 frames.
	require.Less(t, countRebootFrames("-renamed"), countRebootFrames("")+20*500)
}

func TestDomainWithoutQuorumBacksOffAndResumesAfterHealing(t *testing.T) {
	for seed := range uint64(5) {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed}, 24)
		joiner := cluster.AddHost("a")
		cluster.Partition(append([]*simulator.Host{joiner}, sites[0][:8]...), sites[0][8:16], sites[0][16:])
		cluster.RunFor(2 * time.Minute)
		require.Contains(t, joiner.Node.ExplainState(), "no quorum")
		floodCount := 0
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.To == joiner && message.Type != "writeAcknowledgement" {
				floodCount++
			}
			message.Deliver()
		}
		cluster.RunFor(10 * time.Minute)
		require.Less(t, floodCount, 200, "fewer than one flood in 3 s")
		cluster.Heal()
		require.True(t, cluster.RunUntil(5*time.Second, joiner.IsServing))
	}
}
