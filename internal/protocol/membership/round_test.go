package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

func TestFailedRoundsDoNotSlowReclaimAfterHealing(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 5)
	cluster.Partition(sites[0][:2], sites[0][2:])
	sites[0][4].Destroy()
	cluster.RunFor(10 * time.Minute)
	require.Greater(t, countEvents(cluster, "round_without_quorum"), 20)
	cluster.Heal()
	cluster.RequireWithin(8*time.Second, cluster.ExplainStrandedSpace)
}

// Every message waits for up to 3 s, as on a machine without spare CPU.
func TestMassJoinFinishesWhenMessagesAreSlow(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/16"}, 3)
	noticeCount := 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.To == cluster.Hosts[0] && message.Type == "notice" {
			noticeCount++
		}
		cluster.AfterFunc(time.Duration(cluster.Random.Int64N(int64(3*time.Second))), message.Deliver)
	}
	joiners := cluster.AddHosts("a", 100)
	cluster.RunFor(time.Millisecond)
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
	require.Less(t, noticeCount+cluster.CountFloods("writeRequest"), len(joiners))
}

func TestOnlyVotersAnswerWithTheirRings(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, epoch.MaxVoterCount+5)
	counts := map[messaging.Kind]int{}
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type == "answer" {
			counts[message.Kind]++
			require.Equal(t, getEpoch(message.To).IsRecentVoter(message.From.Node.Peer().Node), message.Kind == messaging.KindAnswer)
		}
		message.Deliver()
	}
	cluster.AddHost("a")
	cluster.RunFor(5 * time.Second)
	require.Positive(t, counts[messaging.KindAnswer])
	require.Positive(t, counts[messaging.KindMemberAnswer])
}
