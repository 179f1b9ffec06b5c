package verification_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/disk"
)

// runForSeeds runs test on clusters whose hosts have so much space that none transfers any.
func runForSeeds(t *testing.T, siteSizes []int, test func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host)) {
	t.Parallel()
	// The last two seeds run cluster version 4, which relays change counts to the fleet.
	for seed := range uint64(6) {
		options := simulator.Options{Seed: seed, CIDR: "10.32.0.0/18"}
		if seed >= 4 {
			options.FoundingVersion = replica.Version4
		}
		t.Run("", func(t *testing.T) {
			cluster, _ := simulator.NewBootstrapped(t, options, siteSizes...)
			cluster.RunFor(time.Minute)
			test(t, cluster, slices.Clone(cluster.Hosts))
		})
	}
}

// copyBeforeAllocations returns an image of host that lacks only allocations.
func copyBeforeAllocations(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) disk.Image {
	image, digest := host.Disk.CopyImage(), host.Node.Replica.Ring().Digest()
	require.Equal(t, 3, host.AllocateMany(3))
	cluster.RunFor(2200 * time.Millisecond)
	require.Equal(t, digest, host.Node.Replica.Ring().Digest())
	return image
}

// requireStaleBeforeServing requires that a host that has just booted sets its state aside, and never serves from it.
func requireStaleBeforeServing(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) {
	t.Helper()
	cluster.RunUntil(time.Minute, func() bool { return host.IsServing() || host.Successor != nil })
	require.True(t, host.Successor != nil, "%s is %s", host, host.Node.State())
}

func TestImageThatLacksOnlyAllocationsIsStale(t *testing.T) {
	runForSeeds(t, []int{3}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		hosts[2].RestoreDisk(copyBeforeAllocations(t, cluster, hosts[2]))
		requireStaleBeforeServing(t, cluster, hosts[2])
	})
}

func TestImageThatLacksOnlyAllocationsWaitsForLateAnswers(t *testing.T) {
	for _, hasFastBoot := range []bool{false, true} {
		t.Run(fmt.Sprint("fast boot ", hasFastBoot), func(t *testing.T) {
			runForSeeds(t, []int{3}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
				cluster.Options.HasFastBoot = hasFastBoot
				image := copyBeforeAllocations(t, cluster, hosts[2])
				cluster.InterceptMessage = func(message *simulator.Message) { cluster.AfterFunc(2*verification.WitnessTimeout, message.Deliver) }
				hosts[2].RestoreDisk(image)
				requireStaleBeforeServing(t, cluster, hosts[2])
			})
		})
	}
}

func TestImageThatLacksOnlyAllocationsWaitsForOverdueAnswers(t *testing.T) {
	runForSeeds(t, []int{3}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		image := copyBeforeAllocations(t, cluster, hosts[2])
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Kind == messaging.KindWitnessAnswer || message.Kind == messaging.KindChangeCounts {
				cluster.AfterFunc(4*verification.PeerTimeout, message.Deliver)
			} else if message.Kind != messaging.KindPoll {
				message.Deliver()
			}
		}
		hosts[2].RestoreDisk(image)
		requireStaleBeforeServing(t, cluster, hosts[2])
	})
}

func TestImageThatLacksOnlyAReleaseIsStale(t *testing.T) {
	runForSeeds(t, []int{3}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		hosts[2].AllocateMany(1)
		hosts[2].Disk.RequestSnapshot()
		cluster.RunFor(time.Second)
		image := hosts[2].Disk.CopyImage()
		hosts[2].ReleaseAll()
		cluster.RunFor(100 * time.Millisecond)
		hosts[2].RestoreDisk(image)
		requireStaleBeforeServing(t, cluster, hosts[2])
	})
}

// The host stops before it sends its count to the fleet itself.
func TestHostsThatWereNeverItsNeighborsKnowTheCountOfAHost(t *testing.T) {
	runForSeeds(t, []int{24}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		restored := hosts[23]
		image, neighbors := copyBeforeAllocations(t, cluster, restored), restored.Node.Overlay.Neighbors()
		restored.CutPower()
		cluster.RunFor(time.Minute)
		for _, neighbor := range neighbors {
			cluster.FindHost(neighbor.Node).CutPower()
		}
		restored.RestoreOldDisk(image)
		requireStaleBeforeServing(t, cluster, restored)
	})
}

func TestHostsThatJoinedLaterKnowTheCountOfAHost(t *testing.T) {
	runForSeeds(t, []int{4}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		image := copyBeforeAllocations(t, cluster, hosts[3])
		hosts[3].CutPower()
		cluster.RunFor(time.Minute)
		cluster.AddHosts("a", 2)
		cluster.RunFor(time.Minute)
		cluster.Isolate(hosts[:3]...)
		hosts[3].RestoreOldDisk(image)
		requireStaleBeforeServing(t, cluster, hosts[3])
	})
}

