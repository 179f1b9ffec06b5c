package bootstrap_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/simulator"
)

func TestConcurrentInitFoundsOneClusterOfAllWaitingHosts(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	cluster.AddHosts("a", 6)
	cluster.AddHosts("b", 4)
	cluster.RunFor(time.Second)
	var calls []*simulator.Call[bootstrap.InitResult]
	for _, host := range cluster.Hosts {
		calls = append(calls, host.Init(), host.Init())
	}
	for _, call := range calls {
		require.NoError(t, call.Wait().Err)
		require.Equal(t, calls[0].Result.Cluster, call.Result.Cluster)
	}
	cluster.RequireWithin(time.Second, cluster.ExplainStrandedSpace)
	for _, host := range cluster.Hosts {
		require.EqualValues(t, epoch.FounderEpoch, host.ID().Epoch)
	}
	require.Equal(t, bootstrap.InitResult{Cluster: calls[0].Result.Cluster, MemberCount: 10}, cluster.Hosts[0].Init().Wait().Result)
}

func TestInitNamesSeedThatDoesNotAnswer(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	hosts := cluster.AddHosts("a", 3)
	cluster.RunFor(time.Second)
	hosts[2].CutPower()
	require.ErrorContains(t, hosts[0].Init().Wait().Err, hosts[2].Config.Endpoint)
	require.Equal(t, node.Waiting, hosts[0].Node.State())
}

func TestSingleHostSurvivesCrashAfterEachEntryOfInit(t *testing.T) {
	for survivorCount := 0; ; survivorCount++ {
		cluster := simulator.NewForTest(t, simulator.Options{SyncLatency: time.Second})
		host := cluster.AddHost("a")
		host.Config.Seeds = []string{}
		cluster.RunFor(5 * time.Second)
		host.Init()
		require.True(t, cluster.RunUntil(bootstrap.DefaultListenDuration+time.Second, host.IsServing))
		if survivorCount > host.Disk.CountUnsynced() {
			require.Greater(t, survivorCount, 4, "the votes, the genesis, the epoch and the identity are separate entries")
			return
		}
		host.CrashKeeping(survivorCount)
		host.Start()
		require.NoError(t, host.Init().Wait().Err)
		cluster.RequireWithin(time.Second, cluster.ExplainStrandedSpace)
	}
}

func TestInitWithImportIsRefusedByClusterWithoutOne(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	host := cluster.AddHost("a")
	cluster.Bootstrap()
	var actual error
	host.Node.Founder.Init(bootstrap.InitOptions{NeedsImport: true}, func(_ bootstrap.InitResult, err error) { actual = err })
	require.ErrorContains(t, actual, "without an import")
}

func TestClusterStartsAtFoundingVersion(t *testing.T) {
	for configured, expected := range map[replica.Version]replica.Version{0: replica.MaxVersion, replica.Version4: replica.Version4} {
		cluster := simulator.NewForTest(t, simulator.Options{FoundingVersion: configured})
		cluster.AddHosts("a", 4)
		cluster.Bootstrap()
		for _, host := range cluster.Hosts {
			require.Equal(t, expected, host.Node.Replica.Version())
		}
	}
}
