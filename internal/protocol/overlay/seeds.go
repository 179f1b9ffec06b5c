package overlay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
)

const (
	// seedLinkCount is the number of seeds to which a host keeps a path while the
	// member tables do not connect it.
	seedLinkCount = 3
	// seedRecheckInterval is how often a host that cannot reach a site revisits the seeds that it can reach.
	seedRecheckInterval = 10 * time.Second
	// maxRedirectCount is far above the depth of a tree of 10,000 hosts.
	maxRedirectCount = 16
)

// seed is the host's path to one address of a configured seed: a link to the seed itself or,
// after redirects, to a host that has such a path. A host that loses the link
// starts again at the seed, so it never attaches to a detached subtree.
type seed struct {
	endpoint string
	isSelf   bool
	// parent is the neighbor that the last successful dial reached.
	parent hostid.Node
	// isDialing is true from dialedAt until the last redirect has been followed.
	isDialing         bool
	dialedAt, retryAt time.Duration
}

// seedLinks dials and probes the entries of --join.
type seedLinks struct {
	*localHost
	links       *linkTable
	problems    *problemLog
	maintenance *maintenanceTimer
	// handleProbeReply receives the hello of each compatible seed that answers a probe.
	handleProbeReply func(*hello)

	names []*seedName
	paths []*seed
	// probedEndpoints holds the seeds that answered the last ProbeSeeds.
	probedEndpoints map[hostid.Node]string
}

// startSeeds gives the seeds a random order. A host that has joined tries the member tables first.
func (s *seedLinks) startSeeds() {
	retryAt := s.environment.Now()
	if s.state.Genesis() != nil {
		retryAt += hedgeDelay
	}
	s.rebuildSeeds(retryAt)
}

func (s *seedLinks) maintainSeedLinks(current *maintenanceRun) {
	missingCount := seedLinkCount
	for _, candidate := range s.paths {
		if l := s.links.findGossipLink(candidate.parent); l != nil && missingCount > 0 {
			missingCount--
			current.required = append(current.required, l)
		}
	}
	s.dialSeeds(current, missingCount, 0)
}

// dialSeeds keeps dialCount dials in progress, taking turns among the seeds to
// which the host has no path. A seed whose last dial succeeded is skipped for
// recheckInterval.
func (s *seedLinks) dialSeeds(current *maintenanceRun, dialCount int, recheckInterval time.Duration) {
	if dialCount > 0 {
		s.refreshSeedNames()
	}
	var idle []*seed
	for _, candidate := range s.paths {
		if hedgeAt := candidate.dialedAt + env.DialTimeout; candidate.isDialing && current.now < hedgeAt {
			dialCount--
			s.maintenance.scheduleRunAt(hedgeAt)
		} else if !candidate.isDialing && !candidate.isSelf && s.links.findGossipLink(candidate.parent) == nil {
			idle = append(idle, candidate)
		}
	}
	getDueTime := func(candidate *seed) time.Duration {
		if candidate.parent != 0 {
			return candidate.retryAt + recheckInterval
		}
		return candidate.retryAt
	}
	slices.SortStableFunc(idle, func(a, b *seed) int { return cmp.Compare(getDueTime(a), getDueTime(b)) })
	for _, candidate := range idle[:max(0, min(dialCount, len(idle)))] {
		if current.now < getDueTime(candidate) {
			s.maintenance.scheduleRunAt(getDueTime(candidate))
			continue
		}
		candidate.parent, candidate.isDialing, candidate.dialedAt = 0, true, current.now
		candidate.retryAt = current.now + s.environment.AddJitter(redialInterval)
		s.dialSeed(candidate, candidate.endpoint, 0)
		s.maintenance.scheduleRunAt(current.now + env.DialTimeout)
	}
}

func (s *seedLinks) dialSeed(target *seed, endpoint string, redirectCount int) {
	var dial *link
	dial = s.links.dialLink(endpoint, 0, purposeSeed, func(reply *hello, err error) {
		switch {
		case err == nil:
			target.parent = reply.Peer.Node
		case errors.Is(err, errPeerFull) && reply.Redirect != "" && redirectCount < maxRedirectCount:
			s.countEvent("overlay.redirects")
			s.dialSeed(target, reply.Redirect, redirectCount+1)
			return
		case redirectCount > 0:
			s.countEvent("overlay.redirects_failed")
		case errors.Is(err, errSelfDial):
			target.isSelf = true
		default:
			s.problems.recordProblem(endpoint, err)
		}
		if err != nil && dial.isAccepted && !errors.Is(err, errSelfDial) {
			target.retryAt = dial.openedAt + s.environment.AddJitter(handshakeRedialInterval)
		}
		target.isDialing = false
		s.maintenance.scheduleRun()
	})
}
