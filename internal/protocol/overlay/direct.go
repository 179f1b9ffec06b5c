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

// dialDirectLink returns a new link to target, or nil if its endpoint is unknown
// or dials are congested.
func (o *Overlay) dialDirectLink(target hostid.Node) *link {
	endpoint := o.router.seedEndpoints[target]
	member := findMember(o.state.Epochs(), target)
	if member != nil {
		endpoint = member.Endpoint
	}
	if endpoint == "" {
		return nil
	}
	if o.countSlowHandshakes() >= maxSlowHandshakeCount {
		o.countEvent("overlay.direct_dials_suppressed")
		return nil
	}
	o.countEvent("overlay.direct_dials")
	l := o.dialLink(endpoint, target, purposeDirect, func(_ *hello, err error) {
		if err != nil && !errors.Is(err, errDialCanceled) && member != nil {
			o.reportUnreachable(target)
		}
	})
	o.addDirectLink(l)
	return l
}

func (o *Overlay) addDirectLink(l *link) {
	limit := maxOutboundDirectCount
	if l.isInbound {
		limit = maxInboundDirectCount
	}
	if pool := filterLinks(o.links.direct, func(other *link) bool { return other.isInbound == l.isInbound }); len(pool) >= limit {
		o.countEvent("overlay.direct_links_evicted")
		o.releaseLink(slices.MinFunc(pool, func(a, b *link) int { return cmp.Compare(a.usedAt, b.usedAt) }))
	}
	o.links.direct = append(slices.Clone(o.links.direct), l)
}

// sendUnsent runs right after the dialer's hello, without waiting for the reply:
// the acceptor reads nothing more if it is another host or of another cluster.
func (o *Overlay) sendUnsent(l *link) {
	for _, m := range o.router.takeMessages(&l.unsent) {
		o.sendMessageFrame(l, m.Kind, encodeFrame(frameMessage, m))
	}
}
