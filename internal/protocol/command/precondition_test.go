package command_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/command"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/testing/simulator"
)

// runGuardedCommands returns the error of each command that needs a confirmed member of a cluster.
func runGuardedCommands(t *testing.T, cluster *simulator.Cluster, host *simulator.Host, target string) []error {
	_, reclaimErr := runCommand(t, cluster, host, host.Commands.ReclaimHosts, api.ReclaimRequest{Hosts: []string{target}, IsDestroyed: true})
	_, stepErr := runCommand(t, cluster, host, host.Commands.TakeRecoveryStep, api.RecoverRequest{})
	_, pollErr := runCommand(t, cluster, host, func(_ api.Empty, done func(api.RecoverPoll, error)) { host.Commands.PollForRecovery(done) }, api.Empty{})
	return []error{reclaimErr, stepErr, pollErr}
}

func TestCommandsAreNotReadyWithoutACluster(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	host := cluster.AddHost("a")
	cluster.RunFor(time.Second)
	_, importErr := runCommand(t, cluster, host, host.Commands.FinishImport, api.ImportFinishRequest{IsForced: true})
	for index, err := range append(runGuardedCommands(t, cluster, host, "a-1"), importErr, host.RaiseVersion().Wait().Err) {
		require.Error(t, err, index)
		require.Equal(t, api.NotReady, api.ConvertError(err).Code, index)
	}
}

func TestUnconfirmedHostDeclaresNothingDestroyed(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	host := sites[0][0]
	cluster.Isolate(host)
	host.Reboot()
	cluster.RunFor(10 * time.Second)
	for index, err := range runGuardedCommands(t, cluster, host, sites[0][1].ID().String()) {
		require.ErrorContains(t, err, "no peer has confirmed", index)
		require.Equal(t, api.NotReady, api.ConvertError(err).Code, index)
	}
}

func TestReclaimValidatesItsHostsAndScansOnlyForADeclaration(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	operator := sites[0][0]
	sites[0][1].Kernel.FailsScans = true
	for _, request := range []api.ReclaimRequest{{}, {IsDestroyed: true}, {Hosts: []string{"a-2"}, IsDestroyed: true}} {
		_, err := runCommand(t, cluster, operator, operator.Commands.ReclaimHosts, request)
		require.Error(t, err)
		require.Equal(t, api.InvalidRequest, api.ConvertError(err).Code, request)
	}
	require.NoError(t, operator.Reclaim(false, sites[0][2].ID()).Wait().Err)
}

func TestInitWithoutSeedsFoundsOnlyAStandaloneCluster(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	host := cluster.AddHost("a")
	cluster.RunFor(time.Second)
	initCluster := func(isStandalone bool) error {
		_, err := runCommand(t, cluster, host, host.Commands.InitCluster, command.InitRequest{InitRequest: api.InitRequest{IsStandalone: isStandalone}, LacksSeeds: true})
		return err
	}
	requireRefusal(t, initCluster(false), advice.CauseNoSeeds, "no --join seeds")
	require.Nil(t, host.Node.Replica.Genesis())
	require.NoError(t, initCluster(true))
	require.NoError(t, initCluster(false))
}

func TestForcedImportFinishesDespiteAHostThatHasNotImported(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	host := cluster.AddHosts("a", 2)[0]
	cluster.RunFor(time.Second)
	_, err := runCommand(t, cluster, host, host.Commands.InitCluster, command.InitRequest{InitRequest: api.InitRequest{NeedsImport: true}})
	require.NoError(t, err)
	for _, step := range []struct{ isForced, isRefused bool }{{false, true}, {true, false}, {false, false}} {
		_, err = runCommand(t, cluster, host, host.Commands.FinishImport, api.ImportFinishRequest{IsForced: step.isForced})
		require.Equal(t, step.isRefused, err != nil, err)
		require.Equal(t, step.isRefused, host.Node.Replica.IsImporting())
	}
}

func TestPlanOfAClosedDomainIsNotConfirmed(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	operator := sites[1][0]
	change := block.Change{Reserved: &block.Reservation{Prefix: findOwnedPrefix(cluster, operator)}}
	require.NoError(t, operator.ChangePlan(change).Wait().Err)
	simulator.DestroyHosts(sites[0]...)
	require.Equal(t, []string{"a"}, operator.CloseUnreachableDomains().Wait().Result.ClosedSites)
	requireRefusal(t, operator.ChangePlan(change).Wait().Err, advice.CauseRecoveryUnfinished, "may not last")
	require.True(t, operator.CheckFleet().Wait().Result.HasUnfinishedRecovery)
	require.Regexp(t, "recover", operator.Node.Reclaimer.ListNotices())
}

func TestReservationFailsIfAnotherCommandUndoesItDuringTheConfirmation(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, other, owner := sites[0][0], sites[0][1], sites[0][4]
	prefix := findOwnedPrefix(cluster, owner)
	owner.CutPower()
	cluster.RunFor(time.Minute)
	call := operator.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix}})
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return len(other.Node.Replica.Plan().Reservations) > 0 }))
	other.RunOnLoop("unreserve", func() {
		other.Node.Planner.RequestChange(block.Change{Unreserved: prefix}, planning.Options{}, func(error) {})
	})
	require.ErrorContains(t, call.Wait().Err, "another command has undone the change")
}

func TestPlanChangeReturnsItsHoldersOrThePlannersError(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	operator := sites[0][0]
	held := cluster.Block.ToAddress(sites[0][1].Allocate("web").Wait().Result)
	call := operator.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: netip.PrefixFrom(held, 32)}}).Wait()
	require.NoError(t, call.Err)
	require.Equal(t, 1, call.Result.HeldCount)
	require.Equal(t, "web", call.Result.Holders[0].AllocationID)
	require.Len(t, call.Result.Reservations, 1)

	cluster.Isolate(operator)
	require.ErrorContains(t, operator.AddBlock("10.32.0.0/28").Wait().Err, "overlap")
	err := operator.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: findOwnedPrefix(cluster, operator)}}).Wait().Err
	require.Error(t, err)
	require.NotContains(t, err.Error(), "undone")
}

func TestConfiguredAddressOfAnOpenDomainDoesNotPreventARelease(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	sites[0][1].Kernel.Configured.Add(sites[0][2].Node.Allocator.CopySpace().Ready.Minimum())
	simulator.DestroyHosts(sites[1]...)
	call := sites[0][0].Recover().Wait()
	require.NoError(t, call.Err)
	require.NotZero(t, call.Result.Plan)
}
