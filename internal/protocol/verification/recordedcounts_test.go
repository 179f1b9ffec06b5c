package verification_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/disk"
)

// startSpaciousCluster returns an idle cluster whose hosts have so much space that none transfers any.
func startSpaciousCluster(t *testing.T, seed uint64, siteSizes ...int) (*simulator.Cluster, [][]*simulator.Host) {
	options := simulator.Options{Seed: seed, CIDR: "10.32.0.0/16", MaxVoterCount: epoch.MinVoterCount}
	cluster, sites := simulator.NewBootstrapped(t, options, siteSizes...)
	cluster.RunFor(2 * time.Minute)
	return cluster, sites
}

func getOwnEpoch(host *simulator.Host) *epoch.Epoch { return host.Node.Replica.Epoch(host.ID().Domain) }

func findHosts(cluster *simulator.Cluster, nodes []hostid.Node) (hosts []*simulator.Host) {
	for _, node := range nodes {
		hosts = append(hosts, cluster.FindHost(node))
	}
	return hosts
}

func listVoters(cluster *simulator.Cluster, member *simulator.Host) []*simulator.Host {
	voters := getOwnEpoch(member).Voters
	return cluster.FilterHosts(func(host *simulator.Host) bool { return voters.Contains(host.ID().Node) })
}

// copyBetweenRounds returns an image of host that has its latest answer to a round, and lacks only allocations.
func copyBetweenRounds(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) disk.Image {
	number := getOwnEpoch(host).Number
	require.Equal(t, 1, host.AllocateMany(1))
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return getOwnEpoch(host).Number > number }))
	cluster.RunFor(time.Second)
	number = getOwnEpoch(host).Number
	image := copyBeforeAllocations(t, cluster, host)
	require.Equal(t, number, getOwnEpoch(host).Number)
	return image
}

// listCountHolders returns the other running hosts that have received the newest count of host.
func listCountHolders(cluster *simulator.Cluster, host *simulator.Host) func() []*simulator.Host {
	node := host.ID().Node
	count := host.Node.ChangeCounts.GetCount(node)
	return func() []*simulator.Host {
		return cluster.FilterHosts(func(other *simulator.Host) bool {
			return other != host && other.IsRunning() && other.Node.ChangeCounts.GetCount(node) == count
		})
	}
}

// dropCountFloods leaves the counts to keepers and rounds, as in a fleet so large that no flood is due yet.
func dropCountFloods(t *testing.T, cluster *simulator.Cluster) {
	cluster.InterceptMessage = func(message *simulator.Message) {
		var report struct {
			Periodic map[hostid.Node]uint64 `cbor:"4,keyasint"`
		}
		if message.Kind == messaging.KindChangeCounts {
			require.NoError(t, codec.Decode(message.Payload, &report))
		}
		if len(report.Periodic) == 0 {
			message.Deliver()
		}
	}
}

func TestRowOfASuspendedHostProvesItsImageStale(t *testing.T) {
	t.Parallel()
	// A site of one or two hosts borrows its other voters.
	for _, siteSizes := range [][]int{{60}, {150, 1}, {40, 2}} {
		for seed := range uint64(3) {
			cluster, _ := startSpaciousCluster(t, seed, siteSizes...)
			restored := cluster.Hosts[len(cluster.Hosts)-1]
			image, listHolders := copyBetweenRounds(t, cluster, restored), listCountHolders(cluster, restored)
			restored.CutPower()
			cluster.RunFor(time.Minute)
			require.Less(t, len(listHolders()), len(cluster.Hosts)-10, "the count has crossed the fleet")
			for _, holder := range listHolders() {
				holder.CutPower()
			}
			restored.RestoreOldDisk(image)
			requireStaleBeforeServing(t, cluster, restored)
		}
	}
}

// findMemberApartFromVoters returns a host that neither is a voter nor has one as a neighbor.
func findMemberApartFromVoters(t *testing.T, cluster *simulator.Cluster) *simulator.Host {
	voters := getOwnEpoch(cluster.Hosts[0]).Voters
	hosts := cluster.FilterHosts(func(host *simulator.Host) bool {
		peers := append(slices.Clone(host.Node.Overlay.Neighbors()), host.Node.Peer())
		return !slices.ContainsFunc(peers, func(peer messaging.Peer) bool { return voters.Contains(peer.Node) })
	})
	require.NotEmpty(t, hosts)
	return hosts[len(hosts)-1]
}

