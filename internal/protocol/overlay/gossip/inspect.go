package gossip

import (
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// This file serves the tests that run whole overlays.

// GetParent returns the link to the host's parent in the tree, or nil at a root.
func (r *Replicator) GetParent() *link.Link {
	if r.tree.parent == nil {
		return nil
	}
	return r.tree.parent.Link
}

// GetDepth returns the number of links inside the site on the path from the root.
func (r *Replicator) GetDepth() uint8 { return r.tree.position.Depth }

// IsLazyLink reports whether l carries only summaries.
func (r *Replicator) IsLazyLink(l *link.Link) bool { return r.links.getPeer(l).isLazy }

// GetHeadID returns the wave that the host's children are to include.
func (r *Replicator) GetHeadID() replica.WaveID { return r.waves.head }

// CountWaitingPulls returns the number of links on which a pull has yet to start.
func (r *Replicator) CountWaitingPulls() int { return len(r.pulls.waiting) }

// PostponeWaves makes a root start its next wave after delay.
func (r *Replicator) PostponeWaves(delay time.Duration) {
	r.waves.pacer.nextAt = r.Environment.Now() + delay
	r.waves.task.Reschedule(delay)
}

// GetRoot returns the root that the host advertises.
func (r *Replicator) GetRoot() hostid.Node { return r.tree.position.Root }
