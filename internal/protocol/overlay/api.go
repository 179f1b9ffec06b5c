package overlay

import (
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

var _ messaging.Network = (*Overlay)(nil)

// Send implements messaging.Network.
func (o *Overlay) Send(to hostid.Node, kind messaging.Kind, body any) {
	o.router.sendUnicast(to, kind, body)
}

// SendThroughRelay implements messaging.Network.
func (o *Overlay) SendThroughRelay(relay, to hostid.Node, kind messaging.Kind, body any) {
	o.router.sendThroughRelay(relay, to, kind, body)
}

// SendUnsynced implements messaging.Network.
func (o *Overlay) SendUnsynced(to hostid.Node, kind messaging.Kind, body any) {
	o.router.sendUnsynced(to, kind, body)
}

// Multicast implements messaging.Network.
func (o *Overlay) Multicast(scope messaging.Scope, to []hostid.Node, kind messaging.Kind, body any) {
	if len(to) > 0 {
		o.router.originateMessage(&message{Kind: kind, Scope: scope, Targets: to}, body)
	}
}

// Broadcast implements messaging.Network.
func (o *Overlay) Broadcast(scope messaging.Scope, kind messaging.Kind, body any) {
	o.router.originateMessage(&message{Kind: kind, Scope: scope}, body)
}

// DrawFloodDelay implements messaging.Network.
func (o *Overlay) DrawFloodDelay() time.Duration { return o.floodBudget.drawDelay() }

// CanFloodClaim implements messaging.Network.
func (o *Overlay) CanFloodClaim() bool { return o.floodBudget.canFloodClaim() }

// SetHandler implements messaging.Network.
func (o *Overlay) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	o.router.handlers[kind] = handler
}

// Subscribe implements messaging.Network.
func (o *Overlay) Subscribe(observer messaging.Observer) {
	o.observers.all = append(o.observers.all, observer)
}

// Neighbors implements messaging.Network.
func (o *Overlay) Neighbors() []messaging.Peer { return o.links.neighbors }

// KeepLinks implements messaging.Network.
func (o *Overlay) KeepLinks(nodes []hostid.Node) { o.standing.setTargets(nodes) }

// FindLinkedPeer implements messaging.Network.
func (o *Overlay) FindLinkedPeer(node hostid.Node) (messaging.Peer, bool) {
	if l := o.links.findLastingLink(node); l != nil {
		return l.peer, true
	}
	return messaging.Peer{}, false
}

// IsUnreachable implements messaging.Network.
func (o *Overlay) IsUnreachable(node hostid.Node) bool { return o.observers.isUnreachable(node) }

// ListUnreachable implements messaging.Network.
func (o *Overlay) ListUnreachable() []hostid.Node {
	return slices.Compact(slices.Sorted(slices.Values(o.observers.unreachable.listKeys())))
}

// ProbeSeeds implements messaging.Network.
func (o *Overlay) ProbeSeeds(done func([]messaging.SeedResult)) { o.seeds.ProbeSeeds(done) }

// CountLinks returns the numbers of gossip links and of other links.
func (o *Overlay) CountLinks() (gossipCount, directCount int) {
	return len(o.links.gossip), len(o.links.direct) + len(o.links.standing)
}

// LinkSite returns the site of a link's peer, or "" before the handshake.
func (o *Overlay) LinkSite(id env.LinkID) string {
	if l := o.links.byID[id]; l != nil {
		return l.peer.Site
	}
	return ""
}

// ListProblems returns the recent refusals and unreachable seeds.
func (o *Overlay) ListProblems() []Problem { return o.problems.ListProblems() }

// ExplainProblems describes the first few of ListProblems in one line.
func (o *Overlay) ExplainProblems() string { return o.problems.ExplainProblems() }

// ExpectCluster makes the host join only cluster, unless that is 0. It must precede Start.
func (o *Overlay) ExpectCluster(cluster replica.ClusterID) { o.expectedCluster = cluster }

// CheckFounding returns the reason why this host must not take part in founding a cluster, or nil.
func (o *Overlay) CheckFounding() error { return o.clusters.CheckFounding() }

// FormatDialerLabel returns the label for this host's dials.
func (o *Overlay) FormatDialerLabel() string { return o.clusters.FormatDialerLabel() }

// RecordUnknownKey reports that a dialer at address has another key.
func (o *Overlay) RecordUnknownKey(address, dialerLabel string) {
	o.clusters.RecordUnknownKey(address, dialerLabel)
}

// IsUnrelatedDialer reports whether dialerLabel is that of a cluster that lacks this one's first block.
func (o *Overlay) IsUnrelatedDialer(dialerLabel string) bool {
	return o.clusters.hasDisjointBlocks(dialerLabel)
}

// ExplainForeignCluster describes a recently met cluster with an overlapping block, if any.
func (o *Overlay) ExplainForeignCluster() string { return o.clusters.ExplainForeignCluster() }

// SetBoot sets the host's precedence over other processes with its Node.
func (o *Overlay) SetBoot(boot messaging.Boot) {
	o.boot = boot
	o.maintenance.scheduleRun()
}

// IsNeighborConfirmed reports, on a host that is not confirmed, whether node was confirmed when its link opened.
func (o *Overlay) IsNeighborConfirmed(node hostid.Node) bool { return !o.unconfirmedPeers[node] }

// OnSuperseded sets the function to call when another process has precedence. It must precede Start.
func (o *Overlay) OnSuperseded(handle func(by messaging.Peer)) {
	o.incarnations.handleSuperseded = handle
}

// ProbeClone looks for another process with the host's Node at endpoint.
func (o *Overlay) ProbeClone(endpoint string, done func(isUndecided bool)) {
	o.incarnations.ProbeClone(endpoint, done)
}

// ExpireRoute implements messaging.Network.
func (o *Overlay) ExpireRoute(node hostid.Node) { o.router.expireRoute(node) }
