package request_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/request"
)

// Both requests wait for the same scan, so neither finds the other's namespace in the allocation.
func TestOtherNamespaceIsRefusedWhileARequestOfTheIDRuns(t *testing.T) {
	f := newFixture(t)
	newRequest := func(inode uint64) request.Allocation {
		return request.Allocation{ID: "existing", Attributes: allocator.Attributes{Namespace: allocator.Namespace{Inode: inode}}}
	}
	first, repeated, other := f.startAllocation(newRequest(7)), f.startAllocation(newRequest(7)), f.startAllocation(newRequest(8))
	f.cluster.RunFor(request.Timeout)
	f.endAllSyncs()
	require.True(t, first.IsDone && repeated.IsDone)
	require.NoError(t, first.Err)
	require.NoError(t, repeated.Err)
	require.ErrorIs(t, other.Err, allocator.ErrNotReady)
}

func TestReleaseLetsTheIDMoveWhileItsEarlierRequestRuns(t *testing.T) {
	f := newFixture(t)
	newRequest := func(inode uint64) request.Allocation {
		return request.Allocation{ID: "web", Attributes: allocator.Attributes{Namespace: allocator.Namespace{Inode: inode}}}
	}
	f.startPut("web")
	f.endAllSyncs()
	killed := f.startAllocation(newRequest(7))
	f.startRelease("web", nil)
	moved := f.startAllocation(newRequest(8))
	f.endAllSyncs()
	require.Equal(t, newSuccess("web"), moved)
	f.cluster.RunFor(request.Timeout)
	f.endAllSyncs()
	require.Error(t, killed.Err)
	allocation, _ := f.node.Allocator.LookupID("web")
	require.EqualValues(t, 8, allocation.Namespace.Inode)
}
