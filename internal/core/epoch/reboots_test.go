package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// The lost checkpoint may be the only one that shows a transfer by an owner that retired earlier.
func TestGapPermitsOnlyTakeoversFromMembersThatTheRoundRetires(t *testing.T) {
	member, retiredEarlier := hostid.ID{Domain: 1, Node: 1}, hostid.ID{Domain: 1, Node: 2}
	polled := &epoch.Epoch{Domain: 1, Number: 8, Members: []*epoch.Member{{ID: member, State: epoch.Fenced}}}
	for _, gaps := range [][]epoch.Gap{nil, {{Epoch: 3}}} {
		next := &epoch.Epoch{Domain: 1, Number: 9, Gaps: gaps}
		for _, owner := range []hostid.ID{member, retiredEarlier, hostid.NewPoolID(1)} {
			register := ring.Register{Author: member, Owner: owner}
			require.Equal(t, gaps == nil || owner == member, next.ShouldTakeOver(register, polled, new(epoch.Closures)), owner)
		}
	}
}
