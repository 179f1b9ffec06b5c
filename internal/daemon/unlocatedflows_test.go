package daemon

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
	flows, local := newFlowFixture(t, 10)
	local.EnableGate(func(bool) {})
	local.FinishScan(local.BeginScan(), block.NewSet(block.NewSpan(offset, offset+1)), true)
	released := listUnlocatedAddresses(local.BeginScan(), local)

	flows.recordScan(released, gate.Scan{IsSearchPending: true}, local)
	require.Contains(t, flows.byOffset, offset)
	flows.recordScan(released, gate.Scan{Configured: map[block.Offset][]allocator.Namespace{offset: {{Inode: 7}}}}, local)
	require.NotContains(t, flows.byOffset, offset)
}
