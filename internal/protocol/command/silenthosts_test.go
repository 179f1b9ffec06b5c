package command_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/command"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestPlanChangeProtectsTheAddressesOfASilentHost(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, silent := sites[0][0], sites[0][4]
	prefix := findOwnedPrefix(cluster, operator)
	offset, _ := cluster.Block.ToOffset(prefix.Addr())
	changePlan := func(change block.Change) error {
		_, err := runCommand(t, cluster, operator, operator.Commands.ChangePlan, command.PlanRequest{Change: change})
		return err
	}
	silent.Pause()
	// Neither change makes an address usable.
	require.NoError(t, changePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: true}}))
	require.NoError(t, changePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix}}))

	silent.Kernel.Configured.Add(offset)
	added, err := block.New(netip.MustParsePrefix("10.200.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	for _, change := range []block.Change{
		{Unreserved: prefix}, {Reserved: &block.Reservation{Prefix: prefix, IsStatic: true}}, {AddedBlock: &added}, {IPv6Prefix: netip.MustParsePrefix("fd00:1::/96")},
	} {
		requireRefusal(t, changePlan(change), advice.CauseHostsSilent, silent.String())
	}
	cluster.RunFor(time.Minute)
	require.False(t, operator.Node.Allocator.CopySpace().Ready.Contains(offset))

	result, err := runCommand(t, cluster, operator, operator.Commands.ChangePlan, command.PlanRequest{Change: block.Change{AddedBlock: &added}, SkipsSilent: true})
	require.NoError(t, err)
	require.Len(t, result.Unchecked, 1)
	require.NoError(t, changePlan(block.Change{AddedBlock: &added}), "a repetition changes nothing")

	silent.Kernel = simulator.Kernel{}
	require.NoError(t, operator.Reclaim(true, simulator.DestroyHosts(silent)...).Wait().Err)
	require.NoError(t, changePlan(block.Change{Unreserved: prefix}))
}

// pauseJoiningSuccessor returns the running hosts, and an identity whose successor was paused before it could join.
func pauseJoiningSuccessor(t *testing.T) (*simulator.Cluster, []*simulator.Host, hostid.ID, *simulator.Host) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7)
	wiped := sites[0][6]
	previousID, successor := wiped.ID(), wiped.WipeDisk()
	successor.Kernel.Network = overlap.Network{ServiceCIDRs: []netip.Prefix{reservedPrefix}}
	wiped.Destroy()
	cluster.RunFor(30 * time.Second)
	require.Zero(t, successor.ID())
	successor.Pause()
	cluster.RunFor(time.Hour)
	return cluster, sites[0][:6], previousID, successor
}

func TestReclaimWaitsForASuccessorThatHasNotJoined(t *testing.T) {
	cluster, hosts, previousID, successor := pauseJoiningSuccessor(t)
	// Only the other hosts remember the successor.
	hosts[1].Crash()
	hosts[1].Start()
	cluster.RunFor(time.Minute)
	requireRefusal(t, hosts[1].Reclaim(true, previousID).Wait().Err, advice.CauseJoinerSilent, successor.Config.Endpoint)
	successor.Resume()
	cluster.RunFor(time.Minute)
	require.NoError(t, hosts[1].Reclaim(true, previousID).Wait().Err)
}

func TestReclaimSkipsADestroyedJoinerOnRequest(t *testing.T) {
	_, hosts, previousID, successor := pauseJoiningSuccessor(t)
	successor.Destroy()
	require.NoError(t, hosts[0].ReclaimSkippingSilent(previousID).Wait().Err)
}

