package epoch_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

func TestOwnerWhoseAdmissionIsLostGetsARowBeforeItWouldBeRetired(t *testing.T) {
	for owner, expected := range map[hostid.ID]bool{
		{Domain: ownDomain, Epoch: 1, Node: 9}: false, {Domain: ownDomain, Epoch: 2, Node: 9}: true,
		{Domain: ownDomain, Epoch: 3, Node: 9}: false, {Domain: otherDomain, Epoch: 2, Node: 9}: false,
	} {
		h := newHistory(t, 3)
		h.runRound()
		h.runRound()
		h.ring.Merge(createRecord(0, 10, laterVersion, createID(1), owner))
		h.runRound()
		require.Equal(t, expected, h.HasState(owner, epoch.Suspended), owner)
	}
}
