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
