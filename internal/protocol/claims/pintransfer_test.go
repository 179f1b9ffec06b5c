package claims_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/refill/refilltest"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// pinOwnAddress gives host a static container with an address inside one of its ranges, and lets it publish the pin.
func pinOwnAddress(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) block.Offset {
	offset := refilltest.FindLowestFree(host) + 9
	require.NoError(t, host.Claim(offset).Wait().Err)
	cluster.RunFor(refilltest.SettleTime)
	return offset
}

func listFreePins(cluster *simulator.Cluster) (pinned []block.Offset) {
	for _, host := range cluster.Hosts {
		if host.IsServing() {
			pinned = append(pinned, host.Node.Allocator.CopySpace().Pinned.ToArray()...)
		}
	}
	return pinned
}

func hasPinnedRecord(host *simulator.Host) bool {
	current := host.Node.Replica.Ring()
	return slices.ContainsFunc(slices.Collect(current.Ranges(current.Span())), func(record ring.Record) bool { return record.IsPinned })
}

func TestPinFollowsItsAddressToTheNextOwner(t *testing.T) {
	for name, test := range map[string]struct {
		siteSize int
		// moveSpace makes the first host of site give up its space.
		moveSpace func(t *testing.T, operator *simulator.Host, site []*simulator.Host)
	}{
		"drain": {3, func(_ *testing.T, _ *simulator.Host, site []*simulator.Host) {
			site[0].RequestDrain(api.DrainRequest{}).Wait()
			site[0].ReleaseAll()
		}},
		"leave":           {4, leaveSite},
		"leave by export": {1, leaveSite},
		"reclaim": {3, func(t *testing.T, operator *simulator.Host, site []*simulator.Host) {
			require.NoError(t, operator.Reclaim(true, simulator.DestroyHosts(site[0])...).Wait().Err)
		}},
		"recover": {3, func(t *testing.T, operator *simulator.Host, site []*simulator.Host) {
			simulator.DestroyHosts(site...)
			require.NoError(t, operator.Recover().Wait().Err)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := refilltest.StartCluster(t, "10.32.0.0/23", 3, test.siteSize)
			operator, site := cluster.Hosts[0], cluster.Hosts[3:]
			previousID, offset := site[0].ID(), pinOwnAddress(t, cluster, site[0])
			cluster.InterceptMessage = func(message *simulator.Message) {
				// Gossip alone must deliver the pin.
				if message.Kind != messaging.KindGrant {
					message.Deliver()
				}
			}
			test.moveSpace(t, operator, site)
			cluster.RunFor(2 * time.Minute)
			require.NotEqual(t, previousID, operator.Node.Replica.Ring().Lookup(offset).Owner)
			require.Equal(t, []block.Offset{offset}, listFreePins(cluster))
			refilltest.RequireQuiescence(t, cluster)
			cluster.InterceptMessage = nil
			require.Equal(t, 450, operator.AllocateMany(450))
			require.NoError(t, operator.Claim(offset).Wait().Err)
		})
	}
}

func TestPinFollowsItsAddressBelowVersion6(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, FoundingVersion: replica.Version5}, 4)
	cluster.RunFor(refilltest.SettleTime)
	offset := pinOwnAddress(t, cluster, sites[0][0])
	require.NoError(t, sites[0][1].Reclaim(true, simulator.DestroyHosts(sites[0][0])...).Wait().Err)
	cluster.RunFor(2 * time.Minute)
	var violation error
	if !slices.Contains(listFreePins(cluster), offset) {
		violation = errors.New("the next owner has no pin")
	}
	knownbug.ExpectFailure(t, "N510", violation, "has no pin")
}

func leaveSite(t *testing.T, _ *simulator.Host, site []*simulator.Host) {
	site[0].ReleaseAll()
	require.NoError(t, site[0].Leave().Wait().Err)
}

func TestRingDropsAPinThatHasEndedOrExpired(t *testing.T) {
	cluster := refilltest.StartCluster(t, "10.32.0.0/24", 3)
	host, peer := cluster.Hosts[0], cluster.Hosts[1]
	offset := pinOwnAddress(t, cluster, host)
	require.True(t, hasPinnedRecord(peer))
	host.ReleaseAll()
	require.NoError(t, host.Import(offset).Wait().Err)
	cluster.RunFor(refilltest.SettleTime)
	require.False(t, hasPinnedRecord(peer))

	host.ReleaseAll()
	pinOwnAddress(t, cluster, host)
	host.ReleaseAll()
	cluster.RunFor(allocator.PinLifetime + time.Minute)
	leaveSite(t, nil, cluster.Hosts)
	cluster.RunFor(refilltest.SettleTime)
	require.False(t, hasPinnedRecord(peer))
}

