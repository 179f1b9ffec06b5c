package command_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/command"
	"ringlet/internal/testing/simulator"
)

var reservedPrefix = netip.MustParsePrefix("10.32.0.8/29")

// runCommand returns the outcome of run, a method of host's runner.
func runCommand[Request, Result any](t *testing.T, cluster *simulator.Cluster, host *simulator.Host, run func(Request, func(Result, error)), request Request) (result Result, err error) {
	t.Helper()
	isDone := false
	host.RunOnLoop("run a command", func() {
		run(request, func(value Result, failure error) { result, err, isDone = value, failure, true })
	})
	require.True(t, cluster.RunUntil(5*time.Minute, func() bool { return isDone }))
	return result, err
}

func requireRefusal(t *testing.T, err error, expected advice.Cause, expectedText string) {
	t.Helper()
	require.ErrorContains(t, err, expectedText)
	require.Equal(t, expected, api.ConvertError(err).Cause, err)
}

func listUncheckedNames(hosts []api.UncheckedHost) (names []string) {
	for _, host := range hosts {
		names = append(names, host.Name)
	}
	return names
}

func TestReclaimNeedsACompleteScanOfEveryReachableHost(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7)
	operator, wiped, silent := sites[0][0], sites[0][5], sites[0][6]
	offset, previousID := wiped.AllocateNext().Wait().Result, wiped.ID()
	successor := wiped.WipeDisk()
	successor.Kernel.Configured.Add(offset)
	cluster.RunFor(30 * time.Second)

	successor.Kernel.ScanDuration = 6 * time.Second
	requireRefusal(t, operator.Reclaim(true, previousID).Wait().Err, advice.CauseAddressConfigured, cluster.Block.ToAddress(offset).String())

	successor.Kernel.ScanDuration, successor.Kernel.FailsScans = 0, true
	requireRefusal(t, operator.Reclaim(true, previousID).Wait().Err, advice.CauseScanIncomplete, "simulated scan failure")

	// More requests wait for this scan than a host keeps.
	successor.Kernel.ScanDuration, successor.Kernel.FailsScans = time.Hour, false
	for range 70 {
		requireRefusal(t, operator.Reclaim(true, previousID).Wait().Err, advice.CauseScanIncomplete, successor.String())
	}
	require.False(t, operator.Node.Replica.Epoch(previousID.Domain).IsFencedOrRetired(previousID))

	successor.Kernel = simulator.Kernel{}
	wiped.Destroy()
	cluster.RunFor(time.Hour)
	silent.CutPower()
	result, err := runCommand(t, cluster, operator, operator.Commands.ReclaimHosts, api.ReclaimRequest{Hosts: []string{previousID.String()}, IsDestroyed: true})
	require.NoError(t, err)
	require.False(t, result.Reports[0].IsRefused)
	require.Equal(t, []string{silent.String()}, listUncheckedNames(result.Unchecked))
}

func TestUnreserveWaitsForASlowScanAndNamesSilentHosts(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, busy, silent := sites[0][0], sites[0][3], sites[0][4]
	require.NoError(t, operator.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: reservedPrefix}}).Wait().Err)
	busy.Kernel.Configured.Add(9)
	busy.Kernel.ScanDuration = 6 * time.Second
	requireRefusal(t, operator.ChangePlan(block.Change{Unreserved: reservedPrefix}).Wait().Err, advice.CauseAddressConfigured, "10.32.0.9")

	busy.Kernel.Configured.Clear()
	silent.CutPower()
	call := operator.ChangePlan(block.Change{Unreserved: reservedPrefix}).Wait()
	require.NoError(t, call.Err)
	require.Equal(t, []string{silent.String()}, listUncheckedNames(call.Result.Unchecked))
	cluster.RunFor(time.Second)
	require.Empty(t, busy.Node.Replica.Plan().Reservations)
}

func TestPlanChangeProceedsWithoutAHostThatStopsDuringItsScan(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, stopping := sites[0][0], sites[0][4]
	stopping.Kernel.ScanDuration = time.Hour
	cluster.AfterFunc(3*time.Second, stopping.CutPower)
	call := operator.AddBlock("10.48.0.0/28").Wait()
	require.NoError(t, call.Err)
	require.Equal(t, []string{stopping.String()}, listUncheckedNames(call.Result.Unchecked))
	require.Less(t, call.Latency, 8*time.Second)
}

func TestCheckDoesNotWaitForAHostThatStopsDuringItsScan(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, stopping, startedAt := sites[0][0], sites[0][4], cluster.Now()
	stopping.Kernel.ScanDuration = time.Hour
	cluster.AfterFunc(time.Second, stopping.CutPower)
	result, err := runCommand(t, cluster, operator, func(_ api.Empty, done func(api.CheckResult, error)) { operator.Commands.Auditor.Check(done) }, api.Empty{})
	require.NoError(t, err)
	require.Len(t, result.Unreached, 1)
	require.Empty(t, result.Scanning)
	require.Less(t, cluster.Now()-startedAt, 5*time.Second)
}

// findOwnedPrefix returns an address that host owns.
func findOwnedPrefix(cluster *simulator.Cluster, host *simulator.Host) netip.Prefix {
	return netip.PrefixFrom(cluster.Block.ToAddress(host.Node.Allocator.CopySpace().Ready.Minimum()), 32)
}

func TestPlanChangeSucceedsOnlyOnceEverySiteHasIt(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3, 3)
	operator := sites[0][0]
	change := block.Change{Reserved: &block.Reservation{Prefix: findOwnedPrefix(cluster, operator)}}
	cluster.IsolateSite("a")
	for range 2 {
		requireRefusal(t, operator.ChangePlan(change).Wait().Err, advice.CausePlanUnconfirmed, `"b", "c"`)
	}
	cluster.Heal()
	cluster.RequireConvergence(time.Minute)
	require.NoError(t, operator.ChangePlan(change).Wait().Err)
}

