package verification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
)

func TestOneConfirmationConfirmsAMinorityAfterALongDowntime(t *testing.T) {
	runForSeeds(t, []int{15}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		survivors, latecomer := hosts[1:len(hosts)/3], hosts[0]
		simulator.DestroyHosts(hosts[len(hosts)/3:]...)
		latecomer.CutPower()
		rebootAfterLongDowntime(survivors...)
		requireUnconfirmedFor(t, cluster, survivors[0], 10*time.Second)
		require.NoError(t, survivors[0].ConfirmState().Wait().Err)
		require.True(t, cluster.RunUntil(10*time.Second, func() bool {
			return !slices.ContainsFunc(survivors, func(host *simulator.Host) bool { return !host.IsServing() })
		}))

		// The survivors may have been cut off since the command.
		cluster.RunFor(verification.MaxDowntime)
		latecomer.AgeDisk()
		latecomer.Start()
		requireUnconfirmedFor(t, cluster, latecomer, time.Minute)
	})
}
