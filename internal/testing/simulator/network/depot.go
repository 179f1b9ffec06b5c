package network

import "time"

const (
	// packetOverheadBytes is the IP and TCP header of one packet.
	packetOverheadBytes = 52
	// handshakeFlightBytes is one of the three flights of a TLS handshake, with a post-quantum key share.
	handshakeFlightBytes = 1700
)

// depot is the link of a site that reaches no other depot. It delays packets and drops none.
type depot struct {
	kilobitsPerSecond int
	// sentUntil and receivedUntil are when the queue of each direction is empty.
	sentUntil, receivedUntil time.Duration
}

// AddDepot makes site a depot, whose hosts share kilobitsPerSecond in each direction.
// It must precede the site's first link.
func (n *Network) AddDepot(site string, kilobitsPerSecond int) {
	index := n.internSite(site)
	n.depots[index] = &depot{kilobitsPerSecond: kilobitsPerSecond}
}

// RemoveDepots lets all sites reach each other, without a limit on the rate.
func (n *Network) RemoveDepots() {
	clear(n.depots)
	n.UpdateLinks()
}

// hasRoute reports whether two machines reach each other without a fault.
func (n *Network) hasRoute(from, to *Machine) bool {
	return from.siteIndex == to.siteIndex || n.depots[from.siteIndex] == nil || n.depots[to.siteIndex] == nil
}

// queueOnDepotLink returns when outgoing has passed the link of a depot, or now if it crosses none.
func (n *Network) queueOnDepotLink(from, to *Machine, outgoing packet) time.Duration {
	now := n.scheduler.Now()
	var link *depot
	var queueEnd *time.Duration
	switch {
	case from.siteIndex != to.siteIndex && n.depots[from.siteIndex] != nil:
		link = n.depots[from.siteIndex]
		queueEnd = &link.sentUntil
	case from.siteIndex != to.siteIndex && n.depots[to.siteIndex] != nil:
		link = n.depots[to.siteIndex]
		queueEnd = &link.receivedUntil
	default:
		return now
	}
	byteCount := packetOverheadBytes + FrameOverheadBytes + len(outgoing.frame)
	if outgoing.kind < data {
		byteCount = handshakeFlightBytes
	}
	*queueEnd = max(*queueEnd, now) + time.Duration(8*byteCount)*time.Millisecond/time.Duration(link.kilobitsPerSecond)
	return *queueEnd
}
