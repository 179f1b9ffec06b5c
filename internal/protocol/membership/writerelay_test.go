package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/messaging"
	"ringlet/internal/testing/simulator"
)

func startSettledSites(t *testing.T, siteSizes ...int) (*simulator.Cluster, [][]*simulator.Host) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/16"}, siteSizes...)
	cluster.RunFor(10 * time.Second)
	return cluster, sites
}

// measureExport returns the latency of a claim of one of donor's addresses.
func measureExport(t *testing.T, donor, recipient *simulator.Host) time.Duration {
	call := recipient.Claim(donor.Node.Allocator.CopySpace().Ready.Maximum()).Wait()
	require.NoError(t, call.Err)
	return call.Latency
}

func TestExportGoesToAMajorityOfResponsiveVoters(t *testing.T) {
	cluster, sites := startSettledSites(t, 30, 3)
	voters, recipient := listVoters(cluster, sites[0][0]), sites[1][0]
	donor := voters[0]
	measureExport(t, donor, recipient)
	storedCount, latency := countEvents(cluster, "write_stored"), measureExport(t, donor, recipient)
	require.Equal(t, epoch.MaxVoterCount/2+3, countEvents(cluster, "write_stored")-storedCount)

	for _, voter := range voters[1:8] {
		voter.Pause()
	}
	measureExport(t, donor, recipient)
	require.Equal(t, 1, countEvents(cluster, "write_relayed_to_all"))
	require.Zero(t, countEvents(cluster, "export_relayed_again"))
	// The relay has seen the paused voters miss a request.
	require.Less(t, measureExport(t, donor, recipient), latency+20*time.Millisecond)
	require.Equal(t, 1, countEvents(cluster, "write_relayed_to_all"))
}

func TestSlowWavesCauseNoRelayOfCountsInALargeSite(t *testing.T) {
	cluster, sites := startSettledSites(t, 50, 3)
	donor, relayCount := listNonVoters(cluster, sites[0])[0], 0
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Kind == messaging.KindChangeCounts && message.From != donor && message.From.Config.Site == "a" {
			relayCount++
		}
		message.Deliver()
	}
	for range 50 {
		measureExport(t, donor, sites[1][0])
	}
	require.Zero(t, relayCount)
}

func TestFoundersDoNotLearnEveryCount(t *testing.T) {
	_, sites := startSettledSites(t, 150)
	knownCount := 0
	for _, host := range sites[0] {
		knownCount += int(min(1, sites[0][30].Node.ChangeCounts.GetCount(host.ID().Node)))
	}
	require.Less(t, knownCount, 75)
}

func TestRequestsForRoundsShareThemInALargeSite(t *testing.T) {
	cluster, sites := startSettledSites(t, 200)
	requester := listVoters(cluster, sites[0][0])[0]
	number := getEpoch(requester).Number
	for range 100 {
		requester.RunOnLoop("request", requester.Node.Membership.RequestRound)
		cluster.RunFor(10 * time.Millisecond)
	}
	require.InDelta(t, 5, getEpoch(requester).Number-number, 1)
}

// A relay in another site adds a round trip to a voter's exports.
func TestVoterRelaysItsOwnExportsAgainAfterLostRequests(t *testing.T) {
	for _, duration := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond} {
		t.Run(duration.String(), func(t *testing.T) {
			cluster, sites := startSettledSites(t, 1, 1, 1)
			donor, recipient := sites[1][0], sites[0][0]
			measureExport(t, donor, recipient)
			expectedLatency, isDropping := measureExport(t, donor, recipient), true
			cluster.InterceptMessage = func(message *simulator.Message) {
				if !isDropping || message.Kind != messaging.KindWriteRequest {
					message.Deliver()
				}
			}
			call := recipient.Claim(donor.Node.Allocator.CopySpace().Ready.Maximum())
			cluster.RunFor(duration)
			isDropping = false
			require.NoError(t, call.Wait().Err)
			require.Positive(t, countEvents(cluster, "export_relayed_again"))
			cluster.RunFor(10 * time.Second)
			require.Less(t, measureExport(t, donor, recipient), expectedLatency+20*time.Millisecond)
		})
	}
}