// The hosts that get no link to the second installation before its row keep their entry of the first.
func TestReclaimIgnoresAJoinerThatAMemberHasReplaced(t *testing.T) {
	cluster, hosts, previousID, first := pauseJoiningSuccessor(t)
	hosts[1].Pause()
	second := first.WipeDisk()
	second.Kernel.Network = overlap.Network{}
	first.Destroy()
	cluster.RunFor(time.Minute)
	require.True(t, second.IsServing())
	hosts[1].Resume()
	cluster.RunFor(time.Minute)
	second.Pause()
	requireRefusal(t, hosts[0].Reclaim(true, previousID).Wait().Err, advice.CauseSuccessorSilent, previousID.String())
	second.Resume()
	cluster.RunFor(time.Minute)
	require.NoError(t, hosts[0].Reclaim(true, previousID).Wait().Err)
}

func TestReclaimWaitsForAJoinerWhosePeersHaveAllRestarted(t *testing.T) {
	cluster, hosts, previousID, successor := pauseJoiningSuccessor(t)
	for _, host := range hosts {
		host.Reboot()
	}
	cluster.RunFor(time.Minute)
	requireRefusal(t, hosts[0].Reclaim(true, previousID).Wait().Err, advice.CauseJoinerSilent, successor.Config.Endpoint)
}

// cutOffJoinerWithItsPeer returns a member, and an identity whose successor has had a link only to
// one other member, for linkDuration. Both are now cut off.
func cutOffJoinerWithItsPeer(t *testing.T, linkDuration time.Duration) (*simulator.Host, hostid.ID) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7)
	hosts, wiped := sites[0][:6], sites[0][6]
	cluster.RunFor(10 * time.Second)
	previousID, successor := wiped.ID(), wiped.WipeDisk()
	successor.Kernel.Network = overlap.Network{ServiceCIDRs: []netip.Prefix{reservedPrefix}}
	wiped.Destroy()
	cluster.Partition([]*simulator.Host{successor}, hosts[1:])
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return len(hosts[0].Node.Joiners.ListJoiners()) > 0 }))
	cluster.RunFor(linkDuration)
	cluster.ReplaceCuts(func() { cluster.Isolate(successor, hosts[0]) })
	cluster.RunFor(time.Minute)
	require.Zero(t, successor.ID())
	return hosts[1], previousID
}

func TestReclaimWaitsForAJoinerWhosePeersAreSilentToo(t *testing.T) {
	for _, linkDuration := range []time.Duration{100 * time.Millisecond, 2500 * time.Millisecond} {
		operator, previousID := cutOffJoinerWithItsPeer(t, linkDuration)
		requireRefusal(t, operator.Reclaim(true, previousID).Wait().Err, advice.CauseJoinerSilent, previousID.String())
	}
}

// No reachable host has received a message that depends on the joiner.
func TestReclaimWaitsForAJoinerThatIsCutOffWithItsPeersAtOnce(t *testing.T) {
	operator, previousID := cutOffJoinerWithItsPeer(t, 0)
	var violation error
	if operator.Reclaim(true, previousID).Wait().Err == nil {
		violation = fmt.Errorf("%s was declared destroyed without a scan of its machine", previousID)
	}
	knownbug.ExpectFailure(t, "N219", violation, "declared destroyed without a scan")
}

// The inventory lists the joiner's machine, so a recovery needs no list of joiners.
func TestRecoveryWaitsForASuccessorThatHasNotJoined(t *testing.T) {
	cluster, hosts, previousID, successor := pauseJoiningSuccessor(t)
	simulator.DestroyHosts(hosts[2:]...)
	cluster.RunFor(time.Minute)
	waiting := hosts[0].Recover().Wait()
	require.ErrorIs(t, waiting.Err, simulator.ErrRecoveryIncomplete)
	require.True(t, slices.ContainsFunc(waiting.Result.Awaited, func(wait api.RecoverWait) bool { return wait.Name == successor.Config.Name }))
	require.Positive(t, hosts[0].Node.Replica.Ring().CountOwned(previousID))
	successor.Kernel.Network = overlap.Network{}
	successor.Resume()
	require.NoError(t, hosts[0].Recover().Wait().Err)
	require.Zero(t, hosts[0].Node.Replica.Ring().CountOwned(previousID))
}

