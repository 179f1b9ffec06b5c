package planning_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

func TestDelayedProposalDoesNotUndoALaterChange(t *testing.T) {
	cluster, a, _ := startSites(t, 0)
	prefix := netip.MustParsePrefix("10.32.0.16/30")
	var proposals []*simulator.Message
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindPlanProposal {
			proposals = append(proposals, message)
		}
		message.Deliver()
	}
	require.NoError(t, a[0].ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix}}).Wait().Err)
	require.NoError(t, a[0].ChangePlan(block.Change{Unreserved: prefix}).Wait().Err)
	proposals[0].Deliver()
	cluster.RunFor(time.Minute)
	require.Empty(t, a[0].Node.Replica.Plan().Reservations)
}