func TestReserveNeedsTheOwnersOfItsAddresses(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, owner := sites[0][0], sites[0][4]
	change := block.Change{Reserved: &block.Reservation{Prefix: findOwnedPrefix(cluster, owner)}}
	cluster.Isolate(owner)
	requireRefusal(t, operator.ChangePlan(change).Wait().Err, advice.CausePlanUnconfirmed, owner.String())
}

func TestUnreserveOnAHostThatMissedTheReservation(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	deciding, outdated := sites[0][0], sites[1][2]
	prefix := findOwnedPrefix(cluster, deciding)
	cluster.Isolate(outdated)
	require.NoError(t, deciding.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix}}).Wait().Err)
	requireRefusal(t, outdated.ChangePlan(block.Change{Unreserved: prefix}).Wait().Err, advice.CausePlanUnconfirmed, `"a"`)

	// The reservation reaches the host while the command runs.
	call := outdated.ChangePlan(block.Change{Unreserved: prefix})
	cluster.Heal()
	require.NoError(t, call.Wait().Err)
	cluster.RequireConvergence(time.Minute)
	require.Empty(t, deciding.Node.Replica.Plan().Reservations)
}

func TestCutOffHostDoesNotChangeThePlanUnchecked(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	operator := sites[0][3]
	cluster.Isolate(operator)
	cluster.AfterFunc(6*time.Second, cluster.Heal)
	requireRefusal(t, operator.AddBlock("10.8.0.0/24").Wait().Err, advice.CauseNoQuorum, "nothing was changed")
	cluster.RunFor(time.Minute)
	require.Len(t, operator.Node.Replica.Plan().Entries, 1)
}

func TestRaiseNeedsMostHostsOfEverySite(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version4}, 5, 4)
	operator := sites[0][0]
	sites[1][0].CutPower()
	sites[1][1].Pause()
	requireRefusal(t, operator.RaiseVersion().Wait().Err, advice.CauseUpgradeUnconfirmed, `"b"`)
	require.Equal(t, replica.Version4, operator.Node.Replica.Version())

	sites[1][1].Resume()
	call := operator.RaiseVersion().Wait()
	require.NoError(t, call.Err)
	require.Len(t, call.Result.Unreached, 1)
	require.Equal(t, replica.MaxVersion, operator.Node.Replica.Version())
}

func TestFinishImportNamesEveryHostThatPreventsIt(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{})
	hosts := cluster.AddHosts("a", 3)
	cluster.RunFor(time.Second)
	request := command.InitRequest{InitRequest: api.InitRequest{NeedsImport: true}}
	founded, err := runCommand(t, cluster, hosts[0], hosts[0].Commands.InitCluster, request)
	require.NoError(t, err)
	require.True(t, founded.IsImporting)
	hosts[2].CutPower()
	_, err = runCommand(t, cluster, hosts[0], hosts[0].Commands.FinishImport, api.ImportFinishRequest{})
	requireRefusal(t, err, advice.CauseImportIncomplete, fmt.Sprintf("not imported: %q, %q; unreachable: %q", hosts[0], hosts[1], hosts[2]))
	for _, host := range hosts {
		host.HasImported = true
	}
	_, err = runCommand(t, cluster, hosts[0], hosts[0].Commands.FinishImport, api.ImportFinishRequest{})
	requireRefusal(t, err, advice.CauseImportIncomplete, fmt.Sprintf("not imported: none; unreachable: %q", hosts[2]))
	require.True(t, hosts[0].Node.Replica.IsImporting())

	hosts[2].Start()
	cluster.RunFor(time.Minute)
	_, err = runCommand(t, cluster, hosts[0], hosts[0].Commands.FinishImport, api.ImportFinishRequest{})
	require.NoError(t, err)
	require.False(t, hosts[0].Node.Replica.IsImporting())
}

func TestLeaveIsRefusedWhileTheScanHangs(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4)
	host := sites[0][3]
	host.Kernel.ScanDuration = time.Minute
	requireRefusal(t, host.Leave().Wait().Err, advice.CauseScanIncomplete, "no result")
	cluster.RunFor(5 * time.Minute)
	require.True(t, host.IsServing())
}

func TestCheckTellsALostQuorumFromMissingAnswers(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	operator, remote := sites[0][0], sites[1]
	require.True(t, operator.CheckFleet().Wait().Result.HasPassed)

	remote[0].CutPower()
	remote[1].Kernel.ScanDuration = time.Hour
	result := operator.CheckFleet().Wait().Result
	require.False(t, result.HasPassed || result.HasFindings, "%+v", result)
	require.Empty(t, result.SitesWithoutQuorum)
	require.Len(t, result.Unreached, 2)
	require.Equal(t, []api.Host{{ID: remote[1].ID().String(), Name: remote[1].String(), Site: "b"}}, result.Scanning)

	simulator.DestroyHosts(remote...)
	result = operator.CheckFleet().Wait().Result
	require.True(t, result.HasFindings)
	require.Equal(t, []string{"b"}, result.SitesWithoutQuorum)

	// Nothing advises a recovery once it has succeeded.
	require.NoError(t, operator.Recover().Wait().Err)
	require.True(t, operator.CheckFleet().Wait().Result.HasPassed)
	for _, host := range sites[0] {
		require.Empty(t, host.Node.Reclaimer.ListMissingQuorums())
		require.Empty(t, host.Node.Reclaimer.ListNotices())
	}
}
