package overlay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

const (
	// The limits on direct links. A further link evicts the least recently used.
	maxOutboundDirectCount = 64
	maxInboundDirectCount  = 128
	directIdleTimeout      = 15 * time.Second
	// maxSlowHandshakeCount is the congestion at which a message that needs a dial is dropped.
	maxSlowHandshakeCount = 16
)

// directLinks dials and evicts the links that messages open on demand.
type directLinks struct {
	*localHost
	links     *linkTable
	observers *observerList
	budget    *dialBudget
	// findSeedEndpoint locates a probed seed, which may be in no member table.
	findSeedEndpoint func(hostid.Node) string
}

// findRelayLink returns a link or dial to a host of a hub, or nil if the first few are unreachable.
func (d *directLinks) findRelayLink() *link {
	layout := d.getLayout()
	for _, l := range slices.Concat(d.links.gossip, d.links.standing, d.links.direct) {
		if l.isEstablished && layout.IsHub(l.peer.Site) {
			return l
		}
	}
	for _, hub := range layout.RankHubs(d.self.Site) {
		path := walk{localHost: d.localHost, walkKey: walkKey{order: backward, site: hub, start: computeSitePosition(d.self.Site, 0)}}
		for rank, relay := range path.iterateSuccessors() {
			if rank == probeRankCount {
				break
			}
			if relay.State != epoch.Active || d.observers.isUnreachable(relay.ID.Node) {
				continue
			}
			if dial := findLink(d.links.direct, relay.ID.Node); dial != nil {
				return dial
			}
			return d.dialDirectLink(relay.ID.Node)
		}
	}
	return nil
}

// dialDirectLink returns a new link to target, or nil if its endpoint is unknown
// or dials are congested. For a target in another spoke it prefers a link to a relay.
func (d *directLinks) dialDirectLink(target hostid.Node) *link {
	endpoint, expectsPath := d.findSeedEndpoint(target), false
	if member := findMember(d.state.ListPeerEpochs(), target); member != nil {
		endpoint, expectsPath = member.Endpoint, d.expectsPath(member)
		if !expectsPath && d.state.Supports(replica.FeatureUnicastRounds) {
			if relay := d.findRelayLink(); relay != nil {
				d.countEvent("overlay.messages_through_relay")
				return relay
			}
		}
	}
	if endpoint == "" {
		return nil
	}
	if d.links.countSlowHandshakes() >= maxSlowHandshakeCount || !d.budget.takeCredit() {
		d.countEvent("overlay.direct_dials_suppressed")
		return nil
	}
	d.countEvent("overlay.direct_dials")
	var l *link
	l = d.links.dialLink(endpoint, target, purposeDirect, func(_ *hello, err error) {
		d.budget.settleDial(l)
		if err != nil && !errors.Is(err, errDialCanceled) && expectsPath {
			d.observers.reportUnreachable(l)
		}
	})
	d.addDirectLink(l)
	return l
}

func (d *directLinks) addDirectLink(l *link) {
	limit := maxOutboundDirectCount
	if l.isInbound {
		limit = maxInboundDirectCount
	}
	if pool := filterLinks(d.links.direct, func(other *link) bool { return other.isInbound == l.isInbound }); len(pool) >= limit {
		d.countEvent("overlay.direct_links_evicted")
		d.links.releaseLink(slices.MinFunc(pool, func(a, b *link) int { return cmp.Compare(a.usedAt, b.usedAt) }))
	}
	d.links.direct = append(slices.Clone(d.links.direct), l)
}
