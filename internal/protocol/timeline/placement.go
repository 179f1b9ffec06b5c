package timeline

import (
	"cmp"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/overlay/topology"
)

// holderCount is the number of hosts that store a segment, its source included while that is a member.
const holderCount = 3

// placement finds the holders of segments by consistent hashing, on the overlay's first cycle. So
// a holder already has a link to the next one, and a join or a departure moves only nearby segments.
// A suspended member remains a holder, so that a timeout causes no copying.
type placement struct {
	epochs []*epoch.Epoch
	// sites caches the members of each site hash under epochs.
	sites map[uint32]siteMembers
}

type siteMembers struct {
	// cycle is sorted by position.
	cycle []positionedNode
	// voters complete the holders of a site with too few members, which borrows them from other sites.
	voters epoch.Voters
}

type positionedNode struct {
	position uint64
	node     hostid.Node
}

// setEpochs must precede listHolders.
func (p *placement) setEpochs(epochs []*epoch.Epoch) {
	if p.sites == nil || !slices.Equal(epochs, p.epochs) {
		p.epochs, p.sites = slices.Clone(epochs), map[uint32]siteMembers{}
	}
}

// listHolders returns the holders of source's segments, in the order in which they copy them.
func (p *placement) listHolders(source Source) (holders []hostid.Node) {
	members := p.getMembers(source.SiteHash)
	index, _ := slices.BinarySearchFunc(members.cycle, newPositionedNode(source.Node), comparePositions)
	for step := range min(holderCount, len(members.cycle)) {
		holders = append(holders, members.cycle[(index+step)%len(members.cycle)].node)
	}
	for _, voter := range members.voters {
		if len(holders) < holderCount && !slices.Contains(holders, voter.Node) {
			holders = append(holders, voter.Node)
		}
	}
	return holders
}

func (p *placement) getMembers(siteHash uint32) siteMembers {
	members, isCached := p.sites[siteHash]
	if isCached {
		return members
	}
	for _, table := range p.epochs {
		if HashSite(table.Site) != siteHash {
			continue
		}
		members.voters = append(members.voters, table.Voters...)
		for _, member := range table.Members {
			if member.State != epoch.Fenced {
				members.cycle = append(members.cycle, newPositionedNode(member.ID.Node))
			}
		}
	}
	slices.SortFunc(members.cycle, comparePositions)
	members.cycle = slices.Compact(members.cycle)
	p.sites[siteHash] = members
	return members
}

func newPositionedNode(node hostid.Node) positionedNode {
	return positionedNode{topology.ComputeFirstPosition(node), node}
}

func comparePositions(first, second positionedNode) int {
	return cmp.Compare(first.position, second.position)
}