// copyAndEndQuorum returns a running host, and an image of it that lacks allocations which no round can record.
func copyAndEndQuorum(t *testing.T, cluster *simulator.Cluster) (*simulator.Host, disk.Image) {
	host := findMemberApartFromVoters(t, cluster)
	for _, voter := range listVoters(cluster, host) {
		voter.CutPower()
	}
	cluster.RunFor(time.Minute)
	return host, copyBeforeAllocations(t, cluster, host)
}

func TestImageIsStaleWithoutAQuorumAndWithoutItsKeepers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster, _ := startSpaciousCluster(t, seed, 40)
		dropCountFloods(t, cluster)
		restored, image := copyAndEndQuorum(t, cluster)
		keepers := findHosts(cluster, restored.Node.Overlay.ListKeepers())
		restored.CutPower()
		cluster.RunFor(verification.RelayTimeout)
		for _, keeper := range keepers {
			keeper.CutPower()
		}
		cluster.RunFor(verification.RelayTimeout)
		restored.RestoreOldDisk(image)
		requireStaleBeforeServing(t, cluster, restored)
	}
}

// A keeper that restarts passes no count on, so only its own answer proves the image stale.
func TestImageWithoutAQuorumWaitsForASlowKeeper(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster, _ := startSpaciousCluster(t, seed, 40)
		restored, image := copyAndEndQuorum(t, cluster)
		holders := listCountHolders(cluster, restored)()
		for _, holder := range holders {
			holder.Crash()
		}
		restored.CutPower()
		for _, holder := range holders {
			holder.Start()
		}
		cluster.RunFor(time.Minute)
		cluster.InterceptMessage = func(message *simulator.Message) {
			if slices.Contains(holders, message.From) {
				cluster.AfterFunc(verification.WitnessTimeout*9/10, message.Deliver)
			} else {
				message.Deliver()
			}
		}
		restored.RestoreOldDisk(image)
		requireStaleBeforeServing(t, cluster, restored)
	}
}

// The only host of a site has its keepers in other sites. It dials other hosts while a keeper is slow.
func TestImageOfASingleHostSiteWaitsForASlowKeeper(t *testing.T) {
	t.Parallel()
	for _, siteSizes := range [][]int{{6, 1}, {6, 1, 1}, {6, 6, 1}} {
		for seed := range uint64(8) {
			cluster, _ := startSpaciousCluster(t, seed, siteSizes...)
			cluster.Options.HasFastBoot = seed%2 == 0
			dropCountFloods(t, cluster)
			restored := cluster.Hosts[len(cluster.Hosts)-1]
			image := copyBetweenRounds(t, cluster, restored)
			holders := listCountHolders(cluster, restored)()
			for _, holder := range holders {
				holder.Pause()
				cluster.AfterFunc(verification.WitnessTimeout*7/10, holder.Resume)
			}
			restored.RestoreDisk(image)
			requireStaleBeforeServing(t, cluster, restored)
		}
	}
}

func TestNewKeepersGetTheCountOfAnIdleHost(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		cluster, _ := startSpaciousCluster(t, seed, 40)
		dropCountFloods(t, cluster)
		restored, image := copyAndEndQuorum(t, cluster)
		for _, holder := range listCountHolders(cluster, restored)() {
			holder.CutPower()
		}
		cluster.RunFor(time.Minute)
		restored.RestoreOldDisk(image)
		requireStaleBeforeServing(t, cluster, restored)
	}
}

