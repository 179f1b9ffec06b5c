package verification_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/disk"
)

// In each test, a host has the same inputs as in another history, in which a promise requires
// what it does here. The journal has the proofs.

// copyBeforeGrants returns an image of donor whose addresses all have containers on recipient by now.
func copyBeforeGrants(t *testing.T, cluster *simulator.Cluster, donor, recipient *simulator.Host) disk.Image {
	image := donor.Disk.CopyImage()
	recipient.AllocateMany(int(cluster.Block.Size()))
	require.Zero(t, donor.Node.Allocator.Counts().Free)
	donor.ExcludeFromLedger()
	return image
}

func TestRecentImageThatBootsCutOffAllocatesNoDuplicate(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	image := copyBeforeGrants(t, cluster, hosts[2], hosts[0])
	cluster.Isolate(hosts[2])
	hosts[2].RestoreDisk(image)
	cluster.RunFor(verification.PeerTimeout)
	knownbug.ExpectFailure(t, "K2", findDuplicate(t, hosts[2], hosts[0], 1), "has allocated offset")
}

func TestCutOffHostAllocatesAtOnceAfterAQuickReboot(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	cluster.Isolate(hosts[2])
	hosts[2].Reboot()
	knownbug.ExpectFailure(t, "K18", hosts[2].AllocateNext().Wait().Err, "is comparing its state with its peers")
}

func TestCutOffHostAllocatesAfterALongDowntime(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	cluster.Isolate(hosts[2])
	rebootAfterLongDowntime(hosts[2])
	cluster.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "K18", hosts[2].AllocateNext().Wait().Err,
		"returns no address until a peer confirms its state")
}

func TestImageOfAnOnlyHostThatBootsCutOffAllocatesNoDuplicate(t *testing.T) {
	cluster, hosts := startCluster(t, 1)
	image, joiner := hosts[0].Disk.CopyImage(), cluster.AddHost("a")
	cluster.RunFor(time.Minute)
	cluster.RequireFullAllocation(joiner)
	hosts[0].ExcludeFromLedger()
	cluster.Isolate(hosts[0])
	hosts[0].RestoreOldDisk(image)
	cluster.RunFor(verification.PeerTimeout)
	knownbug.ExpectFailure(t, "K3", findDuplicate(t, hosts[0], joiner, 1), "has allocated offset")
}

func TestOutdatedMajorityThatBootsCutOffAllocatesNoDuplicate(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	hosts[1].CutPower()
	image := copyBeforeGrants(t, cluster, hosts[0], hosts[2])
	cluster.Isolate(hosts[:2]...)
	hosts[0].RestoreOldDisk(image)
	rebootAfterLongDowntime(hosts[1])
	cluster.RunFor(verification.PeerTimeout)
	knownbug.ExpectFailure(t, "K3", findDuplicate(t, hosts[0], hosts[2], 1), "has allocated offset")
}

func TestRestoredDonorAllocatesNoDuplicateOnceNoOtherSpaceIsLeft(t *testing.T) {
	cluster, hosts := restoreDonorOfUnseenGrants(t)
	knownbug.ExpectFailure(t, "K4", findDuplicate(t, hosts[3], hosts[4], cluster.CountUnusedAddresses()+1),
		"has allocated offset")
}

func TestCloneAllocatesNoDuplicateOnceNoOtherSpaceIsLeft(t *testing.T) {
	cluster, original, clone := cloneCutOffHost(t)
	knownbug.ExpectFailure(t, "K7", findDuplicate(t, clone, original, cluster.CountUnusedAddresses()+1),
		"has allocated offset")
}

func TestImageThatLacksAnAllocationThatNoPeerHeardOfIsStale(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	restored, image := hosts[2], hosts[2].Disk.CopyImage()
	cluster.Isolate(restored)
	forgotten := restored.Allocate("forgotten").Wait()
	require.NoError(t, forgotten.Err)
	restored.CutPower()
	cluster.RunFor(time.Minute)
	cluster.Heal()
	restored.RestoreOldDisk(image)
	cluster.RunFor(verification.PeerTimeout)
	var violation error
	if restored.IsServing() && restored.AllocateNext().Wait().Result == forgotten.Result {
		violation = fmt.Errorf("offset %d was allocated twice", forgotten.Result)
	}
	knownbug.ExpectFailure(t, "N41", violation, "was allocated twice")
}

