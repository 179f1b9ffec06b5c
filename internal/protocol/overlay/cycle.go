package overlay

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// The unfenced members of a site lie on cycleCount circles, each at a position
// that is a hash of its Node. Every member links to its successor on each. The
// union is a random regular graph, so its diameter is logarithmic, and a join or
// a departure moves only the links next to it.
const cycleCount = 3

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
	*localHost
	walkKey
	// handshake is the last dial of the walk that has passed admitHandshake, or nil.
	handshake *link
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
func computePosition(node hostid.Node, cycleIndex int) uint64 {
	var buffer [8]byte
	binary.LittleEndian.PutUint64(buffer[:], uint64(node))
	return xxh3.HashSeed(buffer[:], uint64(cycleIndex))
}

// ListAdjacentNodes returns the active members that follow and precede this host on each cycle of its site.
// Each has a link to the host whenever both run and reach each other. The only active member of a site is
// its gateway, so its successors are the members of other sites that it dials.
func (o *Overlay) ListAdjacentNodes() (successors, predecessors []hostid.Node) {
	for cycleIndex := range cycleCount {
		key := walkKey{site: o.self.Site, cycleIndex: cycleIndex, start: computePosition(o.self.Node, cycleIndex)}
		successors = o.appendFirstActiveNode(successors, key)
		key.order = backward
		predecessors = o.appendFirstActiveNode(predecessors, key)
	}
	if len(successors) == 0 {
		successors = o.listGatewayPeers()
	}
	return successors, predecessors
}

// listGatewayPeers returns the first active member of each walk that a gateway of this site follows first.
func (h *localHost) listGatewayPeers() (nodes []hostid.Node) {
	walks := h.buildPlan(nil)
	for _, path := range slices.Concat(walks.gateways, walks.downlinks) {
		nodes = h.appendFirstActiveNode(nodes, path.walkKey)
	}
	for _, candidates := range walks.uplinks {
		for _, path := range candidates {
			if first := h.appendFirstActiveNode(nil, path.walkKey); len(first) > 0 {
				nodes = append(nodes, first...)
				break
			}
		}
	}
	return nodes
}

func (h *localHost) appendFirstActiveNode(nodes []hostid.Node, key walkKey) []hostid.Node {
	for _, member := range (&walk{localHost: h, walkKey: key}).iterateSuccessors() {
		if member.State == epoch.Active {
			return append(nodes, member.ID.Node)
		}
	}
	return nodes
}

// ListKeepers returns the neighbor that follows this host on each cycle of its site, which it dials
// first after a reboot. Unless those are cycleCount different members, it returns every neighbor.
func (o *Overlay) ListKeepers() (keepers []hostid.Node) {
	var neighbors, local []hostid.Node
	for _, peer := range o.Neighbors() {
		neighbors = append(neighbors, peer.Node)
		if peer.Site == o.self.Site && o.state.HasPeer(peer.Node) {
			local = append(local, peer.Node)
		}
	}
	for cycleIndex := range min(cycleCount, len(local)) {
		start := computePosition(o.self.Node, cycleIndex)
		successor := slices.MinFunc(local, func(first, second hostid.Node) int {
			return cmp.Compare(computePosition(first, cycleIndex)-start, computePosition(second, cycleIndex)-start)
		})
		if !slices.Contains(keepers, successor) {
			keepers = append(keepers, successor)
		}
	}
	if len(keepers) < cycleCount {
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
			firstRank = priorityRankCount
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
	included := slices.DeleteFunc(slices.Clone(w.state.ListPeerEpochs()), func(newest *epoch.Epoch) bool { return !w.includesSite(newest.Site) })
	for _, newest := range included {
		epochsBySite[newest.Site] = append(epochsBySite[newest.Site], newest)
	}
	for _, newest := range included {
		epochs := epochsBySite[newest.Site]
		for _, member := range newest.Members {
			node, distance := member.ID.Node, w.computeDistance(newest.Site, member)
			if distance <= w.radius && member.State != epoch.Fenced && node != w.self.Node && findMember(epochs, node) == member {
				w.successors = append(w.successors, successor{member, distance})
			}
		}
	}
	slices.SortFunc(w.successors, func(a, b successor) int { return cmp.Compare(a.distance, b.distance) })
}

func (w *walk) includesSite(site string) bool {
	if w.order == bySpoke {
		return site != w.site && !w.getLayout().IsHub(site)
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
		sharedCount, own := 0, w.self.Endpoint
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

// findMember returns the row of node, or nil. If node has had several
// identities, it prefers one that is not fenced, and then the latest.
func findMember(epochs []*epoch.Epoch, node hostid.Node) *epoch.Member {
	var result *epoch.Member
	for _, newest := range epochs {
		for _, member := range newest.ListNodeMembers(node) {
			if result == nil || result.State == epoch.Fenced || member.State != epoch.Fenced {
				result = member
			}
		}
	}
	return result
}
