package verification_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/disk"
)

func TestImageOfAHostThatHasLeftIsStale(t *testing.T) {
	cluster, hosts := startCluster(t, 4)
	restored := hosts[3]
	require.NoError(t, restored.Allocate("web").Wait().Err)
	image := restored.Disk.CopyImage()
	requireStaleAfterLeave(t, cluster, restored, image)
}

func requireStaleAfterLeave(t *testing.T, cluster *simulator.Cluster, restored *simulator.Host, image disk.Image) {
	restored.ReleaseAll()
	require.NoError(t, restored.Leave().Wait().Err)
	// The peers rewrite the host's records, and forget the epochs in which it answered.
	cluster.RunFor(10 * time.Minute)
	for _, peer := range cluster.Hosts[:3] {
		peer.Disk.RequestSnapshot()
		cluster.RunFor(time.Second)
		peer.Crash()
		peer.Start()
	}
	restored.ExcludeFromLedger()
	restored.RestoreDisk(image)
	cluster.RunFor(2 * verification.PeerTimeout)
	require.NotNil(t, restored.Successor)
}

func TestImageOfASurvivorThatHasLeftIsStale(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	restored := sites[1][0]
	require.NoError(t, restored.Allocate("web").Wait().Err)
	image := restored.Disk.CopyImage()
	simulator.DestroyHosts(sites[1][1:]...)
	require.NoError(t, sites[0][0].Recover().Wait().Err)
	requireStaleAfterLeave(t, cluster, restored, image)
}

func TestCloneYieldsToAnOriginalWhoseDiskHasFailed(t *testing.T) {
	cluster, hosts := startCluster(t, 4)
	original, id := hosts[3], hosts[3].ID()
	original.BreakDisk()
	original.AllocateNext()
	// The round ends the links of a host that cannot save its answer.
	cluster.AddHost("a")
	cluster.RunFor(time.Minute)
	clone := original.Clone(original.Disk.CopyImage())
	cluster.RunFor(time.Minute)
	require.NotNil(t, clone.Successor)
	require.Equal(t, id, original.ID())
}

func TestFailedDiskOfAnotherHostAtThePreviousEndpointDelaysNoReboot(t *testing.T) {
	cluster, hosts := startCluster(t, 5)
	failed, moved := hosts[3], hosts[4]
	failed.BreakDisk()
	failed.AllocateNext()
	cluster.AddHost("a")
	cluster.RunFor(time.Minute)
	moved.CutPower()
	moved.ExcludeFromLedger()
	moved.Config.Endpoint = failed.Config.Endpoint
	rebooted := moved.Clone(moved.Disk.CopyImage())
	rebooted.ExcludeFromLedger()
	cluster.RunFor(2 * verification.PeerTimeout)
	require.NoError(t, rebooted.Node.CheckConfirmed())
}

// supersedeGrant restores a donor without its grant, and moves the address until its record
// supersedes the recipient's. It returns the recipient, and the offset of its allocation "unrelated".
func supersedeGrant(t *testing.T, rebootsWhileCutOff bool, healDelay time.Duration) (*simulator.Host, block.Offset) {
	cluster, hosts := startCluster(t, 5)
	donor, recipient := hosts[3], hosts[4]
	recipient.Config.Boot++
	recipient.Reboot()
	cluster.RunFor(time.Minute)
	recipient.ExcludeFromLedger()
	donor.ExcludeFromLedger()
	donor.MayRepeatVersions = true
	expected := recipient.Allocate("unrelated").Wait().Result
	offset := donor.Node.Allocator.CopySpace().Ready.Minimum()
	cluster.Isolate(donor, recipient)
	image := donor.Disk.CopyImage()
	require.NoError(t, recipient.Claim(offset).Wait().Err)
	donor.CutPower()
	cluster.RunFor(time.Minute)
	cluster.ReplaceCuts(func() { cluster.Isolate(recipient) })
	donor.RestoreDisk(image)
	for index := range 6 {
		cluster.RunFor(time.Minute)
		require.NoError(t, hosts[index%2].Claim(offset).Wait().Err)
		hosts[index%2].ReleaseAll()
	}
	if rebootsWhileCutOff {
		recipient.MayDiscardIntactDisk = true
		recipient.Config.Boot++
		recipient.Reboot()
		cluster.RunFor(healDelay)
	}
	cluster.Heal()
	cluster.RunFor(time.Minute)
	return recipient, expected
}

