package overlay

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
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

// standingDialer is what standingLinks needs from the link layer.
type standingDialer interface {
	dialLink(endpoint string, node hostid.Node, reason purpose, handleResult func(*hello, error)) *link
	releaseLink(l *link)
	findLastingLink(node hostid.Node) *link
	reportUnreachable(node hostid.Node)
}

// standingLinks keeps a link to each target of messaging.StandingLinks.
type standingLinks struct {
	environment *env.Environment
	state       *replica.Replica
	dialer      standingDialer
	task        *env.Task
	self        hostid.Node
	targets     []*standingTarget
	// links holds the established standing links of both directions.
	links []*link
}

type standingTarget struct {
	node hostid.Node
	// outbound is the dial in progress or its link. It may be nil or closed.
	outbound          *link
	dialedAt, retryAt time.Duration
	backoff           time.Duration
}

func newStandingLinks(environment *env.Environment, state *replica.Replica, dialer standingDialer) *standingLinks {
	s := &standingLinks{environment: environment, state: state, dialer: dialer}
	s.task = env.NewTask(environment, s.maintainLinks)
	return s
}

func (s *standingLinks) setTargets(self hostid.Node, nodes []hostid.Node) {
	previous := s.targets
	s.self, s.targets = self, nil
	for _, node := range nodes[:min(len(nodes), messaging.MaxStandingLinkCount)] {
		hasNode := func(target *standingTarget) bool { return target.node == node }
		if index := slices.IndexFunc(previous, hasNode); index >= 0 {
			s.targets = append(s.targets, previous[index])
			previous = slices.Delete(previous, index, index+1)
		} else if node != self && !slices.ContainsFunc(s.targets, hasNode) {
			s.targets = append(s.targets, &standingTarget{node: node, dialedAt: longAgo, retryAt: longAgo})
		}
	}
	for _, removed := range previous {
		if removed.outbound != nil {
			s.dialer.releaseLink(removed.outbound)
		}
	}
	s.scheduleMaintenance()
}

func (s *standingLinks) isFull() bool {
	return len(filterLinks(s.links, func(l *link) bool { return l.isInbound })) >= maxInboundStandingCount
}

// addLink stores an established link. It comes first, because a peer that dials
// again has lost its earlier link.
func (s *standingLinks) addLink(l *link) { s.links = slices.Insert(slices.Clone(s.links), 0, l) }

func (s *standingLinks) removeLink(l *link) {
	if l.purpose == purposeStanding {
		s.links = filterLinks(s.links, func(other *link) bool { return other != l })
		s.scheduleMaintenance()
	}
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
		case outbound != nil && !outbound.isClosed:
			if !outbound.isEstablished && (outbound.isAccepted || now < outbound.openedAt+minStandingBackoff) {
				handshakeCount++
			}
		case s.dialer.findLastingLink(target.node) != nil:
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
		if member := findMember(s.state.Epochs(), target.node); member != nil {
			handshakeCount++
			s.dialTarget(target, member.Endpoint)
		}
	}
}

func (s *standingLinks) dialTarget(target *standingTarget, endpoint string) {
	now, limit := s.environment.Now(), maxStandingBackoff
	if previous := target.outbound; previous != nil && previous.isAccepted {
		limit = maxAcceptedStandingBackoff
	}
	if now-target.dialedAt > 2*maxAcceptedStandingBackoff {
		target.backoff = 0
	}
	target.backoff = min(max(2*target.backoff, minStandingBackoff), limit)
	target.dialedAt, target.retryAt = now, now+s.environment.AddJitter(target.backoff)
	s.environment.Counters.Increment("overlay.standing_dials")
	target.outbound = s.dialer.dialLink(endpoint, target.node, purposeStanding, func(_ *hello, err error) {
		if err != nil && !errors.Is(err, errDialCanceled) && !errors.Is(err, errPeerFull) {
			s.dialer.reportUnreachable(target.node)
		}
	})
}
