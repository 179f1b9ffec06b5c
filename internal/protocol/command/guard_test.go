package command_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

func TestReclaimGuardsEverySpellingOfAnIdentity(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, wiped := sites[0][0], sites[0][4]
	offset, id := wiped.AllocateNext().Wait().Result, wiped.ID().String()
	wiped.WipeDisk().Kernel.Configured.Add(offset)
	destroyedID := simulator.DestroyHosts(sites[0][3])[0]
	cluster.RunFor(30 * time.Second)
	for _, hosts := range [][]string{{strings.ToUpper(id)}, {strings.Replace(id, "-", "-0", 1)}, {" " + id + "\r"}, {destroyedID.String(), id}} {
		_, err := runCommand(t, cluster, operator, operator.Commands.ReclaimHosts, api.ReclaimRequest{Hosts: hosts, IsDestroyed: true})
		requireRefusal(t, err, advice.CauseAddressConfigured, cluster.Block.ToAddress(offset).String())
	}
	require.NoError(t, operator.Reclaim(true, destroyedID).Wait().Err, "no interface has an address of this identity")
}

func getFirstOwned(host *simulator.Host) block.Offset {
	return host.Node.Allocator.CopySpace().Owned.Minimum()
}

func TestReclaimGuardsAHostWithManyUnprotectedAddresses(t *testing.T) {
	for _, test := range []struct {
		cidr           string
		unrelatedCount uint32
		expected       advice.Cause
	}{{"10.32.0.0/18", 1024, advice.CauseAddressConfigured}, {"10.32.0.0/13", 1 << 16, advice.CauseScanIncomplete}} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: test.cidr}, 5)
		hosts := slices.Clone(sites[0])
		slices.SortFunc(hosts, func(left, right *simulator.Host) int { return cmp.Compare(getFirstOwned(left), getFirstOwned(right)) })
		holder, unrelatedOffset, targetOffset := hosts[0], getFirstOwned(hosts[3]), getFirstOwned(hosts[4])
		destroyedIDs := simulator.DestroyHosts(hosts[3:]...)
		cluster.RunFor(30 * time.Second)
		for index := range test.unrelatedCount {
			holder.Kernel.Configured.Add(unrelatedOffset + index)
		}
		holder.ExcludeFromLedger()
		// Once a round has listed the address, its takeover is safe, and the guard accepts it.
		dropMessages(cluster, messaging.KindNotice)
		holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "inherited", Offset: targetOffset})
		requireRefusal(t, hosts[1].Reclaim(true, destroyedIDs[1]).Wait().Err, test.expected, holder.Config.Name)
	}
}

// The holder's notice causes a round that lists its addresses, so the guard accepts the reclaim.
func TestReclaimFreesNoListedAddressOfAHostWithManyUnprotectedAddresses(t *testing.T) {
	const unrelatedCount = 1024
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/18"}, 5)
	hosts := slices.Clone(sites[0])
	slices.SortFunc(hosts, func(left, right *simulator.Host) int { return cmp.Compare(getFirstOwned(left), getFirstOwned(right)) })
	holder, unrelatedOffset, targetOffset := hosts[0], getFirstOwned(hosts[3]), getFirstOwned(hosts[4])
	destroyedIDs := simulator.DestroyHosts(hosts[3:]...)
	cluster.RunFor(30 * time.Second)
	holder.Kernel.Configured.AddSpan(block.NewSpan(unrelatedOffset, unrelatedOffset+unrelatedCount))
	holder.ExcludeFromLedger()
	holder.Node.Allocator.InheritAllocation(allocator.Allocation{ID: "inherited", Offset: targetOffset})
	require.NoError(t, hosts[1].Reclaim(true, destroyedIDs[1]).Wait().Err)
	// The other destroyed host blocks the takeover, and its reclaim needs the end of the unrelated addresses.
	holder.Kernel.Configured.Clear()
	require.NoError(t, hosts[1].Reclaim(true, destroyedIDs...).Wait().Err)
	cluster.RunFor(time.Minute)
	require.NoError(t, hosts[1].Claim(targetOffset+1).Wait().Err)
	for _, other := range hosts[1:3] {
		require.Error(t, other.Claim(targetOffset).Wait().Err)
	}
}

func TestReservationBecomesStaticOnlyWithoutAConfiguredAddress(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	operator, peer := sites[0][0], sites[0][2]
	require.NoError(t, operator.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: reservedPrefix}}).Wait().Err)
	peer.Kernel.Configured.Add(9)
	change := block.Change{Reserved: &block.Reservation{Prefix: reservedPrefix, IsStatic: true}}
	requireRefusal(t, operator.ChangePlan(change).Wait().Err, advice.CauseAddressConfigured, "10.32.0.9")
	peer.Kernel.Configured.Clear()
	require.NoError(t, operator.ChangePlan(change).Wait().Err)
}

func TestFailedScanRefusesEachCommandThatMakesAddressesAllocatable(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	operator, peer := sites[0][0], sites[0][3]
	peer.Kernel.FailsScans = true
	require.NoError(t, operator.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: reservedPrefix}}).Wait().Err)
	for _, err := range []error{
		operator.ChangePlan(block.Change{Unreserved: reservedPrefix}).Wait().Err, operator.AddBlock("10.8.0.0/24").Wait().Err, peer.Leave().Wait().Err,
	} {
		requireRefusal(t, err, advice.CauseScanIncomplete, "simulated scan failure")
	}
}

func TestPlanChangeNeedsNoQuorumOfASupersededDomain(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 9)
	former := cluster.AddHost("b")
	cluster.RunFor(time.Minute)
	domain := former.ID().Domain
	require.NoError(t, former.Leave().Wait().Err)
	cluster.RunFor(time.Minute)
	for _, voter := range sites[0][0].Node.Replica.Epoch(domain).Voters {
		cluster.FindHost(voter.Node).Destroy()
	}
	cluster.SetSeeds(cluster.FilterHosts((*simulator.Host).IsRunning)...)
	cluster.RunFor(time.Minute)
	joiner := cluster.AddHost("b")
	cluster.RunFor(time.Minute)
	require.NotEqual(t, domain, joiner.ID().Domain)
	require.NoError(t, joiner.AddBlock("10.48.0.0/26").Wait().Err)
}

func TestVersionQueryNeitherRaisesNorRefuses(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version4}, 3, 1)
	operator := sites[0][0]
	sites[1][0].CutPower()
	for _, step := range []struct {
		request  api.ClusterVersionRequest
		expected replica.Version
	}{
		{api.ClusterVersionRequest{}, replica.Version4},
		{api.ClusterVersionRequest{ShouldRaise: true, IsForced: true}, replica.MaxVersion},
		{api.ClusterVersionRequest{ShouldRaise: true}, replica.MaxVersion},
	} {
		_, err := runCommand(t, cluster, operator, operator.Commands.ServeClusterVersion, step.request)
		require.NoError(t, err)
		require.Equal(t, step.expected, operator.Node.Replica.Version())
	}
}
