package verification_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func requireDrained(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
	t.Helper()
	require.True(t, cluster.DrainHosts(30*time.Second, hosts, func(*simulator.Host) {}))
	cluster.RunFor(10 * time.Second)
}

// The image is of an undrained host of seven, and the outdated host is a voter only if two are undrained.
func TestVotersThatDrainsHaveLeftConfirmNoImage(t *testing.T) {
	for _, test := range []struct {
		undrainedCount int
		areSuspended   bool
	}{{1, false}, {2, false}, {3, false}, {1, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			cluster, hosts := startCluster(t, 7)
			restored, outdated, recipient := hosts[0], hosts[1], hosts[6]
			requireDrained(t, cluster, hosts[test.undrainedCount:])
			if test.areSuspended {
				cluster.Isolate(restored)
				cluster.RunFor(time.Minute)
			}
			image := restored.Disk.CopyImage()
			cluster.ReplaceCuts(func() { cluster.Isolate(outdated) })
			recipient.RequestDrain(api.DrainRequest{Cancels: true})
			cluster.RunFor(time.Minute)
			copyBeforeGrants(t, cluster, restored, recipient)
			restored.CutPower()
			cluster.ReplaceCuts(func() { cluster.Isolate(restored, outdated) })
			rebootAfterLongDowntime(outdated)
			restored.RestoreOldDisk(image)
			requireUnconfirmedUntilStale(t, cluster, restored)
		})
	}
}

func TestSiteWithDrainedHostsRecoversFromAPowerFailure(t *testing.T) {
	for _, test := range []struct {
		undrainedCount, rebootedCount int
		areTerminated                 bool
	}{{1, 4, false}, {3, 4, false}, {2, 2, true}, {3, 2, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			cluster, hosts := startCluster(t, 7)
			requireDrained(t, cluster, hosts[test.undrainedCount:])
			if test.areTerminated {
				simulator.DestroyHosts(hosts[test.undrainedCount:]...)
				cluster.RunFor(30 * time.Second)
			}
			for _, host := range cluster.FilterHosts((*simulator.Host).IsRunning) {
				host.CutPower()
			}
			rebootAfterLongDowntime(hosts[:test.rebootedCount]...)
			cluster.RunFor(30 * time.Second)
			for _, host := range hosts[:test.rebootedCount] {
				require.NoError(t, host.Node.CheckConfirmed(), "%s", host)
			}
		})
	}
}

func TestOnlySurvivorOfDrainedHostsIsConfirmedAfterAReboot(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 3)
	requireDrained(t, cluster, hosts[1:])
	terminated := simulator.DestroyHosts(hosts[1:]...)
	cluster.RunFor(30 * time.Second)
	hosts[0].Reboot()
	cluster.RunFor(time.Minute)
	require.ErrorContains(t, hosts[0].Reclaim(true, terminated...).Wait().Err, "confirm-state")
	knownbug.ExpectFailure(t, "N667", hosts[0].Node.CheckConfirmed(), "no peer has confirmed")
}
