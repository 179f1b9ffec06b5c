package gossip

import "ringlet/internal/protocol/overlay/link"

// This file is what the router needs for the two rules of causal delivery in the comment of package overlay.

// SetRouter sets the functions that receive each held message once it may be handled, and that recognize a routed flood.
func (r *Replicator) SetRouter(routeMessage func(source *link.Link, m *link.Message), isDuplicate func(m *link.Message) bool) {
	r.fetcher.routeMessage = routeMessage
	r.pulls.routeMessage, r.pulls.isDuplicate = routeMessage, isDuplicate
}

// FlushLink ensures that the frames sent on l describe the whole local replica.
func (r *Replicator) FlushLink(l *link.Link) { r.pushes.flushLink(r.links.getPeer(l)) }

// HasPeerSummary reports whether a summary has arrived on l.
func (r *Replicator) HasPeerSummary(l *link.Link) bool { return r.links.getPeer(l).hasPeerSummary }

// HoldForPull queues a causal message if l has an incomplete pull, and reports whether it has.
func (r *Replicator) HoldForPull(l *link.Link, m *link.Message) bool {
	return r.pulls.holdMessage(r.links.getPeer(l), m)
}

// HoldForEpochs queues a message that names an epoch which the replica lacks.
func (r *Replicator) HoldForEpochs(l *link.Link, m *link.Message) {
	r.fetcher.holdMessage(r.links.getPeer(l), m)
}
