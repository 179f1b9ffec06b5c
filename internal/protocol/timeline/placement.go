package timeline

import (
	"cmp"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/topology"
)

const (
	// holderCount is the number of hosts that store a segment, its source included while that is a member.
	holderCount = 3
	// spareCount is the number of further hosts that can replace a holder whose disk is full.
	spareCount = 4
)

// placement finds the holders of segments by consistent hashing, on the overlay's first cycle. So
// a holder already has a link to the next one, and a join or a departure moves only nearby segments.
// A suspended member remains a holder, so that a timeout causes no copying. A drained member is a
// holder only if its site has too few others, because drained hosts are often terminated together.
type placement struct {
	epochs        []*epoch.Epoch
	avoidsDrained bool
	// sites caches the members of each site hash under epochs, and fleet the cycle of all sites.
	sites map[uint32]siteMembers
	fleet cycle
}

type siteMembers struct {
	cycle, drained cycle
	// voters complete the holders of a site with too few members, which borrows them from other sites.
	voters []hostid.Node
}

// cycle is sorted by position.
type cycle []positionedNode

type positionedNode struct {
	position uint64
	node     hostid.Node
}

// setEpochs must precede listHolders.
func (p *placement) setEpochs(state *replica.Replica) {
	epochs, avoidsDrained := state.ListPeerEpochs(), state.Supports(replica.FeatureUndrainedHolders)
	if p.sites == nil || !slices.Equal(epochs, p.epochs) || avoidsDrained != p.avoidsDrained {
		p.epochs, p.avoidsDrained, p.sites, p.fleet = slices.Clone(epochs), avoidsDrained, map[uint32]siteMembers{}, nil
	}
}

// listHolders returns the holders of source's segments, in the order in which they copy them, and the spares.
func (p *placement) listHolders(source Source) (holders, spares []hostid.Node) {
	members := p.getMembers(source.SiteHash)
	nodes := appendMissing(members.cycle.listFrom(source.Node), slices.Concat(members.drained.listFrom(source.Node), members.voters))
	// A site that has been retired keeps no voters.
	if len(nodes) < holderCount {
		if p.fleet == nil {
			p.fleet = buildCycle(p.epochs)
		}
		nodes = appendMissing(nodes, p.fleet.listFrom(source.Node))
	}
	count := min(holderCount, len(nodes))
	return nodes[:count:count], nodes[count:]
}

func appendMissing(nodes, added []hostid.Node) []hostid.Node {
	for _, node := range added {
		if len(nodes) < holderCount+spareCount && !slices.Contains(nodes, node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (p *placement) getMembers(siteHash uint32) siteMembers {
	members, isCached := p.sites[siteHash]
	if isCached {
		return members
	}
	tables := slices.DeleteFunc(slices.Clone(p.epochs), func(table *epoch.Epoch) bool { return HashSite(table.Site) != siteHash })
	drained := epoch.CollectDrainedNodes(tables)
	for _, member := range buildCycle(tables) {
		if p.avoidsDrained && drained.Contains(member.node) {
			members.drained = append(members.drained, member)
		} else {
			members.cycle = append(members.cycle, member)
		}
	}
	for _, table := range tables {
		for _, voter := range table.Voters {
			if p.isUnfenced(voter.Node) {
				members.voters = append(members.voters, voter.Node)
			}
		}
	}
	p.sites[siteHash] = members
	return members
}

func (p *placement) isUnfenced(node hostid.Node) bool {
	return slices.ContainsFunc(p.epochs, func(table *epoch.Epoch) bool {
		return slices.ContainsFunc(table.ListNodeMembers(node), func(member *epoch.Member) bool { return member.State != epoch.Fenced })
	})
}

// buildCycle returns the unfenced members of tables.
func buildCycle(tables []*epoch.Epoch) (members cycle) {
	for _, table := range tables {
		for _, member := range table.Members {
			if member.State != epoch.Fenced {
				members = append(members, newPositionedNode(member.ID.Node))
			}
		}
	}
	slices.SortFunc(members, comparePositions)
	return slices.Compact(members)
}

// listFrom returns the first members at or after the position of node.
func (c cycle) listFrom(node hostid.Node) (nodes []hostid.Node) {
	index, _ := slices.BinarySearchFunc(c, newPositionedNode(node), comparePositions)
	for step := range min(holderCount+spareCount, len(c)) {
		nodes = append(nodes, c[(index+step)%len(c)].node)
	}
	return nodes
}

func newPositionedNode(node hostid.Node) positionedNode {
	return positionedNode{topology.ComputeFirstPosition(node), node}
}

func comparePositions(first, second positionedNode) int {
	return cmp.Compare(first.position, second.position)
}
