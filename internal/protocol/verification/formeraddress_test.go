package verification_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

const returningID = "cni/pods/web/eth0"

// deferringReboots are the ordinary reboots after which a host defers its addresses.
var deferringReboots = map[string]func(*simulator.Cluster, *simulator.Host){
	"before a round has noticed it": func(_ *simulator.Cluster, host *simulator.Host) { host.Reboot() },
	"while another host stays down": func(cluster *simulator.Cluster, host *simulator.Host) {
		host.CutPower()
		cluster.Hosts[0].CutPower()
		cluster.RunFor(20 * time.Second)
		host.Start()
	},
}

// startReturningContainer returns a host of a settled cluster, and the address of its container returningID.
func startReturningContainer(t *testing.T) (cluster *simulator.Cluster, host *simulator.Host, former block.Offset) {
	cluster, _ = simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18", HasFastBoot: true}, 30)
	host = cluster.Hosts[25]
	// The simulator sets no boot ID. The host's next start is in boot 2.
	host.Node.Allocator.SetBoot(1)
	host.Config.Boot = 2
	call := host.Allocate(returningID).Wait()
	require.NoError(t, call.Err)
	cluster.RunFor(time.Minute)
	return cluster, host, call.Result
}

func waitForDeferral(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) {
	require.True(t, cluster.RunUntil(15*time.Second, host.IsServing))
	cluster.RunFor(100 * time.Millisecond)
	require.Positive(t, host.Node.Allocator.Counts().Deferred)
}

func restartContainer(t *testing.T, host *simulator.Host) block.Offset {
	require.NoError(t, host.Release(returningID).Wait().Err)
	call := host.Allocate(returningID).Wait()
	require.NoError(t, call.Err)
	return call.Result
}

func checkFormerOffset(t *testing.T, host *simulator.Host, former block.Offset) error {
	if actual := restartContainer(t, host); actual != former {
		return fmt.Errorf("the container has got offset %d instead of its former offset %d", actual, former)
	}
	return nil
}

func TestDeferringHostReturnsAnAddressThatWasAllocatedAtTheBoot(t *testing.T) {
	for name, rebootHost := range deferringReboots {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, host, former := startReturningContainer(t)
			rebootHost(cluster, host)
			waitForDeferral(t, cluster, host)
			knownbug.ExpectFailure(t, "N705", checkFormerOffset(t, host, former), "instead of its former offset")
		})
	}
}

func TestDeferringHostReturnsAnAddressThatWasReleasedAtTheShutdown(t *testing.T) {
	for name, rebootHost := range deferringReboots {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, host, former := startReturningContainer(t)
			require.NoError(t, host.Release(returningID).Wait().Err)
			rebootHost(cluster, host)
			waitForDeferral(t, cluster, host)
			knownbug.ExpectFailure(t, "N705", checkFormerOffset(t, host, former), "instead of its former offset")
		})
	}
}

// A fix of N705 must pass this test. The disk and the witnesses are those of the previous tests' first reboot.
func TestImageDoesNotReturnAReleasedAddressThatItHasGranted(t *testing.T) {
	for name, isReleasedInImage := range map[string]bool{"released in the image": true, "allocated in the image": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, host, former := startReturningContainer(t)
			if isReleasedInImage {
				require.NoError(t, host.Release(returningID).Wait().Err)
			}
			cluster.RunFor(time.Minute)
			recipient := cluster.Hosts[4]
			cluster.Partition([]*simulator.Host{host, recipient}, cluster.FilterHosts(func(other *simulator.Host) bool { return other != host && other != recipient }))
			image := host.Disk.CopyImage()
			require.NoError(t, host.Release(returningID).Wait().Err)
			require.NoError(t, recipient.Claim(former).Wait().Err)
			host.ExcludeFromLedger()
			host.CutPower()
			cluster.ReplaceCuts(func() { cluster.Isolate(recipient) })
			host.RestoreDisk(image)
			waitForDeferral(t, cluster, host)
			require.NotEqual(t, former, restartContainer(t, host))
		})
	}
}

func TestCloneDoesNotReturnTheAddressOfItsOriginalsContainer(t *testing.T) {
	t.Parallel()
	cluster, original, former := startReturningContainer(t)
	cluster.Isolate(original)
	original.ExcludeFromLedger()
	clone := original.Clone(original.Disk.CopyImage())
	clone.Config.Boot = original.Config.Boot
	clone.ExcludeFromLedger()
	waitForDeferral(t, cluster, clone)
	require.NotEqual(t, former, restartContainer(t, clone))
}
