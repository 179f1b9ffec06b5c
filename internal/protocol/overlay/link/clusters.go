package link

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"ringlet/internal/advice"
)

// ClusterGuard keeps a block from getting a second cluster, and reports one that exists.
type ClusterGuard struct {
	*Host

	foreignMessage   string
	foreignContactAt time.Duration
	// foundingRefusal describes the last sign that a cluster exists, which appeared at foundingRefusedAt.
	foundingRefusal   error
	foundingRefusedAt time.Duration
}

// CheckFounding returns the reason why this host must not take part in founding a cluster, or nil.
func (g *ClusterGuard) CheckFounding() error {
	switch {
	case g.ExpectedCluster != 0:
		return fmt.Errorf("host %q has --cluster-id %s, so it joins that cluster and never founds one; check that a member can reach it, or add one to --join",
			g.Self.Name, g.ExpectedCluster)
	case g.Environment.Now()-g.foundingRefusedAt < ProblemLifetime:
		return g.foundingRefusal
	}
	return nil
}

// recordExistingCluster runs for every hello, also one that is refused.
func (g *ClusterGuard) recordExistingCluster(remote *Hello, incompatibility error) {
	switch {
	case remote.Cluster == 0, incompatibility != nil && g.isDisjoint(remote.CoveringPrefix):
	case incompatibility == nil:
		g.refuseFounding(fmt.Errorf("cluster %s exists on this block: its member at %s has contacted host %q, which joins as soon as it can connect back",
			remote.Cluster, remote.Peer.Endpoint, g.Self.Name))
	default:
		g.refuseFounding(fmt.Errorf("cluster %s exists: its member at %s has been in contact with host %q within the last minute, but %w",
			remote.Cluster, remote.Peer.Endpoint, g.Self.Name, incompatibility))
	}
}

// computeCoveringPrefix returns the longest prefix that contains every IPv4 block. It is zero without a cluster.
func (h *Host) computeCoveringPrefix() netip.Prefix {
	if h.GetCluster() == 0 {
		return netip.Prefix{}
	}
	covering := h.State.Block().Prefix
	for _, entry := range h.State.Plan().Entries {
		for covering.Bits() > 0 && !covering.Contains(entry.Block.Prefix.Addr()) {
			covering = netip.PrefixFrom(covering.Addr(), covering.Bits()-1).Masked()
		}
	}
	return covering
}

// isDisjoint reports whether a cluster with that covering prefix is known not to use this host's block.
func (g *ClusterGuard) isDisjoint(covering netip.Prefix) bool {
	return covering.IsValid() && !covering.Overlaps(g.State.Block().Prefix)
}

// FormatDialerLabel returns what a peer learns from a dial of this host even if their keys differ.
// It is empty without a cluster.
func (g *ClusterGuard) FormatDialerLabel() string {
	if covering := g.computeCoveringPrefix(); covering.IsValid() {
		return strings.Replace(covering.String(), "/", "-", 1)
	}
	return ""
}

// RecordUnknownKey runs when a dialer has failed to authenticate. Only a member's label is a prefix.
func (g *ClusterGuard) RecordUnknownKey(address, dialerLabel string) {
	if !parseDialerLabel(dialerLabel).Overlaps(g.State.Block().Prefix) {
		return
	}
	g.refuseFounding(fmt.Errorf("a cluster may exist on this block: a host at %s has contacted host %q with a different cluster key; "+
		"copy that cluster's key file to join it, or choose another --cidr; the refusal ends a minute after the last such contact", address, g.Self.Name))
}

// HasDisjointBlocks reports whether dialerLabel is that of a cluster that lacks this one's first block.
func (g *ClusterGuard) HasDisjointBlocks(dialerLabel string) bool {
	return g.isDisjoint(parseDialerLabel(dialerLabel))
}

// parseDialerLabel returns the zero prefix for a waiting host, and for a TLS client that is no daemon.
func parseDialerLabel(dialerLabel string) netip.Prefix {
	covering, _ := netip.ParsePrefix(strings.Replace(dialerLabel, "-", "/", 1))
	return covering
}

func (g *ClusterGuard) refuseFounding(reason error) {
	g.foundingRefusal, g.foundingRefusedAt = reason, g.Environment.Now()
}

// ExplainForeignCluster describes another cluster with an overlapping block, or a conflicting
// address plan, that the host has met within ProblemLifetime. It is empty if there is none.
func (g *ClusterGuard) ExplainForeignCluster() string {
	if g.Environment.Now()-g.foreignContactAt >= ProblemLifetime {
		return ""
	}
	return g.foreignMessage
}

// recordForeignCluster runs for every hello, also one that is refused.
func (g *ClusterGuard) recordForeignCluster(remote *Hello) {
	cluster := g.GetCluster()
	if cluster != 0 && remote.Cluster != 0 && remote.Cluster != cluster && slices.ContainsFunc(g.State.Plan().ListPrefixes(), remote.Block.Prefix.Overlaps) {
		g.CountEvent("overlay.foreign_cluster_met")
		g.foreignContactAt = g.Environment.Now()
		g.foreignMessage = advice.CauseOverlappingCluster.Explainf("host %q at %s belongs to cluster %s, which allocates from %s like this cluster, %s",
			remote.Peer.Name, remote.Peer.Endpoint, remote.Cluster, remote.Block.Prefix, cluster)
	}
}

// RecordPlanConflict raises the alarm of a foreign cluster, because the two hosts cannot merge their rings.
func (g *ClusterGuard) RecordPlanConflict(l *Link, cause error) {
	g.CountEvent("overlay.plan_conflicts")
	g.foreignContactAt = g.Environment.Now()
	g.foreignMessage = fmt.Sprintf("this host and host %q at %s may both use an address, because a closed domain has kept running (%v); "+
		"on the closed domain's hosts, stop the containers in the blocks that only they have", l.Peer.Name, l.Peer.Endpoint, cause)
}
