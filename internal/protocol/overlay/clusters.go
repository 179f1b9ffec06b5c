package overlay

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"ringlet/internal/advice"
)

// clusterGuard keeps a block from getting a second cluster, and reports one that exists.
type clusterGuard struct {
	*localHost

	foreignMessage   string
	foreignContactAt time.Duration
	// foundingRefusal describes the last sign that a cluster exists, which appeared at foundingRefusedAt.
	foundingRefusal   error
	foundingRefusedAt time.Duration
}

// CheckFounding returns the reason why this host must not take part in founding a cluster, or nil.
func (g *clusterGuard) CheckFounding() error {
	switch {
	case g.expectedCluster != 0:
		return fmt.Errorf("host %q has --cluster-id %s, so it joins that cluster and never founds one; check that a member can reach it, or add one to --join",
			g.self.Name, g.expectedCluster)
	case g.environment.Now()-g.foundingRefusedAt < problemLifetime:
		return g.foundingRefusal
	}
	return nil
}

// recordExistingCluster runs for every hello, also one that is refused.
func (g *clusterGuard) recordExistingCluster(remote *hello, incompatibility error) {
	switch {
	case remote.Cluster == 0, incompatibility != nil && g.isDisjoint(remote.CoveringPrefix):
	case incompatibility == nil:
		g.refuseFounding(fmt.Errorf("cluster %s exists on this block: its member at %s has contacted host %q, which joins as soon as it can connect back",
			remote.Cluster, remote.Peer.Endpoint, g.self.Name))
	default:
		g.refuseFounding(fmt.Errorf("cluster %s exists: its member at %s has been in contact with host %q within the last minute, but %w",
			remote.Cluster, remote.Peer.Endpoint, g.self.Name, incompatibility))
	}
}

// computeCoveringPrefix returns the longest prefix that contains every IPv4 block. It is zero without a cluster.
func (h *localHost) computeCoveringPrefix() netip.Prefix {
	if h.getCluster() == 0 {
		return netip.Prefix{}
	}
	covering := h.state.Block().Prefix
	for _, entry := range h.state.Plan().Entries {
		for covering.Bits() > 0 && !covering.Contains(entry.Block.Prefix.Addr()) {
			covering = netip.PrefixFrom(covering.Addr(), covering.Bits()-1).Masked()
		}
	}
	return covering
}

// isDisjoint reports whether a cluster with that covering prefix is known not to use this host's block.
func (g *clusterGuard) isDisjoint(covering netip.Prefix) bool {
	return covering.IsValid() && !covering.Overlaps(g.state.Block().Prefix)
}

// FormatDialerLabel returns what a peer learns from a dial of this host even if their keys differ.
// It is empty without a cluster.
func (g *clusterGuard) FormatDialerLabel() string {
	if covering := g.computeCoveringPrefix(); covering.IsValid() {
		return strings.Replace(covering.String(), "/", "-", 1)
	}
	return ""
}

// RecordUnknownKey runs when a dialer has failed to authenticate. Only a member's label is a prefix.
func (g *clusterGuard) RecordUnknownKey(address, dialerLabel string) {
	if !parseDialerLabel(dialerLabel).Overlaps(g.state.Block().Prefix) {
		return
	}
	g.refuseFounding(fmt.Errorf("a cluster may exist on this block: a host at %s has contacted host %q with a different cluster key; "+
		"copy that cluster's key file to join it, or choose another --cidr; the refusal ends a minute after the last such contact", address, g.self.Name))
}

func (g *clusterGuard) hasDisjointBlocks(dialerLabel string) bool {
	return g.isDisjoint(parseDialerLabel(dialerLabel))
}

// parseDialerLabel returns the zero prefix for a waiting host, and for a TLS client that is no daemon.
func parseDialerLabel(dialerLabel string) netip.Prefix {
	covering, _ := netip.ParsePrefix(strings.Replace(dialerLabel, "-", "/", 1))
	return covering
}

func (g *clusterGuard) refuseFounding(reason error) {
	g.foundingRefusal, g.foundingRefusedAt = reason, g.environment.Now()
}

// ExplainForeignCluster describes another cluster with an overlapping block, or a conflicting
// address plan, that the host has met within problemLifetime. It is empty if there is none.
func (g *clusterGuard) ExplainForeignCluster() string {
	if g.environment.Now()-g.foreignContactAt >= problemLifetime {
		return ""
	}
	return g.foreignMessage
}

// recordForeignCluster runs for every hello, also one that is refused.
func (g *clusterGuard) recordForeignCluster(remote *hello) {
	cluster := g.getCluster()
	if cluster != 0 && remote.Cluster != 0 && remote.Cluster != cluster && slices.ContainsFunc(g.state.Plan().ListPrefixes(), remote.Block.Prefix.Overlaps) {
		g.countEvent("overlay.foreign_cluster_met")
		g.foreignContactAt = g.environment.Now()
		g.foreignMessage = advice.CauseOverlappingCluster.Explainf("host %q at %s belongs to cluster %s, which allocates from %s like this cluster, %s",
			remote.Peer.Name, remote.Peer.Endpoint, remote.Cluster, remote.Block.Prefix, cluster)
	}
}

// recordPlanConflict raises the alarm of a foreign cluster, because the two hosts cannot merge their rings.
func (g *clusterGuard) recordPlanConflict(l *link, cause error) {
	g.countEvent("overlay.plan_conflicts")
	g.foreignContactAt = g.environment.Now()
	g.foreignMessage = fmt.Sprintf("this host and host %q at %s may both use an address, because a closed domain has kept running (%v); "+
		"on the closed domain's hosts, stop the containers in the blocks that only they have", l.peer.Name, l.peer.Endpoint, cause)
}
