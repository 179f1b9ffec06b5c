package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/simulator"
)

// A restarted daemon calls its fence hook before the next announcement of the failure.
func TestRoundFencesNoHostWhoseDiskHasFailed(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 5)
	cluster.RunFor(time.Minute)
	failed, id := sites[0][4], sites[0][4].ID()
	failed.BreakDisk()
	failed.AllocateNext()
	cluster.AddHost("a")
	cluster.RunFor(time.Minute)
	cluster.ReportedMachineIDs[failed.Config.MachineID] = true
	for range 4 {
		for _, peer := range sites[0][:4] {
			peer.Crash()
			peer.Start()
		}
		cluster.RunFor(20500 * time.Millisecond)
	}
	require.False(t, getEpoch(sites[0][0]).IsFencedOrRetired(id))
}
