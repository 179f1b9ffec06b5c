package command_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/command"
	"ringlet/internal/testing/simulator"
)

// newImportedCluster returns an importing cluster of two sites, all of whose hosts have imported.
func newImportedCluster(t *testing.T) (*simulator.Cluster, []*simulator.Host) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	hosts := append(cluster.AddHosts("a", 3), cluster.AddHosts("b", 3)...)
	cluster.RunFor(time.Second)
	_, err := runCommand(t, cluster, hosts[0], hosts[0].Commands.InitCluster, command.InitRequest{InitRequest: api.InitRequest{NeedsImport: true}})
	require.NoError(t, err)
	for _, host := range hosts {
		host.HasImported = true
	}
	cluster.RunFor(10 * time.Second)
	cluster.SetSeeds(hosts[3])
	return cluster, hosts
}

func finishImport(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) error {
	_, err := runCommand(t, cluster, host, host.Commands.FinishImport, api.ImportFinishRequest{})
	return err
}

func TestFinishImportWaitsForAHostThatHasNotJoined(t *testing.T) {
	cluster, hosts := newImportedCluster(t)
	joining := cluster.AddHost("b")
	joining.Kernel.Network = overlap.Network{ServiceCIDRs: []netip.Prefix{reservedPrefix}}
	cluster.RunFor(10 * time.Second)
	require.Zero(t, joining.ID())
	for range 30 {
		requireRefusal(t, finishImport(t, cluster, hosts[0]), advice.CauseImportIncomplete, joining.String())
	}
}

func TestFinishImportWaitsForAMemberThatAHealReveals(t *testing.T) {
	cluster, hosts := newImportedCluster(t)
	cluster.Isolate(hosts[0])
	added := cluster.AddHost("b")
	cluster.RunFor(time.Minute)
	added.CutPower()
	cluster.RunFor(time.Minute)
	cluster.AfterFunc(100*time.Millisecond, cluster.Heal)
	requireRefusal(t, finishImport(t, cluster, hosts[0]), advice.CauseImportIncomplete, added.String())
}

func TestFinishImportSeesAHostThatAnotherMemberRefuses(t *testing.T) {
	cluster, hosts := newImportedCluster(t)
	refused := cluster.AddHost("b")
	refused.Config.ClusterID = hosts[0].Node.Replica.Genesis().Cluster + 1
	cluster.RunFor(5 * time.Minute)
	requireRefusal(t, finishImport(t, cluster, hosts[0]), advice.CauseImportIncomplete, refused.Config.Endpoint)

	refused.CutPower()
	cluster.RunFor(time.Minute)
	require.NoError(t, finishImport(t, cluster, hosts[0]))
}

func TestReclaimWaitsForTheSuccessorOnTheSameMachine(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7)
	operator, wiped := sites[0][0], sites[0][6]
	offset, previousID := wiped.AllocateNext().Wait().Result, wiped.ID()
	successor := wiped.WipeDisk()
	successor.Kernel.Configured.Add(offset)
	cluster.RunFor(30 * time.Second)
	successor.Pause()
	for range 2 {
		requireRefusal(t, operator.Reclaim(true, previousID).Wait().Err, advice.CauseSuccessorSilent, successor.ID().String())
		cluster.RunFor(time.Minute)
	}

	successor.Kernel = simulator.Kernel{}
	wiped.Destroy()
	require.NoError(t, operator.Reclaim(true, previousID, simulator.DestroyHosts(successor)[0]).Wait().Err)
}

func TestLookupNamesTheHolderOfAReservedAddress(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	operator, holder := sites[0][0], sites[0][1]
	offset := holder.Allocate("web").Wait().Result
	require.NoError(t, operator.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: netip.PrefixFrom(cluster.Block.ToAddress(offset), 32)}}).Wait().Err)
	result, err := runCommand(t, cluster, operator, operator.Commands.Auditor.LookupOffset, offset)
	require.NoError(t, err)
	require.Equal(t, api.AddressReserved, result.State)
	require.Equal(t, "web", result.AllocationID)
}

func TestLookupReportsAnAddressThatOnlyAnInterfaceHas(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	operator, owner := sites[0][0], sites[0][1]
	offset := owner.Node.Allocator.CopySpace().Ready.Minimum()
	owner.Kernel.Configured.Add(offset)
	operator.CheckFleet().Wait()
	result, err := runCommand(t, cluster, operator, operator.Commands.Auditor.LookupOffset, offset)
	require.NoError(t, err)
	require.Equal(t, "configured", result.State)
}

func TestReclaimIsRefusedWhileADaemonAtTheEndpointIsRefused(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, wiped := sites[0][0], sites[0][4]
	previousID := wiped.ID()
	refused := wiped.WipeDisk()
	refused.Config.ClusterID = operator.Node.Replica.Genesis().Cluster + 1
	cluster.RunFor(5 * time.Minute)
	require.ErrorContains(t, operator.Reclaim(true, previousID).Wait().Err, refused.Config.Endpoint)

	simulator.DestroyHosts(wiped, refused)
	cluster.RunFor(time.Minute)
	require.NoError(t, operator.Reclaim(true, previousID).Wait().Err)
}

func TestReclaimIsRefusedWhileTheHostDialsWithAnotherKey(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	refused := cluster.AddHost("a")
	refused.Config.Endpoint = "192.0.2.4:6790"
	refused.Machine = cluster.Network.AddMachine(refused.Config.Endpoint, "a")
	cluster.RunFor(time.Minute)
	cluster.Isolate(refused)
	sites[0][1].Refusals = []audit.Refusal{{Endpoint: "192.0.2.4", Message: "unknown key"}}
	requireRefusal(t, sites[0][0].Reclaim(true, refused.ID()).Wait().Err, advice.CauseDeclaredHostRefused, "unknown key")
}
