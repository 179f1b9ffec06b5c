package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
