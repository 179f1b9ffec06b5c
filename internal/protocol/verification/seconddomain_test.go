package verification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// A host of site a joins while it reaches only site b. Its domain then borrows two voters of site a.
func TestBorrowedVotersOfASecondDomainConfirmNoImage(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7, 3)
	recipient, borrowed := sites[0][0], sites[0][5:]
	cluster.SetSeeds(sites[1]...)
	joiner := cluster.AddHost("a")
	cluster.Isolate(append(slices.Clone(sites[1]), joiner)...)
	require.True(t, cluster.RunUntil(time.Minute, joiner.IsServing))
	require.NoError(t, joiner.AllocateNext().Wait().Err)
	cluster.ReplaceCuts(func() { cluster.Isolate(sites[0][:5]...) })
	cluster.RunFor(time.Minute)
	cluster.Heal()
	cluster.RunFor(time.Minute)
	voters := joiner.Node.Replica.Epoch(joiner.ID().Domain).Voters
	require.True(t, voters.Contains(borrowed[0].ID().Node) && voters.Contains(borrowed[1].ID().Node), "voters %v", voters)

	restored := borrowed[0]
	cluster.Isolate(borrowed[1])
	image := copyBeforeGrants(t, cluster, restored, recipient)
	restored.CutPower()
	cluster.ReplaceCuts(func() { cluster.Isolate(borrowed...) })
	restored.RestoreOldDisk(image)
	cluster.RunFor(time.Minute)
	knownbug.ExpectFailure(t, "N637", findDuplicateUntilStale(cluster, restored, recipient), "has allocated offset")
}
