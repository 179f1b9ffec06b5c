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
func (s *socket) queueOnDepotLink(outgoing packet) time.Duration {
	now := s.transport.network.scheduler.Now()
	link, queueEnd := s.findDepotQueue()
	if link == nil {
		return now
	}
	byteCount := packetOverheadBytes + FrameOverheadBytes + len(outgoing.frame)
	if outgoing.kind < data {
		byteCount = handshakeFlightBytes
	}
	duration := time.Duration(8*byteCount) * time.Millisecond / time.Duration(link.kilobitsPerSecond)
	s.queuedDuration = s.computeUnsentDuration() + duration
	*queueEnd = max(*queueEnd, now) + duration
	s.queuedUntil = *queueEnd
	return *queueEnd
}

// computeUnsentDuration returns the time for which the socket's packets still occupy the link of a depot.
func (s *socket) computeUnsentDuration() time.Duration {
	return max(0, min(s.queuedDuration, s.queuedUntil-s.transport.network.scheduler.Now()))
}

// discardQueuedPackets frees the link for later packets, because TCP sends no more to a peer that has closed its socket.
func (s *socket) discardQueuedPackets() {
	if link, queueEnd := s.findDepotQueue(); link != nil {
		*queueEnd -= s.computeUnsentDuration()
		s.queuedDuration = 0
	}
}

// measureQueueDelay returns how long a packet would wait for the link of a depot.
func (n *Network) measureQueueDelay(from, to *Machine) time.Duration {
	if link, queueEnd := n.findDepotQueue(from, to); link != nil {
		return max(0, *queueEnd-n.scheduler.Now())
	}
	return 0
}

func (s *socket) findDepotQueue() (link *depot, queueEnd *time.Duration) {
	return s.transport.network.findDepotQueue(s.transport.machine, s.peer.transport.machine)
}

// findDepotQueue returns the depot's link and the queue that the packets of sender to receiver cross, or nil.
func (n *Network) findDepotQueue(sender, receiver *Machine) (link *depot, queueEnd *time.Duration) {
	depots, from, to := n.depots, sender.siteIndex, receiver.siteIndex
	switch {
	case from != to && depots[from] != nil:
		return depots[from], &depots[from].sentUntil
	case from != to && depots[to] != nil:
		return depots[to], &depots[to].receivedUntil
	default:
		return nil, nil
	}
}
