package refill_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/refilltest"
)

// N701: the hub has lost its quorum and its matchmakers. Its survivors offered addresses that they could not export.
func TestSpokeUsesPinnedAddressesWhileItsHubCannotExport(t *testing.T) {
	const pinCount = 10
	for _, siteSizes := range [][]int{{9, 3}, {5, 2}, {9, 3, 3}, {40, 3}} {
		t.Run(fmt.Sprint(siteSizes), func(t *testing.T) {
			t.Parallel()
			cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/21", siteSizes...)
			cluster.SetRoundTrip("a", 100*time.Millisecond, "b")
			host := cluster.Hosts[siteSizes[0]]
			require.Equal(t, pinCount, host.AllocateMany(pinCount))
			releaseStaticAddresses(host, pinCount)
			cluster.RunFor(refilltest.SettleTime)
			voters, stoppedCount := others[0].Node.Replica.Epoch(others[0].ID().Domain).Voters, 0
			for _, candidate := range slices.Concat(matchmakers, others) {
				isVoter := slices.ContainsFunc(voters, func(voter hostid.ID) bool { return voter == candidate.ID() })
				if slices.Contains(matchmakers, candidate) || (isVoter && stoppedCount <= len(voters)/2) {
					candidate.CutPower()
					if isVoter {
						stoppedCount++
					}
				}
			}
			cluster.RunFor(12 * time.Second)
			countUnpinned := func() (count int) {
				for _, donor := range cluster.Hosts[siteSizes[0]:] {
					count += refilltest.CountFree(donor) - donor.Node.Allocator.Counts().Pinned
				}
				return count
			}
			for attempt := 0; countUnpinned() > 0; attempt++ {
				require.Less(t, attempt, 100)
				if host.AllocateMany(min(countUnpinned(), 16)); countUnpinned() == 0 {
					// An export of the third site may be on its way.
					cluster.RunFor(1500 * time.Millisecond)
				}
			}
			require.Equal(t, pinCount, refilltest.CountFree(host))
			for index := range pinCount {
				require.NoError(t, host.AllocateNext().Wait().Err, "start %d", index)
				cluster.RunFor(1500 * time.Millisecond)
			}
		})
	}
}

// N701: the survivors become sources before they notice the loss of the quorum. Each result renewed their offers, even a refusal.
func TestSpokeDropsSourcesThatCanNoLongerExport(t *testing.T) {
	t.Parallel()
	const pinCount = 5
	cluster, matchmakers, others := startWithMatchmakers(t, "10.32.0.0/22", 9, 3)
	cluster.SetRoundTrip("a", 100*time.Millisecond, "b")
	spoke, host := cluster.Hosts[9:], cluster.Hosts[9]
	require.Equal(t, pinCount, host.AllocateMany(pinCount))
	releaseStaticAddresses(host, pinCount)
	cluster.RunFor(refilltest.SettleTime)
	// Paused hosts keep their links for seconds.
	for _, stopped := range slices.Concat(matchmakers, others[:2]) {
		stopped.Pause()
	}
	for _, donor := range spoke {
		for range refilltest.CountFree(donor) - donor.Node.Allocator.Counts().Pinned {
			donor.AllocateNext()
		}
	}
	for deadline := cluster.Now() + 20*time.Second; refilltest.CountFree(host) > 0; host.AllocateNext().Wait() {
		require.Less(t, cluster.Now(), deadline, "%s has %d free addresses", host, refilltest.CountFree(host))
	}
}
