package cleanup

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/platform/hostport"
	"ringlet/internal/protocol/gate"
)

func TestAuditSparesMappingsOnlyBesideASandboxWithoutAnAllocation(t *testing.T) {
	queue, local := newFlowFixture(t, 10)
	targets := []hostport.PortmapTarget{{Address: netip.MustParseAddr("10.32.0.200")}}
	sandbox := allocator.Namespace{Path: "/run/netns/sandbox", Inode: 7}
	runAuditScan := func() []hostport.PortmapTarget {
		queue.audit.requested = targets
		queue.beginAuditScan(quarantine.Ticket{Commands: []func(){nil}})(gate.Scan{Sandboxes: []allocator.Namespace{sandbox}})
		return queue.audit.unfound
	}
	require.Empty(t, runAuditScan())
	allocation, err := local.Allocate(allocator.Request{ID: "sandbox"})
	require.NoError(t, err)
	local.SetAttributes(allocation, allocator.Attributes{Namespace: sandbox})
	require.Equal(t, targets, runAuditScan())
}
