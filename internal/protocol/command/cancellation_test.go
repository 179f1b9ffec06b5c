package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/command"
	"ringlet/internal/testing/simulator"
)

type disconnectedCaller struct{}

func (disconnectedCaller) IsDisconnected() bool { return true }

func TestInterruptedCommandsChangeNothing(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version4}, 5)
	operator, destroyedID := sites[0][0], simulator.DestroyHosts(sites[0][4])[0]
	var canceled api.Cancellation
	canceled.SetCaller(disconnectedCaller{})
	change := block.Change{Reserved: &block.Reservation{Prefix: reservedPrefix, IsStatic: true}}
	_, planErr := runCommand(t, cluster, operator, operator.Commands.ChangePlan, command.PlanRequest{Cancellation: canceled, Change: change})
	_, raiseErr := runCommand(t, cluster, operator, operator.Commands.ServeClusterVersion, api.ClusterVersionRequest{Cancellation: canceled, ShouldRaise: true})
	_, reclaimErr := runCommand(t, cluster, operator, operator.Commands.ReclaimHosts,
		api.ReclaimRequest{Cancellation: canceled, Hosts: []string{destroyedID.String()}, IsDestroyed: true})
	for _, err := range []error{planErr, raiseErr, reclaimErr} {
		require.ErrorContains(t, err, "disconnected")
	}
	cluster.RunFor(time.Minute)
	state := operator.Node.Replica
	require.Empty(t, state.Plan().Reservations)
	require.Equal(t, replica.Version4, state.Version())
	require.False(t, state.Epoch(destroyedID.Domain).IsFencedOrRetired(destroyedID))
}

func TestLaterReservationOutlastsAnEarlierUnreserve(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator := sites[0][0]
	reservation := &block.Reservation{Prefix: findOwnedPrefix(cluster, operator)}
	require.NoError(t, operator.ChangePlan(block.Change{Reserved: reservation}).Wait().Err)
	sites[0][4].CutPower()
	operator.ChangePlan(block.Change{Unreserved: reservation.Prefix})
	cluster.RunFor(time.Second)
	require.NoError(t, operator.ChangePlan(block.Change{Reserved: reservation}).Wait().Err)
	cluster.RunFor(time.Minute)
	require.Len(t, operator.Node.Replica.Plan().Reservations, 1)
}