func TestCostOfChangeCountsDoesNotGrowWithTheFleet(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{40, 160} {
		cluster, _ := startSpaciousCluster(t, 0, hostCount)
		const duration, changeCount = 3 * time.Minute, 180
		host := cluster.FilterHosts(func(host *simulator.Host) bool { return len(host.Node.Overlay.ListKeepers()) == 3 })[0]
		number, reportCount := getOwnEpoch(host).Number, 0
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Kind == messaging.KindChangeCounts {
				reportCount++
			}
			message.Deliver()
		}
		for range changeCount {
			require.Equal(t, 1, host.AllocateMany(1))
			cluster.RunFor(duration / changeCount)
		}
		// Each change goes to three keepers. A flood follows 0.1 s per member, and crosses each host's six links at most once.
		require.GreaterOrEqual(t, reportCount, 3*changeCount)
		require.LessOrEqual(t, reportCount, 3*changeCount+6*int(duration/(100*time.Millisecond)))
		require.InDelta(t, 3, getOwnEpoch(host).Number-number, 0, "one round a minute")
		cluster.RunFor(2 * time.Minute)
		number = getOwnEpoch(host).Number
		cluster.RunFor(time.Hour)
		require.Equal(t, number, getOwnEpoch(host).Number, "an idle fleet runs no round")
	}
}

func TestImageIsStaleAlthoughItsNeighborsAreRestoredWithIt(t *testing.T) {
	t.Parallel()
	for _, hasQuorum := range []bool{true, false} {
		for seed := range uint64(3) {
			cluster, _ := startSpaciousCluster(t, seed, 40)
			restored := cluster.Hosts[39]
			var image disk.Image
			if hasQuorum {
				image = copyBetweenRounds(t, cluster, restored)
			} else {
				restored, image = copyAndEndQuorum(t, cluster)
			}
			// The flood is due 0.1 s per member after the change.
			cluster.RunFor(3 * time.Second)
			for _, neighbor := range restored.Node.Overlay.Neighbors() {
				cluster.FindHost(neighbor.Node).CutPower()
			}
			restored.RestoreDisk(image)
			requireStaleBeforeServing(t, cluster, restored)
		}
	}
}

func TestEveryHostLearnsTheCountOfAFailedHostWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster, _ := startSpaciousCluster(t, 0, 60)
	failed, _ := copyAndEndQuorum(t, cluster)
	listHolders := listCountHolders(cluster, failed)
	failed.CutPower()
	cluster.RunFor(verification.RelayTimeout)
	require.Len(t, listHolders(), len(cluster.FilterHosts((*simulator.Host).IsRunning)))
}

func TestImageFromBeforeTheRaiseToVersion5IsStale(t *testing.T) {
	options := simulator.Options{CIDR: "10.32.0.0/18", FoundingVersion: replica.Version4}
	cluster, sites := simulator.NewBootstrapped(t, options, 40)
	restored := sites[0][39]
	image, listHolders := copyBeforeAllocations(t, cluster, restored), listCountHolders(cluster, restored)
	restored.CutPower()
	cluster.RunFor(time.Minute)
	require.NoError(t, sites[0][0].RaiseVersion().Wait().Err)
	holders := listHolders()
	joiners := cluster.AddHosts("a", 3)
	require.True(t, cluster.RunUntil(time.Minute, joiners[2].IsServing))
	cluster.RunFor(time.Minute)
	cluster.Isolate(holders...)
	restored.Config.Seeds = []string{joiners[0].Config.Endpoint}
	restored.RestoreOldDisk(image)
	requireStaleBeforeServing(t, cluster, restored)
}

// The start arrives with the daemon, on a machine that has booted in no time.
func TestNoRebootBesideRunningPeersRefusesAStart(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{2, 3, 7, 40} {
		for _, hasQuorum := range []bool{true, false} {
			for _, downtime := range []time.Duration{0, 2 * time.Second, 2 * verification.MaxDowntime} {
				name := fmt.Sprintf("%d hosts, quorum %t, downtime %s", hostCount, hasQuorum, downtime)
				cluster, sites := startSpaciousCluster(t, 0, hostCount)
				cluster.Options.HasFastBoot = true
				voters := listVoters(cluster, sites[0][0])
				host := voters[0]
				require.Equal(t, 1, host.AllocateMany(1))
				if !hasQuorum && hostCount > 3 {
					simulator.DestroyHosts(voters[1:]...)
				} else if !hasQuorum && hostCount == 3 {
					simulator.DestroyHosts(voters[1])
				}
				host.CutPower()
				cluster.RunFor(downtime)
				host.Start()
				require.NoError(t, host.AllocateNext().Wait().Err, name)
			}
		}
	}
}
