package cleanup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/gate"
)

// A snapshot restores a recently released address as a gated one without an ID, like one that a scan has found.
func TestFlowsOfAnUnknownHolderAreStaleOnlyWhileNoInterfaceHasTheAddress(t *testing.T) {
	const offset block.Offset = 3
	queue, local := newFlowFixture(t, 10)
	local.Quarantine.EnableGate(func(bool) {})
	local.Quarantine.FinishScan(local.Quarantine.BeginScan(), block.NewSet(block.NewSpan(offset, offset+1)), true)
	ticket, flows := local.Quarantine.BeginScan(), &queue.flows

	queue.queueFlows(ticket, gate.Scan{IsSearchPending: true})
	require.Contains(t, flows.byOffset, offset)
	queue.queueFlows(ticket, gate.Scan{Configured: map[block.Offset][]allocator.Namespace{offset: {{Inode: 7}}}})
	require.NotContains(t, flows.byOffset, offset)
}
