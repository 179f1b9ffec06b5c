package reclaim

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

func TestRefusalOfANameSaysWhenItsMemberLastAnswered(t *testing.T) {
	id := hostid.ID{Domain: 2, Node: 4}
	buildEpoch := func(number uint32, state epoch.State) *epoch.Epoch {
		return &epoch.Epoch{Domain: 2, Number: number, Members: []*epoch.Member{{ID: id, Name: "Web-1", State: state}}}
	}
	r := newTestReclaimer(t, buildEpoch(1, epoch.Suspended))
	require.ErrorContains(t, r.CheckIdentities([]string{"WEB-1"}), "before this daemon started")
	for _, step := range []struct {
		state    epoch.State
		expected string
	}{
		{epoch.Suspended, "before this daemon started"},
		{epoch.Active, "in the latest poll"},
		{epoch.Suspended, "about 0s ago"},
	} {
		previous := r.replica.Epoch(2)
		next := buildEpoch(previous.Number+1, step.state)
		require.NoError(t, r.replica.StoreEpoch(next, 1))
		r.recordInactive(replica.Change{Previous: previous, Epoch: next, Delta: previous.ComputeDelta(next)})
		require.ErrorContains(t, r.CheckIdentities([]string{id.String(), "WEB-1"}), step.expected)
	}
	require.NoError(t, r.CheckIdentities([]string{id.String()}))
	err := r.CheckIdentities(slices.Repeat([]string{"web-2"}, maxListedCount+1))
	require.Equal(t, maxListedCount, strings.Count(err.Error(), "no member has that name"))
}