func TestCountsOutliveAPowerFailureOfTheFleet(t *testing.T) {
	runForSeeds(t, []int{4, 3}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		image := copyBeforeAllocations(t, cluster, hosts[0])
		for _, host := range hosts {
			if cluster.Options.Seed%2 == 0 {
				host.Disk.RequestSnapshot()
			}
		}
		cluster.RunFor(100 * time.Millisecond)
		for _, host := range hosts {
			host.CrashKeeping(0)
		}
		rebootAfterLongDowntime(hosts...)
		hosts[0].RestoreOldDisk(image)
		requireStaleBeforeServing(t, cluster, hosts[0])
		cluster.RunFor(2 * verification.WitnessTimeout)
		for _, host := range hosts[1:] {
			require.NoError(t, host.Node.CheckConfirmed())
		}
	})
}

func TestAllocationsWithoutAConfirmationDoNotHideAnOldImage(t *testing.T) {
	runForSeeds(t, []int{3}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		restored := hosts[2]
		image := copyBeforeAllocations(t, cluster, restored)
		cluster.Isolate(restored)
		restored.RestoreDisk(image)
		cluster.RunFor(verification.PeerTimeout)
		require.Equal(t, 20, restored.AllocateMany(20))
		restored.Reboot()
		cluster.Heal()
		requireStaleBeforeServing(t, cluster, restored)
	})
}

func TestImageFromBeforeClusterVersion4IsStale(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version4}, 5)
	restored, absent := sites[0][3], sites[0][4]
	absent.CutPower()
	cluster.RunFor(time.Minute)
	image := simulator.DowngradeImage(copyBeforeAllocations(t, cluster, restored), replica.Version3)
	cluster.MigrateFrom(replica.Version3)
	cluster.RunFor(time.Second)
	restored.RestoreDisk(image)
	requireStaleBeforeServing(t, cluster, restored)

	rebootAfterLongDowntime(absent)
	require.True(t, cluster.RunUntil(verification.PeerTimeout, absent.IsServing), "a host that migrates later has a current disk")
}

// The simulator reports a violation if a host sets an intact disk aside.
func TestPowerLossNeverLooksLikeARestore(t *testing.T) {
	runForSeeds(t, []int{4}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		host := hosts[3]
		for _, injectFault := range []func(){func() {}, host.HangDisk, host.BreakDisk} {
			for _, delay := range []time.Duration{0, time.Millisecond, 21 * time.Millisecond, 300 * time.Millisecond, 3 * time.Second} {
				injectFault()
				host.AllocateNext()
				cluster.RunFor(delay)
				host.CrashKeeping(0)
				host.RepairDisk()
				host.Reboot()
				cluster.RunFor(verification.PeerTimeout)
				require.NoError(t, host.Node.CheckConfirmed())
			}
		}
		cluster.Isolate(host)
		host.Reboot()
		cluster.RunFor(verification.PeerTimeout)
		require.Equal(t, 20, host.AllocateMany(20), "a host that reboots quickly while cut off serves its own space")
		cluster.Heal()
		cluster.RequireConvergence(30 * time.Second)
	})
}

// No neighbor hears the donor's count, and no round decides the export before the donor boots.
func TestImageThatLacksAnExportThatOnlyOneVoterHoldsIsStale(t *testing.T) {
	runForSeeds(t, []int{3, 3}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		donor, voter := hosts[0], hosts[1]
		image := donor.Disk.CopyImage()
		hosts[2].CutPower()
		cluster.InterceptMessage = func(message *simulator.Message) {
			// Only the stored export may reveal the donor's count.
			isDonorCount := message.From == donor && message.Kind == messaging.KindChangeCounts
			if message.Type != "writeAcknowledgement" && !isDonorCount {
				message.Deliver()
			}
		}
		hosts[3].Claim(donor.Node.Allocator.CopySpace().Ready.Minimum())
		require.True(t, cluster.RunUntil(time.Second, func() bool { return voter.Counters["membership.write_stored"] > 0 }))
		donor.CutPower()
		cluster.RunFor(100 * time.Millisecond)
		if cluster.InterceptMessage = nil; cluster.Options.Seed%2 == 0 {
			voter.Reboot()
		}
		cluster.RunFor(time.Minute)
		donor.RestoreOldDisk(image)
		requireStaleBeforeServing(t, cluster, donor)
	})
}

func TestOutdatedMinorityDoesNotConfirmAnOldImage(t *testing.T) {
	runForSeeds(t, []int{5}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		restored, outdated := hosts[0], hosts[1]
		outdated.CutPower()
		image := restored.Disk.CopyImage()
		require.NoError(t, hosts[2].Claim(restored.Node.Allocator.CopySpace().Ready.Minimum()).Wait().Err)
		cluster.Isolate(restored, outdated)
		restored.RestoreOldDisk(image)
		rebootAfterLongDowntime(outdated)
		cluster.RunFor(10 * time.Minute)
		require.Equal(t, node.Unconfirmed, restored.Node.State())
		cluster.Heal()
		requireStaleBeforeServing(t, cluster, restored)
		require.True(t, cluster.RunUntil(verification.PeerTimeout, outdated.IsServing))
	})
}

