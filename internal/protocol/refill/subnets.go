package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// subnetBatchSize spares the next requests their round trip, and the routers their routes.
	subnetBatchSize = 16
	// ownerSampleCount is the number of a subnet's addresses whose owners one round probes.
	ownerSampleCount = 4
)

// subnetDemand holds the requests that accept only the addresses of one subnet. The elected matchmakers
// count all addresses together, so it has a matchmaker of its own, which relies on a search alone.
type subnetDemand struct {
	waiters   *waiterQueue
	requester *requester
}

// selectQueue returns the queue for the requests that are limited to allowed, which may be nil.
func (m *market) selectQueue(allowed *block.Set) *waiterQueue {
	if allowed == nil {
		return m.waiters
	}
	for _, subnet := range m.subnets {
		if subnet.waiters.allowed.Equals(&allowed.Bitmap) {
			return subnet.waiters
		}
	}
	local := newMatchmaker(m.topology, m.calls, m.donor, func(inventory) {})
	added := subnetDemand{
		waiters:   newWaiterQueue(m.host, m.timeouts, allowed),
		requester: newRequester(m, local, &retryBudget{}, slices.Collect(allowed.Spans())),
	}
	m.subnets = append(m.subnets, added)
	return added.waiters
}

func (m *market) serveSubnets() {
	for _, subnet := range m.subnets {
		subnet.waiters.serveOldest()
	}
}

// updateSubnets returns the loop time at which it must run again.
func (m *market) updateSubnets(timerDelay time.Duration) time.Duration {
	nextAt := env.DistantFuture
	for _, subnet := range m.subnets {
		nextAt = min(nextAt, subnet.waiters.refuseOverdue(subnet.requester.hasNoSource()))
		if count := subnet.waiters.countWaiters(); count > 0 && m.sender.CanOrder() && !subnet.waiters.allowed.IsEmpty() {
			nextAt = min(nextAt, subnet.requester.requestSpace(shortage{
				waiterCount: count, missingCount: count, urgentCount: count, extraCount: max(0, subnetBatchSize-count),
				longestWait: subnet.waiters.measureLongestWait(),
			}, timerDelay))
		}
	}
	m.subnets = slices.DeleteFunc(m.subnets, func(subnet subnetDemand) bool { return subnet.waiters.countWaiters() == 0 })
	return nextAt
}

// sampleOwners returns the active peers that own random members of offsets.
func sampleOwners(host *transfer.Host, offsets *block.Set) (nodes []hostid.Node) {
	for range ownerSampleCount {
		offset, _ := offsets.Select(host.Random.Uint32N(uint32(offsets.Count())))
		if !host.State.Ring().Span().Contains(offset) {
			continue
		}
		if owner := host.State.Ring().Lookup(offset).Owner; host.IsActivePeer(owner) && !slices.Contains(nodes, owner.Node) {
			nodes = append(nodes, owner.Node)
		}
	}
	return nodes
}
