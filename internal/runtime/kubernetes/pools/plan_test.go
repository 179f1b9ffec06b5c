package pools

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
)

// A reply that is outdated on arrival is equivalent to a pause after the read.
func TestPausedAgentAddsNoWithdrawnPool(t *testing.T) {
	n := startNode(t, objects{declarations: formatDeclaration("withdrawn"), status: api.Status{PlanRevision: new(uint32(7))}})
	// The second read stays unanswered, so that it cannot precede the request to the daemon.
	n.editObjects(func(o *objects) {
		o.afterConfigMapRead = func(o *objects) { o.declarations, o.isHung, o.status.PlanRevision = "[]", true, new(uint32(8)) }
	})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { _ = n.addDeclaredPools(ctx) }) // Only its requests matter.
	require.Eventually(t, func() bool { return len(n.getObjects().additions) > 0 }, waitTimeout, pollInterval)
	require.Equal(t, new(uint32(7)), n.getObjects().additions[0].PlanRevision)
}
