package request_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/hold"
	"ringlet/internal/protocol/request"
)

func TestReleaseDirectlyAfterAClaimKeepsThePin(t *testing.T) {
	f := newFixture(t)
	offset := f.hosts[1].Node.Allocator.CopySpace().Ready.Minimum()
	f.lateEnds = new([]func())
	f.hosts[0].RunOnLoop("claim", func() { f.startAllocation(request.Allocation{ID: "web", IsClaim: true, Offset: offset}) })
	require.True(t, f.cluster.RunUntil(request.Timeout, func() bool { return f.isAllocated("web") }))
	f.startRelease("web", nil)
	(*f.lateEnds)[0]()
	f.endAllSyncs()
	require.False(t, f.isAllocated("web"))
	require.True(t, f.node.Allocator.HasHold(hold.Pinned, offset))
}
