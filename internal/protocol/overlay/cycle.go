package overlay

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// The unfenced members of a site lie on cycleCount circles, each at a position
// that is a hash of its Node. Every member links to its successor on each. The
// union is a random regular graph, so its diameter is logarithmic, and a join or
// a departure moves only the links next to it.
const (
	cycleCount = 3
	// gatewayCount is the number of links that a site dials to each other site.
	gatewayCount = 2
)

// siteDistances selects the sites that a site dials if there are more others than
// this, so that even a site of one host stays within its limits on links.
var siteDistances = [...]int{1, 2, 3, 5, 8, 13, 21, 34}

// walk lists the members of one site in the order of one cycle, from a position.
type walk struct {
	epochs     []*epoch.Epoch
	site       string
	cycleIndex int
	start      uint64
	excluded   hostid.Node
	// fallback, if not nil, is the walk through the next site, for when this one is unreachable.
	fallback *walk
	// firstRank is the rank of the first member. It subjects a fallback to the scan rate.
	firstRank int
	// isLazy means that the host needs this walk's link only for one pull.
	isLazy bool
	// linkedAt is when a redial on this walk last opened a link.
	linkedAt time.Duration
	// successors holds the members within radius of start. A walk rarely passes
	// its first member, so it sorts more of the site only on demand.
	successors []successor
	radius     uint64
}

type successor struct {
	*epoch.Member
	distance uint64
}

// plan holds the walks of one host under one set of epochs.
type plan struct {
	// member is the host's own row, or nil if it is fenced or in no member table.
	member *epoch.Member
	// local has one walk per cycle, from the host's own position.
	local []*walk
	// gateways has the walks through other sites from fixed positions. Each is followed only
	// by the host that precedes its start on the local site's cycle of the same index.
	gateways []*walk
	// remote has the walks through other sites from the host's own position. All hosts
	// may need them at once, as after a power loss, so they must not share a start.
	remote []*walk
}

func buildPlan(epochs []*epoch.Epoch, self messaging.Peer) *plan {
	newWalk := func(site string, cycleIndex int) *walk {
		return &walk{epochs: epochs, site: site, cycleIndex: cycleIndex, start: computePosition(self.Node, cycleIndex), excluded: self.Node}
	}
	sites := listOtherSites(epochs, self.Site)
	result := &plan{local: []*walk{newWalk(self.Site, 0)}, remote: planSiteWalks(sites, func(site string) *walk { return newWalk(site, 0) })}
	member := findMember(epochs, self.Node)
	if member == nil || member.State == epoch.Fenced {
		return result
	}
	result.member = member
	for cycleIndex := 1; cycleIndex < cycleCount; cycleIndex++ {
		result.local = append(result.local, newWalk(self.Site, cycleIndex))
	}
	for cycleIndex := range gatewayCount {
		result.gateways = append(result.gateways, planSiteWalks(sites, func(site string) *walk {
			gateway := newWalk(site, cycleIndex)
			gateway.start = xxh3.HashStringSeed(self.Site+"\x00"+site, uint64(cycleIndex))
			return gateway
		})...)
	}
	return result
}

// listOtherSites returns the other sites in the circular order of their names, from ownSite on.
func listOtherSites(epochs []*epoch.Epoch, ownSite string) []string {
	sites := []string{ownSite}
	for _, newest := range epochs {
		sites = append(sites, newest.Site)
	}
	slices.Sort(sites)
	sites = slices.Compact(sites)
	index := slices.Index(sites, ownSite)
	return slices.Concat(sites[index+1:], sites[:index])
}

// planSiteWalks returns one walk for each of sites, or for those at siteDistances if there are more.
func planSiteWalks(sites []string, newWalk func(site string) *walk) (planned []*walk) {
	var previous *walk
	for index, site := range sites {
		current := newWalk(site)
		if len(sites) <= len(siteDistances) || slices.Contains(siteDistances[:], index+1) {
			planned = append(planned, current)
		} else {
			current.firstRank, previous.fallback = priorityRankCount, current
		}
		previous = current
	}
	return planned
}

// computePosition is part of the wire format: all hosts must agree on the cycles.
func computePosition(node hostid.Node, cycleIndex int) uint64 {
	var buffer [8]byte
	binary.LittleEndian.PutUint64(buffer[:], uint64(node))
	return xxh3.HashSeed(buffer[:], uint64(cycleIndex))
}

// ListAdjacentNodes returns the active members that follow and precede this host on each cycle of its site.
// Each has a link to the host whenever both run and reach each other.
func (o *Overlay) ListAdjacentNodes() (successors, predecessors []hostid.Node) {
	for cycleIndex := range cycleCount {
		var active []hostid.Node
		cycle := &walk{epochs: o.state.ListPeerEpochs(), site: o.self.Site, cycleIndex: cycleIndex, start: computePosition(o.self.Node, cycleIndex), excluded: o.self.Node}
		for _, member := range cycle.iterateSuccessors() {
			if member.State == epoch.Active {
				active = append(active, member.ID.Node)
			}
		}
		if len(active) > 0 {
			successors, predecessors = append(successors, active[0]), append(predecessors, active[len(active)-1])
		}
	}
	return successors, predecessors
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
		for rank := 0; ; rank++ {
			for rank == len(w.successors) && w.radius < math.MaxUint64 {
				w.extendRadius()
			}
			if rank == len(w.successors) || !yield(w.firstRank+rank, w.successors[rank]) {
				return
			}
		}
	}
}

// extendRadius covers 1/256 of the cycle, then 1/16, then all of it.
func (w *walk) extendRadius() {
	w.radius = max(math.MaxUint64>>8, w.radius<<4|0xf)
	w.successors = w.successors[:0]
	for _, newest := range w.epochs {
		if newest.Site != w.site {
			continue
		}
		for _, member := range newest.Members {
			node := member.ID.Node
			distance := computePosition(node, w.cycleIndex) - w.start
			if distance <= w.radius && member.State != epoch.Fenced && node != w.excluded && findMember(w.epochs, node) == member {
				w.successors = append(w.successors, successor{member, distance})
			}
		}
	}
	slices.SortFunc(w.successors, func(a, b successor) int { return cmp.Compare(a.distance, b.distance) })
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
