package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

const waveSiteSize = 150

func startLargeSite(t *testing.T) (*simulator.Cluster, []*simulator.Host, []*simulator.Host) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/16", HasFenceHook: true}, waveSiteSize, 5)
	return cluster, sites[0], sites[1]
}

func runRound(t *testing.T, cluster *simulator.Cluster, coordinator *simulator.Host) {
	number := getEpoch(coordinator).Number
	coordinator.RunOnLoop("request", coordinator.Node.Membership.RequestRound)
	require.True(t, cluster.RunUntil(10*time.Second, func() bool { return getEpoch(coordinator).Number > number }))
}

func TestCoordinatorReceivesTheAnswersInAFewBatches(t *testing.T) {
	cluster, site, otherSite := startLargeSite(t)
	coordinator, answerCount := listVoters(cluster, site[0])[0], 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.To == coordinator && (message.Type == "answer" || message.Type == "answerBatch") {
			answerCount++
		}
		require.False(t, message.Type == "poll" && message.To.Config.Site == otherSite[0].Config.Site)
		message.Deliver()
	}
	runRound(t, cluster, coordinator)
	require.Len(t, getEpoch(coordinator).ListActiveNodes(), waveSiteSize)
	require.LessOrEqual(t, answerCount, 2*epoch.MaxVoterCount+10)
}

func TestSecondWaveReplacesTheAnswersThatARelayHasLost(t *testing.T) {
	cluster, site, _ := startLargeSite(t)
	coordinator, isRepeated := listVoters(cluster, site[0])[0], false
	cluster.AfterFunc(300*time.Millisecond, func() { isRepeated = true })
	cluster.InterceptMessage = func(message *simulator.Message) {
		if isRepeated || message.To != coordinator || message.Type != "answerBatch" {
			message.Deliver()
		}
	}
	runRound(t, cluster, coordinator)
	require.Len(t, getEpoch(coordinator).ListActiveNodes(), waveSiteSize)
}

// A coordinator that has restarted does not know its wave, and joins it as the child of a descendant (N469).
func TestRelayingEndsWhenTheParentsOfAWaveFormACycle(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{MaxVoterCount: 3}, 6)
	coordinator := listVoters(cluster, sites[0][0])[0]
	var delayedPoll *simulator.Message
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type != "poll" {
			message.Deliver()
		} else if message.To != coordinator {
			delayedPoll = message
		}
	}
	coordinator.RunOnLoop("request", coordinator.Node.Membership.RequestRound)
	require.True(t, cluster.RunUntil(10*time.Second, func() bool { return delayedPoll != nil }))
	coordinator.Crash()
	coordinator.Start()
	cluster.RunFor(10 * time.Second)

	batchCount := 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type == "answerBatch" {
			batchCount++
		}
		message.Deliver()
	}
	delayedPoll.Deliver()
	cluster.RunFor(61 * time.Second)
	require.NotZero(t, batchCount, "the delayed poll started no wave")
	batchCount = 0
	cluster.RunFor(time.Minute)
	require.Zero(t, batchCount, "hosts relay batches after waveRetention")
}

func TestMassFailureCausesNoFloodOfMembership(t *testing.T) {
	cluster, site, _ := startLargeSite(t)
	for index, host := range site[10:50] {
		if index%2 == 0 {
			host.Destroy()
		} else {
			host.Pause()
			cluster.AfterFunc(10*time.Second, host.Resume)
		}
	}
	cluster.AddHosts("a", 10)
	cluster.RunFor(time.Second)
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
	for _, messageType := range []string{"poll", "notice", "writeRequest", "proposal", "domainRequest", "livenessRequest"} {
		require.Zero(t, cluster.CountFloods(messageType), messageType)
	}
}

func TestSteadyJoinsShareTheirRounds(t *testing.T) {
	const joinerCount, interval = 100, 100 * time.Millisecond
	cluster, site, _ := startLargeSite(t)
	number := getEpoch(site[0]).Number
	cluster.InterceptMessage = func(message *simulator.Message) {
		require.NotEqual(t, messaging.KindRingAnswerBatch, message.Kind)
		message.Deliver()
	}
	var joiners []*simulator.Host
	for index := range joinerCount {
		joiners = append(joiners, cluster.AddHost("a"))
		cluster.RunFor(interval)
		if earlier := index - int(3*time.Second/interval); earlier >= 0 {
			require.True(t, joiners[earlier].IsServing(), "%s does not serve after 3 s", joiners[earlier])
		}
	}
	require.Less(t, int(getEpoch(site[0]).Number-number), joinerCount/3)
	cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)
}
