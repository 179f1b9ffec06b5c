package verification

import (
	"slices"
	"time"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// A timeout lets a host act without the answers of peers that may be gone. A peer that
// has proved to run is not gone, so no timeout expires while such a peer has not answered.

const (
	// roundTripCount times the longest measured round trip replaces a shorter timeout. It covers a failed dial and the next.
	roundTripCount = 2
	// maxConnectDuration is the time from which a connection without an answer counts as stalled.
	// It exceeds the overlay's timeouts of a handshake and of a pull together.
	maxConnectDuration = 30 * time.Second
)

// The live peers that a decision waits for. Witnesses outweigh a peer that cannot answer, or
// one paused host would block its site for good. Only a confirmed witness outweighs a refusal.
var (
	awaitedWithoutWitness     = []messaging.LivePeerState{messaging.PeerConnecting, messaging.PeerRefusing, messaging.PeerStalled}
	awaitedAmongRebootedHosts = []messaging.LivePeerState{messaging.PeerConnecting, messaging.PeerRefusing}
	awaitedBesideRunningHost  = []messaging.LivePeerState{messaging.PeerConnecting}
)

// hasTimedOut reports whether timeout has passed since start, a time of clock, and no live peer in one of the awaited states is left to answer.
func (v *Verifier) hasTimedOut(start, timeout time.Duration, awaited []messaging.LivePeerState) bool {
	if !v.hasElapsed(start + v.scaleTimeout(timeout)) {
		return false
	}
	_, found := v.findLivePeer(start, awaited)
	if found {
		// No event reports the end of a dial.
		v.task.ScheduleWithin(requestInterval)
	}
	return !found
}

// findLivePeer returns a live peer in one of states that has not answered, for a wait that began at start.
func (v *Verifier) findLivePeer(start time.Duration, states []messaging.LivePeerState) (peer messaging.LivePeer, found bool) {
	for _, peer = range v.overlay.ListLivePeers() {
		if peer.State == messaging.PeerConnecting && (v.clock.Now() >= start+maxConnectDuration || v.isAnswerOverdue(peer.Node)) {
			peer.State = messaging.PeerStalled
		}
		if peer.State == messaging.PeerPartial && !v.lacksSource[peer.Node] {
			peer.State = messaging.PeerStalled
		}
		if slices.Contains(states, peer.State) && !v.hasAnswered(peer.Node) {
			return peer, true
		}
	}
	return messaging.LivePeer{}, false
}

// isAnswerOverdue reports whether node has sent its replica, but has ignored the requests since.
func (v *Verifier) isAnswerOverdue(node hostid.Node) bool {
	return slices.ContainsFunc(v.witnesses, func(known witness) bool {
		return known.node == node && v.clock.Now() >= known.comparedAt+v.scaleTimeout(PeerTimeout)
	})
}

func (v *Verifier) scaleTimeout(timeout time.Duration) time.Duration {
	return max(timeout, roundTripCount*v.overlay.GetLongestRoundTrip())
}

func (v *Verifier) isRefused() bool {
	if v.progress.Phase == Confirmed {
		return false
	}
	_, found := v.findLivePeer(v.startedAt, []messaging.LivePeerState{messaging.PeerRefusing})
	return found
}

// blockAllocation treats the downtime of a host that has been refused as unknown. The driver keeps
// that verdict, so no later silence lets the host allocate, even after a restart.
func (v *Verifier) blockAllocation() {
	if v.wasRefused && v.progress.IsRecent {
		if v.progress.IsRecent = false; v.progress.Phase == Blocked {
			v.handleChange()
		}
	}
	v.setPhase(Blocked)
}

// hasElapsed is isDue for a time of clock.
func (v *Verifier) hasElapsed(deadline time.Duration) bool { return v.isDue(deadline - v.clock.Now()) }

// hasUptime is isDue for the time since the machine's boot.
func (v *Verifier) hasUptime(uptime time.Duration) bool { return v.isDue(uptime - v.measureUptime()) }

func (v *Verifier) measureUptime() time.Duration {
	return v.progress.Uptime + v.environment.Now() - v.loopStartedAt
}

// isDue schedules updatePhase after remaining, if that is positive.
func (v *Verifier) isDue(remaining time.Duration) bool {
	if remaining > 0 {
		v.task.ScheduleWithin(remaining)
	}
	return remaining <= 0
}
