package schedule

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// N686: the two hosts of a depot ordered a pool's addresses from their parent, which took them from the other.
func TestParentFillsNoBackgroundOrderFromTheRecipientsOwnSite(t *testing.T) {
	require.NoError(t, Run(930014131, nil).Err)
}
