package node

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/core/overlap"
)

// joinCheckInterval is how long the result of a joiner's overlap check stays valid.
const joinCheckInterval = 2 * time.Second

// joinCheck keeps a host from joining while it has another use for addresses that containers can get.
type joinCheck struct {
	refusal error
	expiry  *env.Task
	// allowsSurrounding is set by AllowSurroundingNetworks.
	allowsSurrounding bool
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
		if n.Replica.IsImporting() || (n.Replica.HasImported() && n.hasMemberName()) {
			tolerated = overlap.InterfaceNetwork
		}
		addition, network := overlap.ComputeAddition(nil, n.Replica.Plan()), n.ReadNetwork(nil)
		n.joinCheck.refusal = addition.FindOverlaps(network).CheckTolerated(n.config.Name, tolerated)
		if n.joinCheck.refusal == nil && !n.joinCheck.allowsSurrounding && !n.hasMemberName() {
			n.joinCheck.refusal = n.checkSurroundingNetworks(addition, network.Interfaces)
		}
		n.joinCheck.expiry.Reschedule(joinCheckInterval)
	}
	return n.joinCheck.refusal == nil
}

// checkSurroundingNetworks refuses the route to a network of interfaces that contains a block, as the command
// that added the block would have. Any other route may be a summary that was added for the containers.
func (n *Node) checkSurroundingNetworks(addition overlap.Addition, interfaces []overlap.Interface) error {
	var surrounding []netip.Prefix
	for _, configured := range interfaces {
		if slices.ContainsFunc(n.Replica.Plan().Entries, func(entry block.Entry) bool {
			return entry.IsUnrouted && configured.Address.Bits() < entry.Block.Prefix.Bits() && configured.Address.Overlaps(entry.Block.Prefix)
		}) {
			surrounding = append(surrounding, configured.Address.Masked())
		}
	}
	if len(surrounding) == 0 {
		return nil
	}
	findings := addition.FindOverlaps(n.ReadNetwork(func(route netip.Prefix) bool { return slices.Contains(surrounding, route) }))
	return slices.DeleteFunc(findings, func(finding overlap.Finding) bool {
		return finding.Kind != overlap.Route || !slices.Contains(surrounding, finding.Prefix)
	}).CheckTolerated(n.config.Name, 0)
}

// AllowSurroundingNetworks lets the host join, until the daemon ends, although one of its networks contains a block.
func (n *Node) AllowSurroundingNetworks() { n.joinCheck.allowsSurrounding = true }

// hasMemberName reports whether a member table has an identity with this host's name and machine ID.
func (n *Node) hasMemberName() bool {
	for _, newest := range n.Replica.Epochs() {
		for _, member := range newest.Members {
			if member.Name == n.config.Name && member.MachineID == n.config.MachineID {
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
	cause := advice.CauseJoinOverlap
	if refusal, isOverlap := errors.AsType[*overlap.Error](n.joinCheck.refusal); isOverlap && refusal.HasOnlyRoutes() {
		cause = advice.CauseJoinRouteOverlap
	}
	return cause.Explainf("the host does not join, because %v", n.joinCheck.refusal)
}