// The joiner's only peer has missed the rounds that the predecessor answered, or even its admission.
func TestReclaimWaitsForAJoinerWhosePeerHadAnOutdatedEpoch(t *testing.T) {
	for _, hadRow := range []bool{true, false} {
		t.Run(fmt.Sprint("hadRow=", hadRow), func(t *testing.T) {
			cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7)
			peer, operator, wiped := sites[0][0], sites[0][1], sites[0][6]
			peer.Crash()
			for range 3 {
				if added := cluster.AddHost("a"); !hadRow {
					wiped = added
				}
				cluster.RunFor(20 * time.Second)
			}
			previousID, successor := wiped.ID(), wiped.WipeDisk()
			successor.Kernel.Network = overlap.Network{ServiceCIDRs: []netip.Prefix{reservedPrefix}}
			wiped.Destroy()
			cluster.Isolate(successor, peer)
			peer.Start()
			cluster.RunFor(30 * time.Second)
			require.NotNil(t, successor.Node.Replica.Genesis())
			successor.Pause()
			cluster.RunFor(30 * time.Second)
			cluster.Heal()
			cluster.RunFor(2 * time.Minute)
			requireRefusal(t, operator.Reclaim(true, previousID).Wait().Err, advice.CauseJoinerSilent, previousID.String())
		})
	}
}

func TestJoinerWithTheNameOfARunningMemberIsForgotten(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	member, joiner := sites[0][3], cluster.AddHost("a")
	joiner.Crash()
	joiner.Config.Name, joiner.Kernel.Network = member.Config.Name, overlap.Network{ServiceCIDRs: []netip.Prefix{reservedPrefix}}
	joiner.Start()
	cluster.RunFor(30 * time.Second)
	require.Len(t, sites[1][0].Node.Joiners.ListJoiners(), 1)
	joiner.Destroy()
	cluster.AddHost("a")
	cluster.RunFor(time.Minute)
	require.NoError(t, sites[0][0].Reclaim(true, simulator.DestroyHosts(member)...).Wait().Err)
}

func TestReclaimWaitsForAJoinerWhoseEndpointAnotherMachineHas(t *testing.T) {
	for _, hasSameName := range []bool{false, true} {
		cluster, hosts, previousID, joiner := pauseJoiningSuccessor(t)
		if hasSameName {
			joiner.Config.MachineID = "other"
		} else {
			joiner.Config.Name = "other"
		}
		other := joiner.WipeDisk()
		other.Kernel.Network = overlap.Network{}
		cluster.RunFor(time.Minute)
		require.True(t, other.IsServing())
		requireRefusal(t, hosts[0].Reclaim(true, previousID).Wait().Err, advice.CauseJoinerSilent, previousID.String())
	}
}

func TestHostThatRebootedBeforeInitIsNotItsOwnSuccessor(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	hosts := cluster.AddHosts("a", 3)
	cluster.RunFor(5 * time.Second)
	hosts[2].Reboot()
	cluster.RunFor(10 * time.Second)
	cluster.Bootstrap()
	cluster.RunFor(20 * time.Second)
	require.NoError(t, hosts[0].Reclaim(true, simulator.DestroyHosts(hosts[2])...).Wait().Err)
}

// A takeover names only one holder, which can release the address and allocate it again.
func TestReclaimWaitsWhileTwoHostsListAnAddress(t *testing.T) {
	for _, isSecondSilent := range []bool{false, true} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7)
		first, second, owner := sites[0][0], sites[0][1], sites[0][6]
		offset := owner.Node.Allocator.CopySpace().Owned.Minimum() + 2
		for _, holder := range []*simulator.Host{first, second} {
			holder.ExcludeFromLedger()
			holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "web", Offset: offset})
		}
		destroyedIDs := simulator.DestroyHosts(owner)
		cluster.RunFor(time.Minute)
		if isSecondSilent {
			second.Pause()
		}
		requireRefusal(t, first.ReclaimSkippingSilent(destroyedIDs...).Wait().Err, advice.CauseAddressConfigured, first.Config.Name)
		if isSecondSilent {
			second.Resume()
		}
		require.NoError(t, second.Release("web").Wait().Err)
		cluster.RunFor(time.Minute)
		require.NoError(t, first.Reclaim(true, destroyedIDs...).Wait().Err)
		cluster.RunFor(10 * time.Second)
		require.Equal(t, first.ID(), first.Node.Replica.Ring().Lookup(offset).Owner)
	}
}

