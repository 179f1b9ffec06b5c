package topology

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/overlay/link"
)

// The unfenced members of a site lie on CycleCount circles, each at a position
// that is a hash of its Node. Every member links to its successor on each. The
// union is a random regular graph, so its diameter is logarithmic, and a join or
// a departure moves only the links next to it.
const CycleCount = 3

// walkOrder is the order in which a walk lists hosts.
type walkOrder uint8

const (
	// forward and backward follow one cycle of one site.
	forward walkOrder = iota
	backward
	// bySpoke follows a cycle of all spokes but the site, on which the members of each spoke are adjacent.
	bySpoke
	// byEndpoint lists first the members of the site whose endpoints share the longest prefix with the host's.
	byEndpoint
)

// walkKey defines the members of a walk and their order.
type walkKey struct {
	order      walkOrder
	site       string
	cycleIndex int
	start      uint64
}

// walk lists the unfenced members, other than the host itself, in the order of their distance from a start.
type walk struct {
	*link.Host
	walkKey
	// handshake is the last dial of the walk that has passed admitHandshake, or nil.
	handshake *link.Link
	// successors holds the members within radius of start. A walk rarely passes
	// its first member, so it sorts more of the site only on demand.
	successors []successor
	radius     uint64
}

type successor struct {
	*epoch.Member
	distance uint64
}

// computePosition is part of the wire format: all hosts must agree on the cycles.
func computePosition(node hostid.Node, cycleIndex int) uint64 { return link.HashNode(node, cycleIndex) }

// ListAdjacentNodes returns the active members that follow and precede this host on each cycle of its site.
// Each has a link to the host whenever both run and reach each other. The only active member of a site is
// its gateway, so its successors are the members of other sites that it dials.
func (t *Topology) ListAdjacentNodes() (successors, predecessors []hostid.Node) {
	for cycleIndex := range CycleCount {
		key := walkKey{site: t.Self.Site, cycleIndex: cycleIndex, start: computePosition(t.Self.Node, cycleIndex)}
		successors = t.appendFirstActiveNode(successors, key)
		key.order = backward
		predecessors = t.appendFirstActiveNode(predecessors, key)
	}
	if len(successors) == 0 {
		successors = t.listGatewayPeers()
	}
	return successors, predecessors
}

// listGatewayPeers returns the first active member of each walk that a gateway of this site follows first.
func (t *Topology) listGatewayPeers() (nodes []hostid.Node) {
	walks := t.buildPlan(nil)
	for _, path := range slices.Concat(walks.gateways, walks.downlinks) {
		nodes = t.appendFirstActiveNode(nodes, path.walkKey)
	}
	for _, candidates := range walks.uplinks {
		for _, path := range candidates {
			if first := t.appendFirstActiveNode(nil, path.walkKey); len(first) > 0 {
				nodes = append(nodes, first...)
				break
			}
		}
	}
	return nodes
}

func (t *Topology) appendFirstActiveNode(nodes []hostid.Node, key walkKey) []hostid.Node {
	for _, member := range (&walk{Host: t.Host, walkKey: key}).iterateSuccessors() {
		if member.State == epoch.Active {
			return append(nodes, member.ID.Node)
		}
	}
	return nodes
}

// ListKeepers returns the neighbor that follows this host on each cycle of its site, which it dials
// first after a reboot. Unless those are CycleCount different members, it returns every neighbor.
func (t *Topology) ListKeepers() (keepers []hostid.Node) {
	var neighbors, local []hostid.Node
	for _, peer := range t.links.Neighbors {
		neighbors = append(neighbors, peer.Node)
		if peer.Site == t.Self.Site && t.State.HasPeer(peer.Node) {
			local = append(local, peer.Node)
		}
	}
	for cycleIndex := range min(CycleCount, len(local)) {
		start := computePosition(t.Self.Node, cycleIndex)
		successor := slices.MinFunc(local, func(first, second hostid.Node) int {
			return cmp.Compare(computePosition(first, cycleIndex)-start, computePosition(second, cycleIndex)-start)
		})
		if !slices.Contains(keepers, successor) {
			keepers = append(keepers, successor)
		}
	}
	if len(keepers) < CycleCount {
		return neighbors
	}
	return keepers
}

// iterateSuccessors yields each member with its rank, nearest first.
func (w *walk) iterateSuccessors() iter.Seq2[int, successor] {
	return func(yield func(int, successor) bool) {
		firstRank := 0
		if w.order == bySpoke {
			// No dial of this fallback is exempt from the scan rate.
			firstRank = PriorityRankCount
		}
		for rank := 0; ; rank++ {
			for rank == len(w.successors) && w.radius < math.MaxUint64 {
				w.extendRadius()
			}
			if rank == len(w.successors) || !yield(firstRank+rank, w.successors[rank]) {
				return
			}
		}
	}
}

// extendRadius covers 1/256 of the cycle, then 1/16, then all of it.
func (w *walk) extendRadius() {
	w.radius = max(math.MaxUint64>>8, w.radius<<4|0xf)
	w.successors = w.successors[:0]
	// A node keeps its site for life, so the epochs of one site have all of its rows.
	epochsBySite := make(map[string][]*epoch.Epoch)
	included := slices.DeleteFunc(slices.Clone(w.State.ListPeerEpochs()), func(newest *epoch.Epoch) bool { return !w.includesSite(newest.Site) })
	for _, newest := range included {
		epochsBySite[newest.Site] = append(epochsBySite[newest.Site], newest)
	}
	for _, newest := range included {
		epochs := epochsBySite[newest.Site]
		for _, member := range newest.Members {
			node, distance := member.ID.Node, w.computeDistance(newest.Site, member)
			if distance <= w.radius && member.State != epoch.Fenced && node != w.Self.Node && link.FindMember(epochs, node) == member {
				w.successors = append(w.successors, successor{member, distance})
			}
		}
	}
	slices.SortFunc(w.successors, func(a, b successor) int { return cmp.Compare(a.distance, b.distance) })
}

func (w *walk) includesSite(site string) bool {
	if w.order == bySpoke {
		return site != w.site && !w.GetLayout().IsHub(site)
	}
	return site == w.site
}

// computeDistance returns the distance of a member of site from the start of the walk.
func (w *walk) computeDistance(site string, member *epoch.Member) uint64 {
	position := computePosition(member.ID.Node, w.cycleIndex)
	switch w.order {
	case backward:
		return w.start - position
	case bySpoke:
		return computeSitePosition(site, w.cycleIndex) - w.start + position>>48
	case byEndpoint:
		sharedCount, own := 0, w.Self.Endpoint
		for sharedCount < min(len(own), len(member.Endpoint), math.MaxUint8) && own[sharedCount] == member.Endpoint[sharedCount] {
			sharedCount++
		}
		return uint64(math.MaxUint8-sharedCount)<<56 | (position-w.start)>>8
	default:
		return position - w.start
	}
}

// handleRowChange discards the sorted members if row, of site, is or was one of them.
func (w *walk) handleRowChange(site string, row *epoch.Member) {
	if w.radius > 0 && w.computeDistance(site, row) <= w.radius {
		w.successors, w.radius = nil, 0
	}
}

// computeSitePosition is part of the wire format, like computePosition.
func computeSitePosition(site string, cycleIndex int) uint64 {
	return xxh3.HashStringSeed(site, uint64(cycleIndex))
}

// ComputeFirstPosition returns the position of node on the first cycle of its site. Each unfenced
// member keeps a link to the reachable member with the next higher position.
func ComputeFirstPosition(node hostid.Node) uint64 { return computePosition(node, 0) }
