package membership

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
)

func TestRefusalOfANameSaysWhenItsMemberLastAnswered(t *testing.T) {
	h := newMockHost(t)
	for _, step := range []struct {
		state    epoch.State
		expected string
	}{
		{epoch.Suspended, "before this daemon started"},
		{epoch.Suspended, "before this daemon started"},
		{epoch.Active, "in the latest poll"},
		{epoch.Suspended, "about 0s ago"},
	} {
		h.storeTable(t, 2, "b", &epoch.Member{ID: foreignID, Name: "Web-1", State: step.state})
		require.ErrorContains(t, h.CheckIdentities([]string{peerID.String(), "WEB-1"}), step.expected)
	}
	require.NoError(t, h.CheckIdentities([]string{peerID.String()}))
	err := h.CheckIdentities(slices.Repeat([]string{"web-2"}, maxListedCount+1))
	require.Equal(t, maxListedCount, strings.Count(err.Error(), "no member has that name"))
}