// A daemon of commit 6a547762 would read a pinned record as a grant of an unknown epoch.
func TestNoRecordIsPinnedBeforeTheRaiseToVersion6(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, FoundingVersion: replica.Version5}, 3)
	host, peer := sites[0][0], sites[0][1]
	pinOwnAddress(t, cluster, host)
	cluster.RunFor(time.Minute)
	require.False(t, hasPinnedRecord(peer))
	require.NoError(t, peer.RaiseVersion().Wait().Err)
	cluster.RunFor(time.Minute)
	require.True(t, hasPinnedRecord(peer))
}

// N640. The ring never pauses for long enough to start a round, and the host's containers do not change.
func TestQuietHostPublishesItsPinWhileTheRingKeepsChanging(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, FoundingVersion: replica.Version5}, 4)
	host, importer, donor := sites[0][0], sites[0][1], sites[0][2]
	changeRing := func(seconds int) {
		for range seconds {
			require.NoError(t, importer.Import(refilltest.FindLowestFree(donor)).Wait().Err)
			cluster.RunFor(time.Second)
		}
	}
	pinOwnAddress(t, cluster, host)
	// The host then has adjacent ranges to merge.
	for range 2 {
		require.NoError(t, host.Import(refilltest.FindLowestFree(sites[0][3])).Wait().Err)
	}
	changeRing(20)
	require.NoError(t, importer.RaiseVersion().Wait().Err)
	changeRing(15)
	require.True(t, hasPinnedRecord(importer))
}

func TestLastResortLeavesAPinnedAddressWhileItsOwnerHasDeferredOnes(t *testing.T) {
	cluster, _, peer, offset := startWithReleasedClaim(t)
	for _, host := range cluster.Hosts {
		host.RunOnLoop("defer all addresses", func() {
			host.Node.Allocator.SetDeferred(slices.Collect(host.Node.Allocator.CopySpace().Owned.Spans()))
			host.Node.Allocator.SetAwaitingGrants(true)
		})
	}
	cluster.RunFor(time.Second)
	require.Equal(t, 2, peer.AllocateMany(2))
	require.NoError(t, cluster.Hosts[0].Claim(offset).Wait().Err)
}

// runBurstsBesidePins returns the pinned addresses before, and the free ones after, burstCount bursts that need none of them.
func runBurstsBesidePins(t *testing.T, seed uint64, burstCount int) (pinned, remaining []block.Offset) {
	options := simulator.Options{Seed: seed, CIDR: "10.32.0.0/24", InterSiteDelay: time.Duration(200+100*(seed%4)) * time.Millisecond}
	cluster, sites := simulator.NewBootstrapped(t, options, 4, 1)
	cluster.RunFor(time.Minute)
	freeCount := 0
	for _, host := range sites[0] {
		pinned = append(pinned, pinOwnAddress(t, cluster, host))
		host.ReleaseAll()
	}
	cluster.RunFor(time.Minute)
	for _, host := range sites[0] {
		freeCount += refilltest.CountFree(host) - 1
	}
	for index := range freeCount + refilltest.CountFree(sites[1][0])/2 {
		sites[0][index%burstCount].AllocateNext()
	}
	cluster.RunFor(5 * time.Second)
	return pinned, listFreePins(cluster)
}

func TestBurstLeavesPinnedAddressesWhileADistantSiteHasOthers(t *testing.T) {
	for seed := range uint64(8) {
		for _, burstCount := range []int{1, 2} {
			pinned, remaining := runBurstsBesidePins(t, seed, burstCount)
			require.ElementsMatch(t, pinned, remaining, "seed %d, %d bursts", seed, burstCount)
		}
	}
}

// N633. An export for one host is on its way while the other host's last resort finds no source.
func TestTwoBurstsLeavePinnedAddressesOnEverySeed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		pinned, remaining := runBurstsBesidePins(t, seed, 2)
		require.ElementsMatch(t, pinned, remaining, "seed %d", seed)
	}
}

func TestGrantForAStaticRequestIsTheOnlyRecordOfItsPin(t *testing.T) {
	cluster, host, peer, offset := startWithReleasedClaim(t)
	cluster.RunFor(refilltest.SettleTime)
	register := host.Node.Replica.Ring().Lookup(offset)
	require.Equal(t, peer.ID(), register.Author)
	require.True(t, register.IsPinned)
}
