package membership_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/simulator"
)

func TestRoundDuringABurstOnSlowDisksRefusesNoStart(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			cluster, _ := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, CIDR: "10.32.0.0/23"}, 4)
			for index := range int(cluster.Block.Size()) - 3 {
				require.NoError(t, cluster.Hosts[index%len(cluster.Hosts)].AllocateNext().Wait().Err)
			}
			cluster.RunFor(refilltest.SettleTime)
			for _, host := range cluster.Hosts[1:] {
				for _, id := range host.ListContainers()[:60] {
					host.Release(id).Wait()
				}
			}
			cluster.RunFor(refilltest.SettleTime)
			for _, host := range cluster.Hosts {
				host.Disk.SyncLatency = 350 * time.Millisecond
			}
			requester := cluster.Hosts[1]
			cluster.AfterFunc(time.Duration(seed)*50*time.Millisecond, func() {
				requester.RunOnLoop("request", requester.Node.Membership.RequestRound)
			})
			cluster.RunFor(2 * time.Second)
			require.Equal(t, 80, cluster.Hosts[0].AllocateMany(80))
		})
	}
}
