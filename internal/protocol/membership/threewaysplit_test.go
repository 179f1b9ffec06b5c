package membership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestBorrowedVoterLeavesAOneHostSiteThatIsSplitInThree(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 4, 1)
	cluster.RunFor(10 * time.Second)
	borrowed := slices.DeleteFunc(listVoters(cluster, sites[2][0]), func(voter *simulator.Host) bool { return voter == sites[2][0] })
	require.NotEqual(t, borrowed[0].Config.Site, borrowed[1].Config.Site)
	cluster.IsolateSite("a")
	cluster.IsolateSite("b")
	knownbug.ExpectFailure(t, "N102", borrowed[0].Leave().Wait().Err, `no quorum (a majority of the 3 voters) of site "c"`)
}