// Either holder may run the container. The other is a copy, whose allocation is released after the takeover.
func TestFenceHookTakeoverProtectsAnAddressThatTwoHostsList(t *testing.T) {
	for originalIndex := range 2 {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true, EvidenceDelay: 5 * time.Minute}, 7)
		original, copied, owner := sites[0][originalIndex], sites[0][1-originalIndex], sites[0][6]
		offset, ownerID := owner.Node.Allocator.CopySpace().Owned.Minimum()+2, owner.ID()
		for _, holder := range sites[0][:2] {
			holder.ExcludeFromLedger()
			holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "web", Offset: offset})
		}
		owner.Destroy()
		cluster.RunFor(time.Minute)
		require.Len(t, copied.Node.Replica.Epoch(ownerID.Domain).ListUnowned(), 2)
		cluster.RunFor(10 * time.Minute)
		original.Pause()
		require.NoError(t, copied.Release("web").Wait().Err)
		requireAddressProtected(t, cluster, original, copied, offset)
	}
}

func TestLeaveProtectsAnAddressThatTwoHostsList(t *testing.T) {
	for originalIndex := range 2 {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7)
		original, copied, owner := sites[0][originalIndex], sites[0][1-originalIndex], sites[0][6]
		offset := owner.Node.Allocator.CopySpace().Owned.Minimum() + 2
		cluster.InterceptMessage = func(message *simulator.Message) {
			if message.Type != "claimRequest" {
				message.Deliver()
			}
		}
		for _, holder := range sites[0][:2] {
			holder.ExcludeFromLedger()
			holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "web", Offset: offset})
		}
		require.NoError(t, owner.Leave().Wait().Err)
		cluster.InterceptMessage = nil
		original.Pause()
		require.NoError(t, copied.Release("web").Wait().Err)
		requireAddressProtected(t, cluster, original, copied, offset)
	}
}

// requireAddressProtected requires that no request on other gets offset, which the paused holder then obtains.
func requireAddressProtected(t *testing.T, cluster *simulator.Cluster, holder, other *simulator.Host, offset block.Offset) {
	require.Error(t, other.Claim(offset).Wait().Err)
	other.Crash()
	other.Start()
	require.Error(t, other.Claim(offset).Wait().Err)
	other.AllocateMany(int(cluster.Block.Size()))
	_, isDuplicate := other.Node.Allocator.LookupOffset(offset)
	require.False(t, isDuplicate)
	holder.Resume()
	cluster.RunFor(time.Minute)
	require.Equal(t, holder.ID(), other.Node.Replica.Ring().Lookup(offset).Owner)
	require.NoError(t, holder.Release("web").Wait().Err)
	require.NoError(t, other.Claim(offset).Wait().Err)
}

func TestPeerOfOnlyTheNodeFromBeforeInitDoesNotBlockAReclaim(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	hosts := cluster.AddHosts("a", 3)
	cluster.RunFor(5 * time.Second)
	cluster.Partition(hosts[1:2], hosts[2:])
	hosts[2].Reboot()
	cluster.RunFor(10 * time.Second)
	cluster.Bootstrap()
	cluster.Heal()
	cluster.RunFor(time.Minute)
	require.NoError(t, hosts[0].Reclaim(true, simulator.DestroyHosts(hosts[2])...).Wait().Err)
}