// Most hosts are no neighbor of most voters.
func TestSiteRecoversFromAPowerFailureOnceMostVotersReturn(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18"}, 60)
	cluster.RunFor(time.Minute)
	voters := sites[0][0].Node.Replica.Epochs()[0].Voters
	absent := cluster.FilterHosts(func(host *simulator.Host) bool { return voters[len(voters)/2:].Contains(host.Node.Peer().Node) })
	rebootAfterLongDowntime(cluster.Hosts...)
	for _, host := range absent {
		host.CutPower()
	}
	cluster.RunFor(time.Minute)
	require.Empty(t, cluster.FilterHosts((*simulator.Host).IsServing))
	absent[0].Start()
	cluster.RunFor(verification.PeerTimeout)
	for _, host := range cluster.FilterHosts((*simulator.Host).IsRunning) {
		require.NoError(t, host.AllocateNext().Wait().Err, host)
	}
}

func TestMinorityThatRebootsQuicklyServesAndNeedsOnlyOneConfirmation(t *testing.T) {
	runForSeeds(t, []int{7}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		simulator.DestroyHosts(hosts[3:]...)
		for _, host := range hosts[:3] {
			host.Reboot()
		}
		cluster.RunFor(2 * verification.PeerTimeout)
		for _, host := range hosts[:3] {
			require.NoError(t, host.AllocateNext().Wait().Err)
			require.ErrorContains(t, host.Node.CheckConfirmed(), "confirm-state")
		}
		require.NoError(t, hosts[0].ConfirmState().Wait().Err)
		require.NoError(t, hosts[0].Recover().Wait().Err)
	})
}

func TestFalseConfirmationEndsWhenAPeerShowsAHigherCount(t *testing.T) {
	runForSeeds(t, []int{3}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		image := copyBeforeAllocations(t, cluster, hosts[2])
		cluster.Isolate(hosts[2])
		hosts[2].RestoreOldDisk(image)
		require.NoError(t, hosts[2].ConfirmState().Wait().Err)
		cluster.Heal()
		require.True(t, cluster.RunUntil(30*time.Second, func() bool { return hosts[2].Successor != nil }))
	})
}

// Every neighbor of most hosts is restored too.
func TestOtherSitesKnowTheCountsOfASiteThatIsRestored(t *testing.T) {
	runForSeeds(t, []int{10, 3}, func(t *testing.T, cluster *simulator.Cluster, hosts []*simulator.Host) {
		var images []disk.Image
		for _, host := range hosts[:10] {
			images = append(images, host.Disk.CopyImage())
		}
		for _, host := range hosts[:10] {
			require.Equal(t, 1, host.AllocateMany(1))
		}
		cluster.RunFor(6 * time.Second)
		for index, image := range images {
			hosts[index].RestoreOldDisk(image)
		}
		cluster.RunFor(time.Minute)
		require.Zero(t, cluster.SumCounters()["verification.confirmed"])
	})
}

// Each shutdown causes a round, so the site's last voters are hosts of other sites.
func TestCutOffSiteRecoversAfterItsHostsHaveStoppedOneByOne(t *testing.T) {
	for _, hostCount := range []int{2, 5, 12} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18"}, 3, 3, hostCount)
		for _, host := range sites[2] {
			host.CutPower()
			cluster.RunFor(15 * time.Second)
		}
		cluster.IsolateSite("c")
		earlier, returning := sites[2][:hostCount/2], sites[2]
		rebootAfterLongDowntime(earlier...)
		cluster.RunFor(time.Minute)
		require.False(t, slices.ContainsFunc(earlier, (*simulator.Host).IsServing), "the first half of %d hosts is outdated", hostCount)
		rebootAfterLongDowntime(returning[hostCount/2:]...)
		cluster.RunFor(2 * verification.PeerTimeout)
		for _, host := range returning {
			require.NoError(t, host.AllocateNext().Wait().Err, "%s of %d hosts", host, hostCount)
		}
	}
}

func TestDeadMembersDoNotBlockASiteWhoseHostsHaveStoppedOneByOne(t *testing.T) {
	for _, deadCount := range []int{3, 9} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18"}, 3, 3, deadCount+3)
		for _, host := range sites[2] {
			host.CutPower()
			cluster.RunFor(15 * time.Second)
		}
		cluster.IsolateSite("c")
		rebootAfterLongDowntime(sites[2][deadCount:]...)
		cluster.RunFor(2 * verification.PeerTimeout)
		for _, host := range sites[2][deadCount:] {
			require.NoError(t, host.AllocateNext().Wait().Err, "%s beside %d dead hosts", host, deadCount)
		}
	}
}
