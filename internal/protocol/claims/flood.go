package claims

import (
	"maps"
	"slices"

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

// relayRepeatedClaims sends each claim that waits for the flood budget through one other host, once.
func (c *Claims) relayRepeatedClaims() {
	self, _ := c.host.Owner.DescribeSelf()
	batches := claimBatches{}
	for _, pending := range c.queue {
		if node := pending.askedNode; pending.awaitsFlood(self.ID.Node) && node != pending.relayedNode && len(batches[node]) < maxBatchSize {
			pending.relayedNode, batches[node] = node, append(batches[node], pending.describeAddress())
		}
	}
	for _, node := range slices.Sorted(maps.Keys(batches)) {
		if relay := refill.SelectRelay(c.host, node); relay != 0 {
			c.host.Network.SendThroughRelay(relay, node, messaging.KindClaimRequest, newClaimRequest(self, c.host.Now(), batches[node]))
		}
	}
}

func (c *claim) awaitsFlood(self hostid.Node) bool {
	return c.needsFlood && c.failure == nil && c.askedNode != 0 && c.askedNode != self
}
