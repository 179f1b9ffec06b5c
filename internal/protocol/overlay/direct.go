package overlay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/hostid"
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

// dialDirectLink returns a new link to target, or nil if its endpoint is unknown
// or dials are congested.
func (d *directLinks) dialDirectLink(target hostid.Node) *link {
	endpoint := d.findSeedEndpoint(target)
	member := findMember(d.state.ListPeerEpochs(), target)
	if member != nil {
		endpoint = member.Endpoint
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
		if err != nil && !errors.Is(err, errDialCanceled) && member != nil {
			d.observers.reportUnreachable(target)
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
