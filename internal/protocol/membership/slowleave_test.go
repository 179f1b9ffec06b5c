package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/network"
)

// The host is polled until 10 s after it has left, and gets the epoch after the leave's timeout of 15 s.
func TestLeaveOfANonVoterAwaitsTheEpochOfARoundThatHasPolledIt(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: 1, MaxVoterCount: 5}, 9)
	cluster.RunFor(time.Minute)
	leaver := listNonVoters(cluster, sites[0])[0]
	var latestPoll func()
	cluster.InterceptMessage = func(message *simulator.Message) {
		switch isLeaving := countEvents(cluster, "left") > 0; {
		case isLeaving && message.To == leaver && message.Kind == messaging.KindPoll:
			latestPoll = message.Deliver
		default:
			message.Deliver()
		}
	}
	call := leaver.Leave()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return latestPoll != nil }))
	cluster.Network.SetFilter(func(_, to *network.Machine) bool { return to == leaver.Machine })
	cluster.RunFor(10 * time.Second)
	latestPoll()
	cluster.RunFor(6 * time.Second)
	cluster.InterceptMessage = nil
	cluster.Network.SetFilter(nil)
	require.NoError(t, call.Wait().Err)
}
