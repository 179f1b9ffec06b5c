package topology

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hubs"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
)

// Each hub links to every other hub. A spoke links to one hub, or to two unless it is small, so
// a thin link carries each record once, and nothing in transit. Both ends of such an uplink dial it:
// otherwise no host would notice the loss of a spoke.
//
// A gateway is the host that precedes a fixed position among the members that it can reach.
// So each side of a cut through a site has its own gateways, without an election.
const (
	// GatewayCount is the number of links that a hub dials to each other hub.
	GatewayCount = 2
	// maxFullMeshSiteCount is the number of sites up to which a rebooted host asks the spokes too.
	maxFullMeshSiteCount = hubs.MaxCount + 1
)

// plan holds the walks of one host under one set of epochs.
type plan struct {
	// member is the host's own row, or nil if it is fenced or in no member table.
	member *epoch.Member
	// local has one walk per cycle, from the host's own position.
	local []*walk
	// gateways leads to the other hubs, downlinks to the spokes that prefer this hub, and each of
	// uplinks to any hub. Only the gateway of the walk's start follows it.
	gateways, downlinks []*walk
	uplinks             []uplink
	// remoteHubs and remoteSpokes start at the host's own position. All hosts may need
	// them at once, as after a power loss, so they must not share a start.
	remoteHubs, remoteSpokes []*walk
	// spokeCycles connects the hosts that reach no hub.
	spokeCycles []*walk
	// nearby finds the hosts that have lost the same switch.
	nearby *walk
	// walks holds all walks, whose sorted members the next plan reuses.
	walks map[walkKey]*walk
}

// uplink holds one walk for each hub, in the order of preference.
type uplink []*walk

// buildPlan reuses the walks of previous, which may be nil.
func (t *Topology) buildPlan(previous *plan) *plan {
	result, layout, ownSite := &plan{walks: make(map[walkKey]*walk)}, t.GetLayout(), t.Self.Site
	addWalk := func(order walkOrder, site string, cycleIndex int, start uint64) *walk {
		key := walkKey{order, site, cycleIndex, start}
		if result.walks[key] == nil && previous != nil && order != bySpoke {
			result.walks[key] = previous.walks[key]
		}
		if result.walks[key] == nil {
			result.walks[key] = &walk{Host: t.Host, walkKey: key}
		}
		return result.walks[key]
	}
	ownPosition, rankedHubs := computePosition(t.Self.Node, 0), layout.RankHubs(ownSite)
	result.local = []*walk{addWalk(forward, ownSite, 0, ownPosition)}
	result.nearby = addWalk(byEndpoint, ownSite, 0, ownPosition)
	for _, hub := range rankedHubs {
		result.remoteHubs = append(result.remoteHubs, addWalk(forward, hub, 0, ownPosition))
	}
	if len(layout.Hubs)+len(layout.Spokes) <= maxFullMeshSiteCount {
		for _, spoke := range slices.DeleteFunc(slices.Clone(layout.Spokes), func(site string) bool { return site == ownSite }) {
			result.remoteSpokes = append(result.remoteSpokes, addWalk(forward, spoke, 0, ownPosition))
		}
	}
	for cycleIndex := range GatewayCount {
		result.spokeCycles = append(result.spokeCycles, addWalk(bySpoke, ownSite, cycleIndex, computeSitePosition(ownSite, cycleIndex)))
	}
	member := link.FindMember(t.State.ListPeerEpochs(), t.Self.Node)
	if member == nil || member.State == epoch.Fenced {
		return result
	}
	result.member = member
	for cycleIndex := 1; cycleIndex < CycleCount; cycleIndex++ {
		result.local = append(result.local, addWalk(forward, ownSite, cycleIndex, computePosition(t.Self.Node, cycleIndex)))
	}
	if !layout.IsHub(ownSite) {
		for cycleIndex := range countUplinks(layout, ownSite) {
			var walks uplink
			for _, hub := range rankUplinkHubs(layout, ownSite, cycleIndex) {
				walks = append(walks, addWalk(backward, hub, cycleIndex, computeSitePosition(ownSite, cycleIndex)))
			}
			result.uplinks = append(result.uplinks, walks)
		}
		return result
	}
	for cycleIndex := range GatewayCount {
		for _, hub := range rankedHubs {
			start := xxh3.HashStringSeed(ownSite+"\x00"+hub, uint64(cycleIndex))
			result.gateways = append(result.gateways, addWalk(forward, hub, cycleIndex, start))
		}
	}
	if len(layout.Spokes) > 0 && len(rankedHubs) > 0 {
		// A spoke may be the only path to the other hubs.
		result.uplinks = []uplink{result.gateways[:len(rankedHubs)]}
	}
	for _, spoke := range layout.Spokes {
		for cycleIndex := range countUplinks(layout, spoke) {
			if rankUplinkHubs(layout, spoke, cycleIndex)[0] == ownSite {
				result.downlinks = append(result.downlinks, addWalk(backward, spoke, cycleIndex, computeSitePosition(spoke, cycleIndex)))
			}
		}
	}
	return result
}

func countUplinks(layout *hubs.Layout, spoke string) int {
	if layout.IsSmall(spoke) {
		return 1
	}
	return GatewayCount
}

// rankUplinkHubs rotates the spoke's preference, so that two uplinks lead to different hubs.
func rankUplinkHubs(layout *hubs.Layout, spoke string, cycleIndex int) []string {
	ranked := layout.RankHubs(spoke)
	offset := cycleIndex % len(ranked)
	return slices.Concat(ranked[offset:], ranked[:offset])
}

// handleTableChange keeps the sorted members of each walk that change does not affect,
// so the cost of an epoch does not depend on the size of its site.
func (p *plan) handleTableChange(change replica.Change) {
	// The release of a closure removes the members of the closed domains.
	if change.Delta == nil || change.Epoch.Closure.ReleasedCount != change.Previous.Closure.ReleasedCount {
		clear(p.walks)
		return
	}
	rows := slices.Clone(change.Delta.Added)
	for _, index := range change.Delta.Removed {
		rows = append(rows, change.Previous.Members[index])
	}
	for _, transition := range change.Delta.Transitions {
		rows = append(rows, change.Previous.Members[transition.Index])
	}
	for _, current := range p.walks {
		for _, row := range rows {
			current.handleRowChange(change.Epoch.Site, row)
		}
	}
}
