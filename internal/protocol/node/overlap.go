package node

import (
	"net/netip"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/env"
	"ringlet/internal/core/overlap"
)

// joinCheckInterval is how long the result of a joiner's overlap check stays valid.
const joinCheckInterval = 2 * time.Second

// joinCheck keeps a host from joining while it has another use for addresses that containers can get.
type joinCheck struct {
	refusal error
	expiry  *env.Task
}

// ReadNetwork is an overlap.Reader that also sets the endpoint. It is safe for concurrent use.
func (n *Node) ReadNetwork(isRelevant func(netip.Prefix) bool) (network overlap.Network) {
	if n.config.ReadNetwork != nil {
		network = n.config.ReadNetwork(isRelevant)
	}
	network.Endpoint = n.config.Endpoint
	return network
}

// findFoundingOverlaps blocks the event loop, on which a host without a cluster serves no request.
func (n *Node) findFoundingOverlaps() overlap.Findings {
	addition := overlap.ComputeAddition(nil, n.Replica.Plan())
	return addition.FindOverlaps(n.ReadNetwork(addition.OverlapsRoute))
}

// mayJoin tolerates the routes and the addresses that may be the cluster's own.
func (n *Node) mayJoin() bool {
	if !n.joinCheck.expiry.IsScheduled() {
		tolerated := overlap.InterfaceAddress
		// A host that has been a member may still have the old allocator's bridge for its imported containers.
		if n.Replica.IsImporting() || (n.hasImported() && n.hasMemberName()) {
			tolerated = overlap.InterfaceNetwork
		}
		n.joinCheck.refusal = overlap.ComputeAddition(nil, n.Replica.Plan()).FindOverlaps(n.ReadNetwork(nil)).CheckTolerated(n.config.Name, tolerated)
		n.joinCheck.expiry.Reschedule(joinCheckInterval)
	}
	return n.joinCheck.refusal == nil
}

// hasImported reports whether the cluster has finished an import.
func (n *Node) hasImported() bool {
	genesis := n.Replica.Genesis()
	return genesis != nil && genesis.NeedsImport && !n.Replica.IsImporting()
}

// hasMemberName reports whether a member table has an identity with this host's name.
func (n *Node) hasMemberName() bool {
	for _, newest := range n.Replica.Epochs() {
		for _, member := range newest.Members {
			if member.Name == n.config.Name {
				return true
			}
		}
	}
	return false
}

func (n *Node) retryJoin() {
	if n.joinCheck.refusal != nil {
		n.joinCheck.refusal = nil
		n.Membership.RetryAdmission()
	}
}

func (n *Node) explainJoinRefusal() string {
	return advice.CauseJoinOverlap.Explainf("the host does not join, because %v", n.joinCheck.refusal)
}
