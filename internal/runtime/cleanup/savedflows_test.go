package cleanup

import (
	"maps"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

func TestFlowOwnersOutlastACrashUntilTheirRemoval(t *testing.T) {
	const movedOffset, otherPlanOffset block.Offset = 200, 5000
	_, local := newFlowFixture(t, 10)
	directory := t.TempDir()
	crashed, restarted := staleFlows{local: local}, staleFlows{local: local}
	crashed.loadOwners(directory)
	reused, err := local.Allocate(allocator.Request{ID: "new"})
	require.NoError(t, err)
	reloaded, err := local.Allocate(allocator.Request{ID: "reloaded"})
	require.NoError(t, err)
	for offset, id := range map[block.Offset]string{reused.Offset: "old", reloaded.Offset: "reloaded", movedOffset: "moved", otherPlanOffset: ""} {
		crashed.addOwner(offset, id)
	}

	restarted.loadOwners(directory)
	due := restarted.selectDueOwners(local)
	require.Contains(t, due, reused.Offset)
	require.Contains(t, due, movedOffset)
	require.NotContains(t, due, reloaded.Offset)
	require.Len(t, listAddresses(maps.Keys(due), local.Plan()), 2)

	for offset, owner := range due {
		restarted.removeOwner(offset, owner)
	}
	files, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, files)
}
