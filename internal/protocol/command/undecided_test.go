package command_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestInterruptedUnreserveDoesNotUndoALaterReserve(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	state := sites[0][0].Node.Replica
	prefix := netip.PrefixFrom(state.Plan().ToAddress(40), 30)
	reserve := block.Change{Reserved: &block.Reservation{Prefix: prefix}}
	require.NoError(t, sites[0][0].ChangePlan(reserve).Wait().Err)
	cluster.RunFor(10 * time.Second)
	voters := state.FindDecidingEpoch().Voters
	coordinator, other := cluster.FindHost(voters[0].Node), cluster.FindHost(voters[1].Node)
	reservedPlan := other.Node.Replica.Plan()

	// The coordinator crashes once a majority has accepted its proposal.
	const counter = "membership.proposal_received"
	initialCount := cluster.SumCounters()[counter]
	coordinator.ChangePlan(block.Change{Unreserved: prefix})
	require.True(t, cluster.RunUntil(10*time.Second, func() bool { return cluster.SumCounters()[counter] >= initialCount+2 }))
	coordinator.Crash()
	coordinator.Start()
	cluster.RunFor(50 * time.Millisecond)
	require.Equal(t, reservedPlan.Revision, other.Node.Replica.Plan().Revision)

	require.NoError(t, other.ChangePlan(reserve).Wait().Err)
	cluster.RunFor(time.Minute)
	plan := other.Node.Replica.Plan()
	next, err := plan.Apply(reserve)
	require.NoError(t, err)
	var violation error
	if next != plan {
		violation = fmt.Errorf("reserve of %s has succeeded, but revision %d lacks the reservation", prefix, plan.Revision)
	}
	knownbug.ExpectFailure(t, "N342", violation)
}
