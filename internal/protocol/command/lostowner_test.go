package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/testing/simulator"
)

func TestFounderThatIsDestroyedDuringAnImportCanBeReclaimed(t *testing.T) {
	cluster, hosts := newImportedCluster(t)
	holder, offset := hosts[1], hosts[2].Node.Allocator.CopySpace().Ready.Minimum()
	destroyedIDs := simulator.DestroyHosts(hosts[2])
	holder.Kernel.Configured.Add(offset)
	cluster.RunFor(30 * time.Second)
	requireRefusal(t, hosts[0].Reclaim(true, destroyedIDs...).Wait().Err, advice.CauseAddressConfigured, holder.Config.Name)
	holder.HasImported = false
	require.NoError(t, hosts[0].Reclaim(true, destroyedIDs...).Wait().Err)
	requireRefusal(t, finishImport(t, cluster, hosts[0]), advice.CauseImportIncomplete, holder.Config.Name)
}

func TestRecoveryRefusesBesideASandboxOfAHostThatHasLostItsState(t *testing.T) {
	for _, ignoresSandboxes := range []bool{false, true} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
		operator, sandboxes := sites[0][0], []allocator.Namespace{{Inode: 7}}
		simulator.DestroyHosts(sites[1][1:]...)
		successor := sites[1][0].Reinstall()
		successor.Kernel.Sandboxes, operator.Kernel.Sandboxes = sandboxes, sandboxes
		cluster.RunFor(time.Minute)
		requireRefusal(t, operator.Recover().Wait().Err, advice.CauseUnknownSandboxes, successor.Config.Name)
		options := simulator.RecoverOptions{ListMachines: cluster.ListMachines, IsForced: true, Timeout: simulator.RecoverTimeout}
		requireRefusal(t, operator.RecoverWith(options).Wait().Err, advice.CauseUnknownSandboxes, successor.Config.Name)
		options.IsForced, options.IgnoresSandboxes = false, ignoresSandboxes
		if !ignoresSandboxes {
			successor.Kernel.Sandboxes = nil
		}
		require.NoError(t, operator.RecoverWith(options).Wait().Err)
	}
}

func TestNeitherANewNameNorAnotherAllocationHidesASandboxFromARecovery(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	simulator.DestroyHosts(sites[1][1:]...)
	sites[1][0].Config.Name = "renamed"
	successor := sites[1][0].Reinstall()
	successor.Kernel.Sandboxes = []allocator.Namespace{{Inode: 7}}
	cluster.RunFor(time.Minute)
	require.NoError(t, successor.AllocateNext().Wait().Err)
	requireRefusal(t, sites[0][0].Recover().Wait().Err, advice.CauseUnknownSandboxes, "renamed")
}

func TestRecoveryProtectsAContainerThatARestrictedScanMisses(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	operator, offset := sites[0][0], sites[1][0].AllocateNext().Wait().Result
	simulator.DestroyHosts(sites[1][1:]...)
	successor := sites[1][0].Reinstall()
	successor.Kernel.Restriction = "no capability"
	successor.Kernel.Hidden.Add(offset)
	cluster.RunFor(time.Minute)
	err := operator.Recover().Wait().Err
	cluster.RunFor(time.Minute)
	require.NoError(t, checkUnavailable(cluster, offset))
	requireRefusal(t, err, advice.CauseUnknownSandboxes, successor.Config.Name)

	// Only the restriction of a host that has replaced a closed member counts.
	for _, host := range []*simulator.Host{successor, operator} {
		inspection := audit.Inspection{Host: api.Host{ID: host.ID().String(), Name: host.Config.Name}, Restriction: "no capability"}
		require.Equal(t, host == successor, operator.Commands.CheckSandboxes([]audit.Inspection{inspection}) != nil, "%s", host)
	}

	successor.Kernel.Hidden.Remove(offset)
	require.NoError(t, operator.RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, IgnoresSandboxes: true, Timeout: simulator.RecoverTimeout}).Wait().Err)
}

func TestRecoveryAcceptsRestrictedScansOfHostsThatHaveLostNoState(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	simulator.DestroyHosts(sites[1][1:]...)
	cluster.AddHost("a")
	for _, host := range cluster.Hosts {
		host.Kernel.Restriction = "no capability"
	}
	cluster.RunFor(time.Minute)
	require.NoError(t, sites[0][0].Recover().Wait().Err)
}

func TestReclaimRefusesBesideASandboxOfAHostThatHasLostItsState(t *testing.T) {
	for _, ignoresSandboxes := range []bool{false, true} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
		operator, sandboxes := sites[0][0], []allocator.Namespace{{Inode: 7}}
		request := api.ReclaimRequest{Hosts: []string{sites[0][4].ID().String()}, IsDestroyed: true}
		successor := sites[0][4].Reinstall()
		successor.Kernel.Sandboxes, operator.Kernel.Sandboxes = sandboxes, sandboxes
		cluster.RunFor(time.Minute)
		_, err := runCommand(t, cluster, operator, operator.Commands.ReclaimHosts, request)
		requireRefusal(t, err, advice.CauseUnknownSandboxes, successor.Config.Name)
		if request.IgnoresSandboxes = ignoresSandboxes; !ignoresSandboxes {
			successor.Kernel.Sandboxes = nil
		}
		_, err = runCommand(t, cluster, operator, operator.Commands.ReclaimHosts, request)
		require.NoError(t, err)
	}
}