// The former neighbors relay the count only once their links have failed.
func TestImageThatBootsBeforeItsCountIsRelayedAllocatesNoDuplicate(t *testing.T) {
	cluster, hosts := startCluster(t, 40)
	restored := hosts[39]
	cluster.Options.HasFastBoot = true
	cluster.RunFor(time.Minute)
	image := restored.Disk.CopyImage()
	require.NoError(t, restored.AllocateNext().Wait().Err)
	cluster.RunFor(500 * time.Millisecond)
	var neighbors []*simulator.Host
	for _, peer := range restored.Node.Overlay.Neighbors() {
		neighbors = append(neighbors, cluster.FindHost(peer.Node))
	}
	cluster.Partition([]*simulator.Host{restored}, neighbors)
	restored.ExcludeFromLedger()
	restored.RestoreDisk(image)
	for deadline := cluster.Now() + time.Minute; restored.Successor == nil; cluster.RunFor(time.Millisecond) {
		require.Less(t, cluster.Now(), deadline)
		require.Error(t, restored.AllocateNext().Wait().Err)
	}
}

func TestFalseDeclarationAboutACutOffHostCausesNoDuplicate(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	declared := hosts[2]
	cluster.Isolate(declared)
	declared.ExcludeFromLedger()
	declared.AllocateMany(int(cluster.Block.Size()))
	cluster.RunFor(time.Minute)
	require.NoError(t, hosts[0].Reclaim(true, declared.ID()).Wait().Err)
	cluster.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "K31", findDuplicate(t, hosts[0], declared, cluster.CountUnusedAddresses()+1),
		"has allocated offset")
}

func TestImageBesideARunningOutdatedHostAllocatesNoDuplicate(t *testing.T) {
	cluster, hosts := startCluster(t, 5)
	cluster.Options.HasFastBoot = true
	cluster.Isolate(hosts[1])
	cluster.RunFor(time.Minute)
	image := copyBeforeGrants(t, cluster, hosts[0], hosts[2])
	hosts[0].CutPower()
	cluster.ReplaceCuts(func() { cluster.Isolate(hosts[:2]...) })
	hosts[0].RestoreOldDisk(image)
	requireUnconfirmedFor(t, cluster, hosts[0], 5*time.Minute)
	require.ErrorContains(t, hosts[0].AllocateNext().Wait().Err, "peers may be outdated")
	cluster.Heal()
	requireStaleBeforeServing(t, cluster, hosts[0])
}

func TestRecoveryConfirmsAHostThatReachesOnlyAMinority(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 5)
	simulator.DestroyHosts(hosts[2:]...)
	rebootAfterLongDowntime(hosts[0])
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	require.NoError(t, hosts[1].Recover().Wait().Err)
	require.NoError(t, hosts[0].AllocateNext().Wait().Err)
}

func TestForgottenExportCausesNoDuplicateAfterABootOfOneSecond(t *testing.T) {
	require.NoError(t, forgetPendingExport(t, replica.MaxVersion))
}

// forgetPendingExport restores a donor 1 s after its voters have stored an export, and cuts it off before the next round.
func forgetPendingExport(t *testing.T, version replica.Version) error {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: version}, 5, 3)
	cluster.RunFor(time.Minute)
	donor, recipient := sites[0][0], sites[1][0]
	image, offset := donor.Disk.CopyImage(), donor.Node.Allocator.CopySpace().Ready.Minimum()
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type != "writeAcknowledgement" && message.Type != "poll" {
			message.Deliver()
		}
	}
	recipient.Claim(offset)
	require.True(t, cluster.RunUntil(time.Second, func() bool { return sites[0][1].Counters["membership.write_stored"] > 0 }))
	donor.ExcludeFromLedger()
	donor.CutPower()
	recipient.Crash()
	recipient.Start()
	cluster.RunFor(time.Second)
	donor.RestoreDisk(image)
	if !cluster.RunUntil(verification.PeerTimeout, donor.IsServing) {
		require.NotNil(t, donor.Successor)
		return nil
	}
	cluster.Isolate(donor)
	require.NoError(t, donor.Claim(offset).Wait().Err)
	cluster.InterceptMessage = nil
	cluster.RunFor(time.Minute)
	if recipient.Claim(offset).Wait().Err == nil {
		return fmt.Errorf("%s and %s both hold offset %d", donor, recipient, offset)
	}
	return nil
}

func TestCopyWithMemoryAllocatesNoDuplicate(t *testing.T) {
	cluster, hosts := startCluster(t, 3)
	copied := hosts[2].CloneWithoutReboot()
	copied.ExcludeFromLedger()
	cluster.Isolate(copied)
	require.Equal(t, 1, hosts[2].AllocateMany(1))
	knownbug.ExpectFailure(t, "K7", findDuplicate(t, copied, hosts[2], 1), "has allocated offset")
}
