package link

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/expiring"
)

const (
	// failureRetention outlasts the delay of a redial and its handshake, so a peer that keeps failing stays listed.
	failureRetention = 2*HandshakeTimeout + longDialTimeout
	// redialGrace is how long a peer still counts as connecting after it has ended a first handshake, as it does when its pause ends.
	redialGrace = time.Second
)

type failedPeer struct {
	messaging.LivePeer
	graceEnd time.Duration
}

// livePeers is the part of the Table that remembers proofs of life until the host's boot is confirmed.
type livePeers struct {
	// failures holds, by endpoint, the running peers whose last gossip link or dial has failed.
	failures         expiring.Cache[string, failedPeer]
	longestRoundTrip time.Duration
	// released is the peer of the last link that either side has closed on purpose while the host had no other.
	released failedPeer
}

// ListLivePeers returns the peers that have proved to run, while the host's boot is not confirmed. A peer may appear twice.
func (t *Table) ListLivePeers() (peers []messaging.LivePeer) {
	for _, endpoint := range slices.Compact(slices.Sorted(slices.Values(t.failures.ListKeys()))) {
		failed, _ := t.failures.GetEntry(endpoint)
		if t.Environment.Now() < failed.graceEnd {
			failed.State = messaging.PeerConnecting
		}
		peers = append(peers, failed.LivePeer)
	}
	if t.Environment.Now() < t.released.graceEnd {
		peers = append(peers, t.released.LivePeer)
	}
	for _, l := range t.ListAll() {
		switch _, hasFailed := t.failures.GetEntry(l.endpoint); {
		case l.IsInbound && !l.IsEstablished:
			// No later attempt of this dialer can be told from its first, because its endpoint is unknown.
			peers = append(peers, messaging.LivePeer{Endpoint: l.endpoint, State: messaging.PeerStalled})
		case l.Purpose.IsGossip() && (l.IsAccepted || l.IsUp) && !hasFailed:
			peers = append(peers, messaging.LivePeer{Node: l.Peer.Node, Endpoint: l.endpoint, State: messaging.PeerConnecting})
		}
	}
	return peers
}

// GetLongestRoundTrip returns the longest time that a machine has taken to accept a dial.
func (t *Table) GetLongestRoundTrip() time.Duration { return t.longestRoundTrip }

// recordLinkRelease covers the time until the next dial is accepted. On a slow path, two hosts can close each other's links as duplicates.
func (t *Table) recordLinkRelease(l *Link) {
	if !t.Boot.IsConfirmed() && len(t.Gossip) == 0 && l.Purpose.IsGossip() && (l.IsEstablished || (l.IsAccepted && l.handleDialResult != nil)) {
		peer := messaging.LivePeer{Node: l.Peer.Node, Endpoint: l.endpoint, State: messaging.PeerConnecting}
		t.released = failedPeer{peer, t.Environment.Now() + redialGrace + 2*t.longestRoundTrip}
	}
}

// recordLinkFailure runs when l has failed with cause. reply is the peer's hello, if that was the reason.
func (t *Table) recordLinkFailure(l *Link, reply *Hello, cause error) {
	if t.Boot.IsConfirmed() || !l.Purpose.IsGossip() || l.endpoint == t.Self.Endpoint {
		return
	}
	failed := failedPeer{LivePeer: messaging.LivePeer{Node: l.Peer.Node, Endpoint: l.endpoint, State: messaging.PeerStalled}}
	switch {
	case reply != nil && (reply.Cluster != t.GetCluster() || reply.Peer.MaxVersion < t.State.Version()):
		// A host of another cluster, or one that has been refused since before this state, knows nothing later.
		return
	case IsRefusal(cause):
		failed.State = messaging.PeerRefusing
	case errors.Is(cause, ErrPeerFull) && len(t.Gossip) == 0:
	case reply != nil, errors.Is(cause, ErrDialCanceled):
		return
	// A proxy without a backend accepts a connection too, but closes it at once.
	case !l.IsUp && (!l.IsAccepted || t.Environment.Now()-l.AcceptedAt < env.HeartbeatInterval):
		return
	}
	_, hasFailed := t.failures.GetEntry(l.endpoint)
	if now := t.Environment.Now(); !hasFailed && failed.State == messaging.PeerStalled && now < l.OpenedAt+HandshakeTimeout {
		failed.graceEnd = now + redialGrace
	}
	t.failures.PutEntry(l.endpoint, failed)
}
