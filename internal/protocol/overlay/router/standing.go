package router

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/link"
	"ringlet/internal/protocol/overlay/topology"
)

const (
	// The time from one dial of a target to the next doubles from minStandingBackoff.
	// A dial that the peer's machine accepts costs a handshake, so it backs off further.
	minStandingBackoff         = 50 * time.Millisecond
	MaxStandingBackoff         = time.Second
	maxAcceptedStandingBackoff = 8 * time.Second
	// maxStandingHandshakeCount limits the accepted dials in progress.
	maxStandingHandshakeCount = 8
)

// standingLinks keeps a link to each target of messaging.StandingLinks, except from one spoke to another.
type standingLinks struct {
	*link.Host
	links     *link.Table
	observers *link.ObserverList
	task      *env.Task
	targets   []*standingTarget
}

type standingTarget struct {
	node hostid.Node
	// outbound is the dial in progress or its link. It may be nil or closed.
	outbound          *link.Link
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
		} else if node != s.Self.Node && !slices.ContainsFunc(s.targets, hasNode) {
			s.targets = append(s.targets, &standingTarget{node: node, dialedAt: env.DistantPast, retryAt: env.DistantPast})
		}
	}
	for _, removed := range previous {
		if removed.outbound != nil {
			s.links.ReleaseLink(removed.outbound)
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
	now, handshakeCount := s.Environment.Now(), 0
	var due []*standingTarget
	for _, target := range s.targets {
		switch outbound := target.outbound; {
		case outbound != nil && outbound.IsEstablished && !outbound.IsClosed:
			s.releaseIfRedundant(outbound)
		case outbound != nil && !outbound.IsClosed:
			if outbound.IsAccepted || now < outbound.OpenedAt+minStandingBackoff {
				handshakeCount++
			}
		case s.links.FindLastingLink(target.node) != nil:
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
		if member := link.FindMember(s.State.ListPeerEpochs(), target.node); member != nil && s.ExpectsPath(member) {
			handshakeCount++
			s.dialTarget(target, member)
		}
	}
}

// releaseIfRedundant closes a standing link beside a gossip link to the same peer, which both hosts prefer.
// It waits until the frames that the peer has sent before that gossip link have arrived.
func (s *standingLinks) releaseIfRedundant(outbound *link.Link) {
	gossip := s.links.FindGossipLink(outbound.Peer.Node)
	if gossip == nil || gossip.IsSurplus {
		return
	}
	// The peer closes a surplus link after topology.SurplusLinkDelay.
	delay := gossip.EstablishedAt + 2*topology.SurplusLinkDelay - s.Environment.Now()
	if delay > 0 {
		s.task.ScheduleWithin(delay)
		return
	}
	s.CountEvent("overlay.redundant_links_closed")
	s.links.ReleaseLink(outbound)
}

func (s *standingLinks) dialTarget(target *standingTarget, member *epoch.Member) {
	now, limit := s.Environment.Now(), MaxStandingBackoff
	if previous := target.outbound; previous != nil && previous.IsAccepted {
		limit = maxAcceptedStandingBackoff
	}
	if now-target.dialedAt > 2*maxAcceptedStandingBackoff {
		target.backoff = 0
	}
	target.backoff = backoff.Policy{Initial: minStandingBackoff, Limit: limit}.ComputeNextDelay(target.backoff)
	target.dialedAt, target.retryAt = now, now+s.Environment.AddJitter(target.backoff)
	s.Environment.Counters.Increment("overlay.standing_dials")
	target.outbound = s.links.DialLink(member.Endpoint, target.node, link.PurposeStanding, func(_ *link.Hello, err error) {
		if err != nil && !errors.Is(err, link.ErrDialCanceled) && !errors.Is(err, link.ErrPeerFull) {
			s.observers.ReportUnreachable(target.outbound)
		}
	})
}
