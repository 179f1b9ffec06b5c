package overlay

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

var _ messaging.Network = (*Overlay)(nil)

// Send implements messaging.Network.
func (o *Overlay) Send(to hostid.Node, kind messaging.Kind, body any) {
	o.router.SendUnicast(to, kind, body)
}

// SendThroughRelay implements messaging.Network.
func (o *Overlay) SendThroughRelay(relay, to hostid.Node, kind messaging.Kind, body any) {
	o.router.SendThroughRelay(relay, to, kind, body)
}

// SendUnsynced implements messaging.Network.
func (o *Overlay) SendUnsynced(to hostid.Node, kind messaging.Kind, body any) {
	o.router.SendUnsynced(to, kind, body)
}

// Multicast implements messaging.Network.
func (o *Overlay) Multicast(scope messaging.Scope, to []hostid.Node, kind messaging.Kind, body any) {
	if len(to) > 0 {
		o.router.OriginateMessage(&link.Message{Kind: kind, Scope: scope, Targets: to}, body)
	}
}

// Broadcast implements messaging.Network.
func (o *Overlay) Broadcast(scope messaging.Scope, kind messaging.Kind, body any) {
	o.router.OriginateMessage(&link.Message{Kind: kind, Scope: scope}, body)
}

// DrawFloodDelay implements messaging.Network.
func (o *Overlay) DrawFloodDelay() time.Duration { return o.router.DrawFloodDelay() }

// CanFloodClaim implements messaging.Network.
func (o *Overlay) CanFloodClaim() bool { return o.router.CanFloodClaim() }

// SetHandler implements messaging.Network.
func (o *Overlay) SetHandler(kind messaging.Kind, handler messaging.Handler) {
	o.router.SetHandler(kind, handler)
}

// Subscribe implements messaging.Network.
func (o *Overlay) Subscribe(observer messaging.Observer) {
	o.observers.AddObserver(observer)
}

// Neighbors implements messaging.Network.
func (o *Overlay) Neighbors() []messaging.Peer { return o.links.Neighbors }

// KeepLinks implements messaging.Network.
func (o *Overlay) KeepLinks(nodes []hostid.Node) { o.router.KeepLinks(nodes) }

// FindLinkedPeer implements messaging.Network.
func (o *Overlay) FindLinkedPeer(node hostid.Node) (messaging.Peer, bool) {
	if l := o.links.FindLastingLink(node); l != nil {
		return l.Peer, true
	}
	return messaging.Peer{}, false
}

// IsUnreachable implements messaging.Network.
func (o *Overlay) IsUnreachable(node hostid.Node) bool { return o.observers.IsUnreachable(node) }

// ListUnreachable implements messaging.Network.
func (o *Overlay) ListUnreachable() []hostid.Node { return o.observers.ListUnreachable() }

// ProbeSeeds implements messaging.Network.
func (o *Overlay) ProbeSeeds(done func([]messaging.SeedResult)) { o.topology.ProbeSeeds(done) }

// CountLinks returns the numbers of gossip links and of other links.
func (o *Overlay) CountLinks() (gossipCount, directCount int) {
	return len(o.links.Gossip), len(o.links.Direct) + len(o.links.Standing)
}

// LinkSite returns the site of a link's peer, or "" before the handshake.
func (o *Overlay) LinkSite(id env.LinkID) string {
	if l := o.links.ByID[id]; l != nil {
		return l.Peer.Site
	}
	return ""
}

// ListProblems returns the recent refusals and unreachable seeds.
func (o *Overlay) ListProblems() []link.Problem { return o.links.Problems.ListProblems() }

// ExplainProblems describes the first few of ListProblems in one line.
func (o *Overlay) ExplainProblems() string { return o.links.Problems.ExplainProblems() }

// ExpectCluster makes the host join only cluster, unless that is 0. It must precede Start.
func (o *Overlay) ExpectCluster(cluster replica.ClusterID) { o.ExpectedCluster = cluster }

// CheckFounding returns the reason why this host must not take part in founding a cluster, or nil.
func (o *Overlay) CheckFounding() error { return o.handshakes.Clusters.CheckFounding() }

// FormatDialerLabel returns the label for this host's dials.
func (o *Overlay) FormatDialerLabel() string { return o.handshakes.Clusters.FormatDialerLabel() }

// RecordUnknownKey reports that a dialer at address has another key.
func (o *Overlay) RecordUnknownKey(address, dialerLabel string) {
	o.handshakes.Clusters.RecordUnknownKey(address, dialerLabel)
}

// IsUnrelatedDialer reports whether dialerLabel is that of a cluster that lacks this one's first block.
func (o *Overlay) IsUnrelatedDialer(dialerLabel string) bool {
	return o.handshakes.Clusters.HasDisjointBlocks(dialerLabel)
}

// ExplainForeignCluster describes a recently met cluster with an overlapping block, if any.
func (o *Overlay) ExplainForeignCluster() string {
	return o.handshakes.Clusters.ExplainForeignCluster()
}

// SetBoot sets the host's precedence over other processes with its Node.
func (o *Overlay) SetBoot(boot messaging.Boot) {
	wasConfirmed := o.Boot.IsConfirmed()
	if o.Boot = boot; boot.IsConfirmed() && !wasConfirmed {
		o.gossip.AnnounceConfirmation()
	}
	o.topology.ScheduleMaintenance()
}

// IsNeighborConfirmed reports, on a host that is not confirmed, whether node was confirmed when its link opened.
func (o *Overlay) IsNeighborConfirmed(node hostid.Node) bool { return !o.UnconfirmedPeers[node] }

// OnSuperseded sets the function to call when another process has precedence. It must precede Start.
func (o *Overlay) OnSuperseded(handle func(by messaging.Peer)) {
	o.handshakes.Incarnations.HandleSuperseded = handle
}

// ProbeClone looks for another process with the host's Node at endpoint.
func (o *Overlay) ProbeClone(endpoint string, done func(isUndecided bool)) {
	o.handshakes.Incarnations.ProbeClone(endpoint, done)
}

// ExpireRoute implements messaging.Network.
func (o *Overlay) ExpireRoute(node hostid.Node) { o.router.ExpireRoute(node) }

// ListAdjacentNodes returns the active members that follow and precede this host on each cycle of its site.
func (o *Overlay) ListAdjacentNodes() (successors, predecessors []hostid.Node) {
	return o.topology.ListAdjacentNodes()
}

// ListKeepers returns the neighbors that this host dials first after a reboot.
func (o *Overlay) ListKeepers() []hostid.Node { return o.topology.ListKeepers() }

// HasUnlistedSeed reports whether an entry of --join is not known to lead to a member.
func (o *Overlay) HasUnlistedSeed() bool { return o.topology.HasUnlistedSeed() }

// ListLivePeers returns, on a host that is not confirmed, the peers that have proved to run.
func (o *Overlay) ListLivePeers() []messaging.LivePeer { return o.links.ListLivePeers() }

// GetLongestRoundTrip returns the longest time that a peer's machine has taken to accept a dial.
func (o *Overlay) GetLongestRoundTrip() time.Duration { return o.links.GetLongestRoundTrip() }
