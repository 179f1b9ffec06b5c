package link

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/messaging"
)

const (
	// failureRetention outlasts the delay of a redial and its handshake, so a peer that keeps failing stays listed.
	failureRetention = 2*HandshakeTimeout + longDialTimeout
	// Every recheckInterval, the table dials up to maxRecheckCount failed peers that nothing has dialed for failureRetention.
	recheckInterval = time.Second
	maxRecheckCount = 8
	// redialGrace is how long a peer still counts as connecting after it has ended a first handshake, as it does when its pause ends.
	redialGrace = time.Second
)

type failedPeer struct {
	messaging.LivePeer
	graceEnd time.Duration
	// failedAt is the time of the latest proof of life, and dialedAt that of the latest attempt.
	failedAt, dialedAt time.Duration
}

// livePeers is the part of the Table that remembers proofs of life until the host's boot is confirmed.
type livePeers struct {
	// failures holds, by endpoint, the running peers whose last gossip link or dial has failed.
	// Only the result of a later dial removes an entry, because time also passes while this process is paused.
	failures         map[string]failedPeer
	recheck          *env.Task
	longestRoundTrip time.Duration
	// released is the peer of the last link that either side has closed on purpose while the host had no other.
	released failedPeer
}

// ListLivePeers returns the peers that have proved to run, while the host's boot is not confirmed. A peer may appear twice.
func (t *Table) ListLivePeers() (peers []messaging.LivePeer) {
	for _, endpoint := range slices.Sorted(maps.Keys(t.failures)) {
		failed := t.failures[endpoint]
		if t.Environment.Now() < failed.graceEnd {
			failed.State = messaging.PeerConnecting
		}
		peers = append(peers, failed.LivePeer)
	}
	if t.Environment.Now() < t.released.graceEnd {
		peers = append(peers, t.released.LivePeer)
	}
	for _, l := range t.ListAll() {
		switch _, hasFailed := t.failures[l.endpoint]; {
		case l.IsInbound && !l.IsEstablished:
			// No later attempt of this dialer can be told from its first, because its endpoint is unknown.
			peers = append(peers, messaging.LivePeer{Endpoint: l.endpoint, State: messaging.PeerStalled})
		case l.Purpose.IsGossip() && l.IsPeerPartial:
			peers = append(peers, messaging.LivePeer{Node: l.Peer.Node, Endpoint: l.endpoint, State: messaging.PeerPartial})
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
		t.released = failedPeer{LivePeer: peer, graceEnd: t.Environment.Now() + redialGrace + 2*t.longestRoundTrip}
	}
}

// recordLinkFailure runs when l has failed with cause. reply is the peer's hello, if that was the reason.
func (t *Table) recordLinkFailure(l *Link, reply *Hello, cause error) {
	if t.Boot.IsConfirmed() || !l.Purpose.IsGossip() || l.endpoint == t.Self.Endpoint || errors.Is(cause, ErrDialCanceled) {
		return
	}
	now := t.Environment.Now()
	previous, hasFailed := t.failures[l.endpoint]
	state, isLive := t.classifyFailure(l, reply, cause)
	switch {
	// Silence does not end a refusal, because the peer may be cut off or paused.
	case previous.State == messaging.PeerRefusing && reply == nil && !errors.Is(cause, env.ErrNoDaemon):
		previous.dialedAt = now
		t.failures[l.endpoint] = previous
	case isLive:
		failed := failedPeer{LivePeer: messaging.LivePeer{Node: l.Peer.Node, Endpoint: l.endpoint, State: state}, failedAt: now, dialedAt: now}
		if !hasFailed && state == messaging.PeerStalled && now < l.OpenedAt+HandshakeTimeout {
			failed.graceEnd = now + redialGrace
		}
		t.failures[l.endpoint] = failed
		t.recheck.ScheduleWithin(failureRetention)
	case previous.State == messaging.PeerRefusing || now >= previous.failedAt+failureRetention:
		delete(t.failures, l.endpoint)
	}
}

// classifyFailure returns the state of the peer of l, if the failure proves that it runs and may know a later state.
func (t *Table) classifyFailure(l *Link, reply *Hello, cause error) (state messaging.LivePeerState, isLive bool) {
	switch {
	case reply != nil && (reply.Cluster != t.GetCluster() || reply.Peer.MaxVersion < t.State.Version()):
		// A host of another cluster, or one that has been refused since before this state, knows nothing later.
		return state, false
	case IsRefusal(cause):
		return messaging.PeerRefusing, true
	case reply != nil:
		return messaging.PeerStalled, errors.Is(cause, ErrPeerFull) && len(t.Gossip) == 0
	default:
		// A proxy without a backend accepts a connection too, but closes it at once.
		return messaging.PeerStalled, l.IsUp || (l.IsAccepted && t.Environment.Now()-l.AcceptedAt >= env.HeartbeatInterval)
	}
}

// recheckFailures dials the failed peers that the topology no longer needs, so that their entries can end.
func (t *Table) recheckFailures() {
	if t.Boot.IsConfirmed() {
		clear(t.failures)
	}
	if len(t.failures) == 0 {
		return
	}
	t.recheck.ScheduleWithin(recheckInterval)
	now := t.Environment.Now()
	due := slices.DeleteFunc(slices.Collect(maps.Values(t.failures)), func(failed failedPeer) bool { return now < failed.dialedAt+failureRetention })
	slices.SortFunc(due, func(a, b failedPeer) int {
		return cmp.Or(cmp.Compare(a.dialedAt, b.dialedAt), cmp.Compare(a.Endpoint, b.Endpoint))
	})
	for _, failed := range due[:min(len(due), maxRecheckCount)] {
		if slices.ContainsFunc(t.Neighbors, func(peer messaging.Peer) bool { return peer.Endpoint == failed.Endpoint }) {
			delete(t.failures, failed.Endpoint)
			continue
		}
		failed.dialedAt = now
		t.failures[failed.Endpoint] = failed
		t.DialLink(failed.Endpoint, failed.Node, PurposeSeed, nil)
	}
}
