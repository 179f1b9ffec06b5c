package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

func TestDomainIsNotObsoleteForAVoterThatHasLeftAndStillRuns(t *testing.T) {
	left, borrowed, retired := hostid.ID{Domain: 1, Node: 1}, hostid.ID{Domain: 2, Node: 2}, hostid.ID{Domain: 1, Node: 3}
	emptied := &epoch.Epoch{
		Domain: 1, Site: "a", Number: 3, Members: []*epoch.Member{{ID: left, State: epoch.Fenced}},
		Voters: epoch.Voters{borrowed}, PreviousVoters: epoch.Voters{left, borrowed, retired},
	}
	epochs := []*epoch.Epoch{emptied, {Domain: 2, Site: "a", Number: 1, Members: []*epoch.Member{{ID: borrowed}}, Voters: epoch.Voters{borrowed}}}
	require.True(t, emptied.IsObsolete(epochs, ring.New(16), borrowed.Node))
	require.False(t, emptied.IsObsolete(epochs, ring.New(16), left.Node))
}
