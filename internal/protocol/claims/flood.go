package claims

import (
	"maps"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// floodRepeatedClaims reaches the owners to which only other hosts have a link. It floods each repeated
// claim once, as soon as the budget allows. One message serves all owners: each grants only its own addresses.
func (c *Claims) floodRepeatedClaims() {
	if !c.host.Owner.CanReceive() || !c.host.Network.CanFloodClaim() {
		return
	}
	self, _ := c.host.Owner.DescribeSelf()
	var addresses []claimedAddress
	owners := map[hostid.Node]bool{}
	for _, pending := range c.queue {
		isOtherHost := pending.askedNode != 0 && pending.askedNode != self.ID.Node
		if !pending.needsFlood || pending.failure != nil || !isOtherHost || len(addresses) == maxBatchSize {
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
