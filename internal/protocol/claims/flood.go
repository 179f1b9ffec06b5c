package claims

import (
	"maps"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/refill"
)

// floodRepeatedClaims reaches the owners to which only other hosts have a link. It floods each repeated
// claim once, as soon as the budget allows. One message serves all owners: each grants only its own addresses.
func (c *Claims) floodRepeatedClaims() {
	if !c.host.Owner.CanReceive() {
		return
	}
	if !c.host.Network.CanFloodClaim() {
		c.relayRepeatedClaims()
		return
	}
	self, _ := c.host.Owner.DescribeSelf()
	var addresses []claimedAddress
	owners := map[hostid.Node]bool{}
	for _, pending := range c.queue {
		if !pending.awaitsFlood(self.ID.Node) || len(addresses) == maxBatchSize {
			continue
		}
		pending.needsFlood, pending.floodedNode, owners[pending.askedNode] = false, pending.askedNode, true
		addresses = append(addresses, pending.describeAddress())
	}
	if len(owners) > 0 {
		c.host.Counters.Increment("claims.floods_sent")
		c.host.Network.Multicast(messaging.Fleet, slices.Sorted(maps.Keys(owners)), messaging.KindClaimRequest, newClaimRequest(self, c.host.Now(), addresses))
	}
}

// relayRepeatedClaims sends each claim that waits for the flood budget once through a matchmaker of its owner,
// and once through a third site.
func (c *Claims) relayRepeatedClaims() {
	self, _ := c.host.Owner.DescribeSelf()
	batches := claimBatches{}
	for _, pending := range c.queue {
		if node := pending.askedNode; pending.awaitsFlood(self.ID.Node) && node != pending.relayedNode && len(batches[node]) < maxBatchSize {
			pending.relayedNode, batches[node] = node, append(batches[node], pending.describeAddress())
		}
	}
	for _, node := range slices.Sorted(maps.Keys(batches)) {
		for _, relay := range []hostid.Node{refill.SelectRelay(c.host, node), c.selectThirdSiteRelay(node)} {
			if relay != 0 {
				c.host.Network.SendThroughRelay(relay, node, messaging.KindClaimRequest, newClaimRequest(self, c.host.Now(), batches[node]))
			}
		}
	}
}

// selectThirdSiteRelay returns 0 unless owner is in another site. It then returns a host that no cut between the two sites
// affects, if any: a neighbor in the largest other site, which is a hub if any site is, or else another host of that site.
func (c *Claims) selectThirdSiteRelay(owner hostid.Node) hostid.Node {
	epochs, self := c.host.State.Epochs(), c.host.Member.Self()
	own := c.host.State.Epoch(self.Domain)
	index := slices.IndexFunc(epochs, func(newest *epoch.Epoch) bool { return len(newest.ListNodeMembers(owner)) > 0 })
	if own == nil || index < 0 || epochs[index].Site == own.Site {
		return 0
	}
	var site string
	var nodes []hostid.Node
	for _, newest := range epochs {
		if newest.Site == own.Site || newest.Site == epochs[index].Site {
			continue
		}
		if reachable := slices.DeleteFunc(c.host.ListActiveNodes(newest.Domain), c.host.Network.IsUnreachable); len(reachable) > len(nodes) {
			site, nodes = newest.Site, reachable
		}
	}
	if len(nodes) == 0 {
		return 0
	}
	for _, peer := range c.host.Network.Neighbors() {
		if peer.Site == site {
			return peer.Node
		}
	}
	return nodes[epoch.SelectRelayIndex(self.Node, len(nodes))]
}

func (c *claim) awaitsFlood(self hostid.Node) bool {
	return c.needsFlood && c.failure == nil && c.askedNode != 0 && c.askedNode != self
}
