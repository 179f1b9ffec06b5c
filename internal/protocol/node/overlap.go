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
		if n.Replica.IsImporting() {
			tolerated = overlap.InterfaceNetwork
		}
		addition, network := overlap.ComputeAddition(nil, n.Replica.Plan()), n.ReadNetwork(nil)
		n.joinCheck.refusal = append(addition.FindOverlaps(network), addition.FindAttachedNetworks(network, n.mayHaveMember)...).CheckTolerated(n.config.Name, tolerated)
		n.joinCheck.expiry.Reschedule(joinCheckInterval)
	}
	return n.joinCheck.refusal == nil
}

// mayHaveMember reports whether a member may be on network, whose route an operator has then accepted with --allow-routed.
func (n *Node) mayHaveMember(network netip.Prefix) bool {
	hasOnlyNames := true
	for _, newest := range n.Replica.Epochs() {
		for _, member := range newest.Members {
			if endpoint, err := netip.ParseAddrPort(member.Endpoint); err == nil {
				if hasOnlyNames = false; network.Contains(endpoint.Addr()) {
					return true
				}
			}
		}
	}
	return hasOnlyNames && n.Replica.CountMembers() > 0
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
