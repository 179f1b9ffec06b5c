package overlay

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

const (
	maxInboundStandingCount = 4 * messaging.MaxStandingLinkCount
	// The time from one dial of a target to the next doubles from minStandingBackoff.
	// A dial that the peer's machine accepts costs a handshake, so it backs off further.
	minStandingBackoff         = 50 * time.Millisecond
	maxStandingBackoff         = time.Second
	maxAcceptedStandingBackoff = 8 * time.Second
	// maxStandingHandshakeCount limits the accepted dials in progress.
	maxStandingHandshakeCount = 8
)

// standingLinks keeps a link to each target of messaging.StandingLinks, except from one spoke to another.
type standingLinks struct {
	*localHost
	links     *linkTable
	observers *observerList
	task      *env.Task
	targets   []*standingTarget
}

type standingTarget struct {
	node hostid.Node
	// outbound is the dial in progress or its link. It may be nil or closed.
	outbound          *link
	dialedAt, retryAt time.Duration
	backoff           time.Duration
}

func (s *standingLinks) setTargets(nodes []hostid.Node) {
	previous := s.targets
	s.targets = nil
	for _, node := range nodes[:min(len(nodes), messaging.MaxStandingLinkCount)] {
		hasNode := func(target *standingTarget) bool { return target.node == node }
		if index := slices.IndexFunc(previous, hasNode); index >= 0 {
			s.targets = append(s.targets, previous[index])
			previous = slices.Delete(previous, index, index+1)
		} else if node != s.self.Node && !slices.ContainsFunc(s.targets, hasNode) {
			s.targets = append(s.targets, &standingTarget{node: node, dialedAt: env.DistantPast, retryAt: env.DistantPast})
		}
	}
	for _, removed := range previous {
		if removed.outbound != nil {
			s.links.releaseLink(removed.outbound)
		}
	}
	s.scheduleMaintenance()
}

func (s *standingLinks) scheduleMaintenance() {
	if len(s.targets) > 0 {
		s.task.ScheduleWithin(0)
	}
}

func (s *standingLinks) maintainLinks() {
	now, handshakeCount := s.environment.Now(), 0
	var due []*standingTarget
	for _, target := range s.targets {
		switch outbound := target.outbound; {
		case outbound != nil && outbound.isEstablished && !outbound.isClosed:
			s.releaseIfRedundant(outbound)
		case outbound != nil && !outbound.isClosed:
			if outbound.isAccepted || now < outbound.openedAt+minStandingBackoff {
				handshakeCount++
			}
		case s.links.findLastingLink(target.node) != nil:
		case now < target.retryAt:
			s.task.ScheduleWithin(target.retryAt - now)
		default:
			due = append(due, target)
		}
	}
	for _, target := range due {
		if handshakeCount >= maxStandingHandshakeCount {
			s.task.ScheduleWithin(minStandingBackoff)
			break
		}
		if member := findMember(s.state.ListPeerEpochs(), target.node); member != nil && s.expectsPath(member) {
			handshakeCount++
			s.dialTarget(target, member)
		}
	}
}

// releaseIfRedundant closes a standing link beside a gossip link to the same peer, which both hosts prefer.
// It waits until the frames that the peer has sent before that gossip link have arrived.
func (s *standingLinks) releaseIfRedundant(outbound *link) {
	gossip := s.links.findGossipLink(outbound.peer.Node)
	if gossip == nil || gossip.isSurplus {
		return
	}
	// The peer closes a surplus link after surplusLinkDelay.
	delay := gossip.establishedAt + 2*surplusLinkDelay - s.environment.Now()
	if delay > 0 {
		s.task.ScheduleWithin(delay)
		return
	}
	s.countEvent("overlay.redundant_links_closed")
	s.links.releaseLink(outbound)
}

func (s *standingLinks) dialTarget(target *standingTarget, member *epoch.Member) {
	now, limit := s.environment.Now(), maxStandingBackoff
	if previous := target.outbound; previous != nil && previous.isAccepted {
		limit = maxAcceptedStandingBackoff
	}
	if now-target.dialedAt > 2*maxAcceptedStandingBackoff {
		target.backoff = 0
	}
	target.backoff = backoff.Policy{Initial: minStandingBackoff, Limit: limit}.ComputeNextDelay(target.backoff)
	target.dialedAt, target.retryAt = now, now+s.environment.AddJitter(target.backoff)
	s.environment.Counters.Increment("overlay.standing_dials")
	target.outbound = s.links.dialLink(member.Endpoint, target.node, purposeStanding, func(_ *hello, err error) {
		if err != nil && !errors.Is(err, errDialCanceled) && !errors.Is(err, errPeerFull) {
			s.observers.reportUnreachable(target.outbound)
		}
	})
}
