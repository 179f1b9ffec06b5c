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
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/command"
	"ringlet/internal/testing/simulator"
)

// createOppositeChanges selects addresses of the second voter, so that their reservation needs no answer of the first.
func createOppositeChanges(cluster *simulator.Cluster) (reserve, unreserve block.Change) {
	owner := cluster.FindHost(cluster.Hosts[0].Node.Replica.FindDecidingEpoch().Voters[1].Node)
	prefix := netip.PrefixFrom(cluster.Block.ToAddress(owner.Node.Allocator.CopySpace().Ready.Minimum()+3), 30).Masked()
	return block.Change{Reserved: &block.Reservation{Prefix: prefix}}, block.Change{Unreserved: prefix}
}

func dropMessages(cluster *simulator.Cluster, kind messaging.Kind) {
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind != kind {
			message.Deliver()
		}
	}
}

// checkChangeLasts returns an error if the plan of host lacks change after a minute.
func checkChangeLasts(cluster *simulator.Cluster, host *simulator.Host, change block.Change) error {
	cluster.RunFor(time.Minute)
	plan := host.Node.Replica.Plan()
	if next, err := plan.Apply(change); err != nil || next != plan {
		return fmt.Errorf("revision %d undoes a command that has succeeded", plan.Revision)
	}
	return nil
}

// checkAfterInterruption runs later, and again after the coordinator of interrupted has crashed.
func checkAfterInterruption(t *testing.T, cluster *simulator.Cluster, interrupted, later block.Change) error {
	require.NoError(t, cluster.Hosts[0].ChangePlan(later).Wait().Err)
	cluster.RunFor(10 * time.Second)
	voters := cluster.Hosts[0].Node.Replica.FindDecidingEpoch().Voters
	coordinator, other := cluster.FindHost(voters[0].Node), cluster.FindHost(voters[1].Node)
	initialPlan := other.Node.Replica.Plan()

	// The coordinator crashes once a majority has accepted its proposal.
	const counter = "membership.proposal_received"
	initialCount := cluster.SumCounters()[counter]
	dropMessages(cluster, messaging.KindAcceptance)
	coordinator.ChangePlan(interrupted)
	require.True(t, cluster.RunUntil(10*time.Second, func() bool { return cluster.SumCounters()[counter] >= initialCount+2 }))
	coordinator.Crash()
	cluster.InterceptMessage = nil
	cluster.AfterFunc(100*time.Millisecond, coordinator.Start)
	cluster.RunFor(50 * time.Millisecond)
	require.Equal(t, initialPlan.Revision, other.Node.Replica.Plan().Revision)

	require.NoError(t, other.ChangePlan(later).Wait().Err)
	return checkChangeLasts(cluster, other, later)
}

func TestInterruptedUnreserveDoesNotUndoALaterReserve(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	reserve, unreserve := createOppositeChanges(cluster)
	require.NoError(t, checkAfterInterruption(t, cluster, unreserve, reserve))
}

func TestInterruptedReserveDoesNotUndoALaterUnreserve(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	reserve, unreserve := createOppositeChanges(cluster)
	require.NoError(t, checkAfterInterruption(t, cluster, reserve, unreserve))
}

// holdProposal runs the cluster until the next plan proposal, and returns it undelivered.
func holdProposal(t *testing.T, cluster *simulator.Cluster) (held *simulator.Message) {
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindPlanProposal {
			held = message
		} else {
			message.Deliver()
		}
	}
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return held != nil }))
	cluster.InterceptMessage = nil
	return held
}

type switchableCaller struct{ isDisconnected bool }

func (c *switchableCaller) IsDisconnected() bool { return c.isDisconnected }

func TestCanceledUnreserveIsNotRetried(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	first, second := sites[1][0], sites[1][1]
	reserve, unreserve := createOppositeChanges(cluster)
	require.NoError(t, first.ChangePlan(reserve).Wait().Err)
	request, caller := command.PlanRequest{Change: unreserve}, &switchableCaller{}
	request.SetCaller(caller)
	first.RunOnLoop("unreserve", func() { first.Commands.ChangePlan(request, func(api.PlanChangeResult, error) {}) })
	holdProposal(t, cluster)
	caller.isDisconnected = true
	require.NoError(t, second.ChangePlan(reserve).Wait().Err)
	require.NoError(t, checkChangeLasts(cluster, second, reserve))
}

// The revision that first brings the reservation to the host is the base of the delayed proposal.
func TestOutdatedHostNeedsARevisionOfItsOwn(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 4)
	first, outdated := sites[1][0], sites[1][3]
	reserve, unreserve := createOppositeChanges(cluster)
	cluster.Isolate(outdated)
	require.NoError(t, first.ChangePlan(reserve).Wait().Err)
	first.ChangePlan(unreserve)
	delayed := holdProposal(t, cluster)
	first.Crash()
	first.Start()

	call := outdated.ChangePlan(reserve)
	cluster.Heal()
	require.NoError(t, call.Wait().Err)
	delayed.Deliver()
	require.NoError(t, checkChangeLasts(cluster, outdated, reserve))
}

func TestRepeatedReserveFailsWithoutItsRevision(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	reserve, _ := createOppositeChanges(cluster)
	require.NoError(t, sites[1][0].ChangePlan(reserve).Wait().Err)
	dropMessages(cluster, messaging.KindPlanProposal)
	requireRefusal(t, sites[1][0].ChangePlan(reserve).Wait().Err, advice.CauseNoQuorum, "safe to repeat")
}

func TestEqualCommandsOfAllHostsShareTheirRevisions(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{}, 20, 20)
	reserve, _ := createOppositeChanges(cluster)
	const counter = "membership.epoch_decided"
	cluster.RunFor(time.Minute)
	initialCount := cluster.SumCounters()[counter]
	var calls []*simulator.Call[api.PlanChangeResult]
	for _, host := range cluster.Hosts {
		calls = append(calls, host.ChangePlan(reserve))
	}
	for _, call := range calls {
		require.NoError(t, call.Wait().Err)
	}
	cluster.RunFor(time.Minute)
	require.LessOrEqual(t, cluster.SumCounters()[counter], initialCount+4)
}

func TestGuardJudgesTheReservationsOnWhichItsChangeTakesEffect(t *testing.T) {
	for _, endsStaticReservation := range []bool{false, true} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
		operator, outdated, silent := sites[0][0], sites[0][3], sites[0][4]
		prefix := netip.PrefixFrom(cluster.Block.ToAddress(operator.Node.Allocator.CopySpace().Ready.Minimum()+3), 32)
		reserve, change := block.Change{Reserved: &block.Reservation{Prefix: prefix}}, block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: true}}
		if endsStaticReservation {
			require.NoError(t, operator.ChangePlan(change).Wait().Err)
			change = block.Change{Unreserved: prefix}
		}
		cluster.RunFor(10 * time.Second)
		silent.Crash()
		cluster.Isolate(outdated)
		require.NoError(t, operator.ChangePlan(reserve).Wait().Err)
		cluster.AfterFunc(100*time.Millisecond, cluster.Heal)
		_, err := runCommand(t, cluster, outdated, outdated.Commands.ChangePlan, command.PlanRequest{Change: change})
		requireRefusal(t, err, advice.CauseHostsSilent, silent.Config.Name)
		require.NoError(t, checkChangeLasts(cluster, operator, reserve))
	}
}
