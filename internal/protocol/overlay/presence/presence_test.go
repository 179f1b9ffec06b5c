package presence_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

const updateInterval = 500 * time.Millisecond

// runCheck returns the presence of target after each of updateCount updates of a check by origin.
func runCheck(cluster *simulator.Cluster, origin *simulator.Host, target hostid.Node, updateCount int) (presences []messaging.Presence) {
	check, nodes := origin.Node.Network.StartPresenceCheck(), []hostid.Node{target}
	for range updateCount {
		origin.RunOnLoop("update", func() {
			presences = append(presences, check.Update(messaging.PresenceRequest{Silent: nodes, Declared: nodes})[target])
		})
		cluster.RunFor(updateInterval)
	}
	return presences
}

// Only one host of each spoke has a link to the hub, so most witnesses are one or two long round trips away.
func TestHostBehindSlowLinksIsNeverAbsent(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 9, 3, 3)
	cluster.RunFor(time.Minute)
	cluster.SetRoundTrip("b", simulator.MaxRoundTrip, "a", "c")
	cluster.SetRoundTrip("c", simulator.MaxRoundTrip, "a")
	for _, origin := range []*simulator.Host{sites[0][0], sites[2][0], sites[2][1]} {
		for _, target := range sites[1] {
			presences := runCheck(cluster, origin, target.ID().Node, 16)
			require.NotContains(t, presences, messaging.Absent, "%s about %s", origin, target)
			require.Equal(t, messaging.Connected, presences[len(presences)-1])
			cluster.RunFor(time.Minute)
		}
	}
}

func TestDeadHostIsAbsentOnceItsLinksHaveFailed(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 9, 9)
	dead := simulator.DestroyHosts(sites[1][4])[0].Node
	presences := runCheck(cluster, sites[0][0], dead, 10)
	require.Equal(t, messaging.Connected, presences[1])
	require.Equal(t, messaging.Absent, presences[9])
	require.Equal(t, []messaging.Presence{messaging.Undetermined, messaging.Absent}, runCheck(cluster, sites[0][0], dead, 2))
}

// A poll's timeout, which separates the updates of its check, grows to 6.4 s.
func TestLinkedHostStaysConnectedBetweenRareUpdates(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 9, 1)
	cluster.RunFor(time.Minute)
	nodes := []hostid.Node{sites[1][0].ID().Node}
	for _, origin := range sites[0] {
		for _, declared := range [][]hostid.Node{nil, nodes} {
			check := origin.Node.Network.StartPresenceCheck()
			for _, interval := range []time.Duration{0, 1600 * time.Millisecond, 6400 * time.Millisecond, 8 * time.Second} {
				cluster.RunFor(interval)
				origin.RunOnLoop("update", func() {
					presence := check.Update(messaging.PresenceRequest{Silent: nodes, Declared: declared})[nodes[0]]
					require.True(t, presence.IsAwaited(), "%s reports presence %d after %v", origin, presence, interval)
				})
			}
		}
	}
}

func TestReportOfADeadWitnessExpires(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 9, 9)
	origin, target := sites[0][0], simulator.DestroyHosts(sites[1][0])[0].Node
	check, request := origin.Node.Network.StartPresenceCheck(), messaging.PresenceRequest{Silent: []hostid.Node{target}}
	var presences []messaging.Presence
	for index := range 12 {
		origin.RunOnLoop("update", func() { presences = append(presences, check.Update(request)[target]) })
		if cluster.RunFor(updateInterval); index == 0 {
			simulator.DestroyHosts(sites[1][1:]...)
		}
	}
	require.Equal(t, messaging.Connected, presences[1])
	require.Equal(t, messaging.Absent, presences[11])
}

// The added host has reported for the first request, but no witness has been asked about it.
func TestHostThatIsAddedToACheckIsAwaited(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 9, 1)
	cluster.RunFor(time.Minute)
	cluster.SetRoundTrip("b", simulator.MaxRoundTrip, "a")
	origin, first := sites[1][0], sites[0][0].ID().Node
	for _, added := range sites[0][1:] {
		check, request := origin.Node.Network.StartPresenceCheck(), messaging.PresenceRequest{Silent: []hostid.Node{first}}
		origin.RunOnLoop("update", func() { check.Update(request) })
		cluster.RunFor(2 * simulator.MaxRoundTrip)
		request.Silent = []hostid.Node{added.ID().Node}
		for range 12 {
			origin.RunOnLoop("update", func() {
				presence := check.Update(request)[added.ID().Node]
				require.True(t, presence.IsAwaited(), "%s has presence %d", added, presence)
			})
			cluster.RunFor(updateInterval)
		}
	}
}
