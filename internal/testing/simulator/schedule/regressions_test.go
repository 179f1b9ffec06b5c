package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// N686: the two hosts of a depot ordered a pool's addresses from their parent, which took them from the other.
func TestParentFillsNoBackgroundOrderFromTheRecipientsOwnSite(t *testing.T) {
	require.NoError(t, Run(930014131, nil).Err)
}

// N690: behind a round trip of 2 s, no round waited for the host that it had invited as its third voter.
func TestSlowSiteBorrowsAThirdVoter(t *testing.T) {
	require.NoError(t, Run(950154527, nil).Err)
}

// N684: beside a slow disk, two sites returned fragments to each other for minutes.
func TestReturnsBetweenSlowSitesEnd(t *testing.T) {
	require.NoError(t, Run(920038912, nil).Err)
}

// N687: a drained site kept its votes after another site's drain was canceled.
func TestDrainedSiteGivesUpItsVotesAfterACanceledDrain(t *testing.T) {
	for _, seed := range []uint64{940039273, 950105681} {
		require.NoError(t, Run(seed, nil).Err, "seed %d", seed)
	}
}

// N721: of three survivors, two are unconfirmed and refuse recover.
func TestRecoveryOnTheOnlyServingHostConfirmsTheOthers(t *testing.T) {
	require.NoError(t, Run(970087597, nil).Err)
}
