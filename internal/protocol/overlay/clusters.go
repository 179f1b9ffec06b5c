package overlay

import (
	"fmt"
	"net/netip"
	"time"

	"ringlet/internal/core/replica"
)

// clusterGuard keeps a block from getting a second cluster, and reports one that exists.
type clusterGuard struct {
	// expected is the only cluster that the host may join, or 0.
	expected replica.ClusterID
	// contact is the path to the last member that dialed this host before it had a cluster.
	contact          seed
	contactCluster   replica.ClusterID
	contactedAt      time.Duration
	foreignMessage   string
	foreignContactAt time.Duration
}

// ExpectCluster makes the host join only cluster, unless that is 0. It must precede Start.
func (o *Overlay) ExpectCluster(cluster replica.ClusterID) { o.clusters.expected = cluster }

// CheckFounding returns the reason why this host must not take part in founding a cluster, or nil.
func (o *Overlay) CheckFounding() error {
	switch guard := &o.clusters; {
	case guard.expected != 0:
		return fmt.Errorf("host %q has --cluster-id %s, so it joins that cluster and never founds one; check that a member can reach it, or add one to --join",
			o.self.Name, guard.expected)
	case guard.contactCluster != 0 && o.environment.Now()-guard.contactedAt < problemLifetime:
		return fmt.Errorf("cluster %s exists on this block: its member at %s has contacted host %q, which joins as soon as it can connect back",
			guard.contactCluster, guard.contact.endpoint, o.self.Name)
	}
	return o.checkJoinerAddress(o.self.Name, o.self.Endpoint)
}

// ExplainForeignCluster describes another cluster with an overlapping block that
// the host has met within problemLifetime. It is empty if there is none.
func (o *Overlay) ExplainForeignCluster() string {
	if o.environment.Now()-o.clusters.foreignContactAt >= problemLifetime {
		return ""
	}
	return o.clusters.foreignMessage
}

// checkJoiners refuses a link on which either host would join with an address that containers can get.
func (o *Overlay) checkJoiners(remote *hello) error {
	if err := o.checkJoinerAddress(o.self.Name, o.self.Endpoint); err != nil && o.getCluster() == 0 {
		return err
	}
	if remote.Cluster == 0 {
		return o.checkJoinerAddress(remote.Peer.Name, remote.Peer.Endpoint)
	}
	return nil
}

func (o *Overlay) checkJoinerAddress(name, endpoint string) error {
	addresses := o.state.Block()
	parsed, err := netip.ParseAddrPort(endpoint)
	if offset, isInside := addresses.ToOffset(parsed.Addr()); err == nil && isInside && !addresses.IsReserved(offset) {
		return fmt.Errorf("the address %s of host %q is inside --cidr %s, so a container could get it; choose another block, or --exclude the hosts' network",
			parsed.Addr(), name, addresses.Prefix)
	}
	return nil
}

// recordForeignCluster runs for every hello, also one that is refused.
func (o *Overlay) recordForeignCluster(remote *hello) {
	cluster := o.getCluster()
	if cluster != 0 && remote.Cluster != 0 && remote.Cluster != cluster && remote.Block.Prefix.Overlaps(o.state.Block().Prefix) {
		o.countEvent("overlay.foreign_cluster_met")
		o.clusters.foreignContactAt = o.environment.Now()
		o.clusters.foreignMessage = fmt.Sprintf("host %q at %s belongs to cluster %s, which allocates from %s like this cluster, %s; "+
			"stop the containers of the newer cluster, and run `ringlet reset` on its hosts", remote.Peer.Name, remote.Peer.Endpoint, remote.Cluster, remote.Block.Prefix, cluster)
	}
}

// joinOnContact dials back a compatible member whose own dial opens no link,
// because it is a probe or expects the previous host of this endpoint.
func (o *Overlay) joinOnContact(request *hello) {
	guard := &o.clusters
	if o.getCluster() != 0 || request.Cluster == 0 {
		return
	}
	guard.contactCluster, guard.contactedAt = request.Cluster, o.environment.Now()
	if !guard.contact.isDialing {
		o.countEvent("overlay.contacts_followed")
		guard.contact = seed{endpoint: request.Peer.Endpoint, isDialing: true}
		o.dialSeed(&guard.contact, guard.contact.endpoint, 0)
	}
}