func TestConfirmedHostKeepsItsStateWhenAnOldDiskTakesItsAddress(t *testing.T) {
	recipient, expected := supersedeGrant(t, false, 0)
	require.Nil(t, recipient.Successor)
	require.Equal(t, expected, recipient.Allocate("unrelated").Wait().Result)
}

// The recipient sees what an image sees that has forgotten a grant, so it takes a new identity.
func TestUnconfirmedHostKeepsItsAllocationsWhenAnOldDiskTakesItsAddress(t *testing.T) {
	for _, healDelay := range []time.Duration{0, 2 * verification.PeerTimeout} {
		t.Run(fmt.Sprint("heal after ", healDelay), func(t *testing.T) {
			recipient, expected := supersedeGrant(t, true, healDelay)
			require.NotNil(t, recipient.Successor)
			offset, isKept := listOffsetsByID(recipient.Successor)["unrelated"]
			require.True(t, isKept)
			require.Equal(t, expected, offset)
		})
	}
}

func TestHostAnswersARepeatedRequestAfterAnOldDiskHasTakenAnotherAddress(t *testing.T) {
	recipient, _ := supersedeGrant(t, true, 0)
	knownbug.ExpectFailure(t, "N44", recipient.Successor.Allocate("unrelated").Wait().Err, "no longer owns")
}

// restoreFirstSite restores site a from images that predate site b, and returns an error if one of them is confirmed.
// Site b is cut off for cutDuration after the boot.
func restoreFirstSite(t *testing.T, hasRemoteSeed bool, cutDuration time.Duration) error {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{InterSiteDelay: 300 * time.Millisecond}, 3)
	var images []disk.Image
	for _, host := range sites[0] {
		images = append(images, host.Disk.CopyImage())
	}
	remote := cluster.AddHosts("b", 3)
	cluster.RunFor(time.Minute)
	cluster.AddHost("a")
	cluster.RunFor(time.Minute)
	cluster.Hosts[len(cluster.Hosts)-1].CutPower()
	for _, host := range sites[0] {
		host.CutPower()
	}
	cluster.RunFor(time.Minute)
	if cutDuration > 0 {
		cluster.IsolateSite("b")
		cluster.AfterFunc(cutDuration, cluster.Heal)
	}
	for index, host := range sites[0] {
		if hasRemoteSeed {
			host.Config.Seeds = []string{sites[0][0].Config.Endpoint, remote[0].Config.Endpoint}
		}
		host.ExcludeFromLedger()
		host.RestoreOldDisk(images[index])
	}
	isConfirmed := func(host *simulator.Host) bool { return host.IsRunning() && host.Node.CheckConfirmed() == nil }
	if cluster.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(sites[0], isConfirmed) }) {
		return errors.New("the restored hosts have confirmed each other")
	}
	return nil
}

func TestRestoredHostsWaitForASeedThatTheirDisksLack(t *testing.T) {
	require.NoError(t, restoreFirstSite(t, true, 0))
	require.NoError(t, restoreFirstSite(t, true, 2*time.Second), "no connection shows that the seed runs")
}

func TestRestoredHostsWaitForASiteThatNeitherTheirDisksNorTheirSeedsName(t *testing.T) {
	knownbug.ExpectFailure(t, "N125", restoreFirstSite(t, false, 0), "the restored hosts have confirmed each other")
}
