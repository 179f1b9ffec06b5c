package router

import (
	"errors"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/topology"
)

const (
	// MaxSlowHandshakeCount is the congestion at which a message that needs a dial is dropped.
	MaxSlowHandshakeCount = 16
)

// directLinks dials and evicts the links that messages open on demand.
type directLinks struct {
	*link.Host
	links     *link.Table
	observers *link.ObserverList
	budget    *dialBudget
	topology  *topology.Topology
}

// findRelayLink returns a link or dial to a host of a hub, or nil if the first few are unreachable.
func (d *directLinks) findRelayLink() *link.Link {
	layout := d.GetLayout()
	for _, l := range slices.Concat(d.links.Gossip, d.links.Standing, d.links.Direct) {
		if l.IsEstablished && layout.IsHub(l.Peer.Site) {
			return l
		}
	}
	for relay := range d.topology.IterateRelays() {
		if relay.State != epoch.Active || d.observers.IsUnreachable(relay.ID.Node) {
			continue
		}
		if dial := link.Find(d.links.Direct, relay.ID.Node); dial != nil {
			return dial
		}
		return d.dialDirectLink(relay.ID.Node)
	}
	return nil
}

// dialDirectLink returns a new link to target, or nil if its endpoint is unknown
// or dials are congested. For a target in another spoke it prefers a link to a relay.
func (d *directLinks) dialDirectLink(target hostid.Node) *link.Link {
	endpoint, expectsPath := d.topology.FindSeedEndpoint(target), false
	if member := link.FindMember(d.State.ListPeerEpochs(), target); member != nil {
		endpoint, expectsPath = member.Endpoint, d.ExpectsPath(member)
		if !expectsPath && d.State.Supports(replica.FeatureUnicastRounds) {
			if relay := d.findRelayLink(); relay != nil {
				d.CountEvent("overlay.messages_through_relay")
				return relay
			}
		}
	}
	if endpoint == "" {
		return nil
	}
	if d.links.CountSlowHandshakes() >= MaxSlowHandshakeCount || !d.budget.takeCredit() {
		d.CountEvent("overlay.direct_dials_suppressed")
		return nil
	}
	d.CountEvent("overlay.direct_dials")
	var l *link.Link
	l = d.links.DialLink(endpoint, target, link.PurposeDirect, func(_ *link.Hello, err error) {
		d.budget.settleDial(l)
		if err != nil && !errors.Is(err, link.ErrDialCanceled) && expectsPath {
			d.observers.ReportUnreachable(l)
		}
	})
	d.links.AddDirectLink(l)
	return l
}
