package topology

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/overlay/link"
)

const (
	// SeedLinkCount is the number of seeds to which a host keeps a path while the
	// member tables do not connect it.
	SeedLinkCount = 3
	// SeedRecheckInterval is how often a host that cannot reach a site revisits the seeds that it can reach.
	SeedRecheckInterval = 10 * time.Second
	// maxSeedRedialInterval limits the back-off from a seed.
	maxSeedRedialInterval = 20 * time.Second
	// maxRedirectCount is far above the depth of a tree of 10,000 hosts.
	maxRedirectCount = 16
)

var seedBackoff = backoff.Policy{Initial: handshakeRedialInterval, Limit: maxSeedRedialInterval}

// seed is the host's path to one address of a configured seed: a link to the seed itself or,
// after redirects, to a host that has such a path. A host that loses the link starts again at the seed.
type seed struct {
	endpoint string
	isSelf   bool
	// parent is the neighbor that the last successful dial reached, after redirectCount redirects.
	parent        hostid.Node
	redirectCount int
	// redirectKey selects the same redirects again while the hosts on the path keep their links.
	redirectKey uint64
	// isConfirmed means that no dead link has led to parent.
	isConfirmed bool
	// failureCount dials in a row have cost the seed a handshake and opened no link.
	failureCount int
	// failedRedirectCount dials in a row have failed after the seed had answered.
	failedRedirectCount int
	// isDialing is true from dialedAt until the last redirect has been followed.
	isDialing                    bool
	dialedAt, retryAt, recheckAt time.Duration
}

// computeRecheckDelay returns when a new path with redirects is checked. A host that counts a dead link
// may redirect to a subtree that is cut off from the seed, and has closed that link by then. Each level of
// the tree is wider than the one above and waits longer by the same factor, so all levels cost the seed the same.
func computeRecheckDelay(redirectCount int) time.Duration {
	const maxDepth = 5
	interval := SeedRecheckInterval
	for range min(redirectCount, maxDepth) - 1 {
		interval *= link.MaxInboundJoinerCount
	}
	return interval
}

// seedDial is the outcome of dialSeed.
type seedDial struct {
	reply         *link.Hello
	err           error
	redirectCount int
	// wasNeighbor means that the last endpoint needed no dial. reply then has only its Peer.
	wasNeighbor bool
	// isAccepted means that the seed's machine accepted the connection.
	isAccepted bool
}

// seedLinks makes every dial to a host that the member tables do not name: to
// the entries of --join, and to a member that has found this host.
type seedLinks struct {
	*link.Host
	links       *link.Table
	problems    *link.ProblemLog
	maintenance *maintenanceTimer

	names []*seedName
	paths []*seed
	// contact is the path to the last member that dialed this host before it knew any member,
	// or to the last host of linkToReplacement, which dials again at replacementRetryAt.
	contact            seed
	replacementRetryAt time.Duration
	// hasFailedRedirect means that a redirect has led to a host that did not answer, and that may be in another spoke.
	hasFailedRedirect bool
	// watchTask starts the probes of seedwatch.go.
	watchTask *env.Task
	outage    outage
	// probedEndpoints holds the seeds that answered the last ProbeSeeds.
	probedEndpoints map[hostid.Node]string
}

// startSeeds gives the seeds a random order. A host that has joined tries the member tables first.
func (s *seedLinks) startSeeds() {
	retryAt := s.Environment.Now()
	if s.State.Genesis() != nil {
		retryAt += link.HedgeDelay
	}
	s.rebuildSeeds(retryAt)
}

func (s *seedLinks) maintainSeedLinks(current *maintenanceRun) {
	missingCount := SeedLinkCount
	for _, candidate := range s.paths {
		if l := s.links.FindGossipLink(candidate.parent); l != nil && missingCount > 0 {
			missingCount--
			current.required = append(current.required, l)
			s.recheckPath(candidate)
		}
	}
	s.dialSeeds(current, missingCount, 0)
}

// recheckPath follows the redirects of path again. They lead to a neighbor if the path is intact, and
// then no link changes: messages may be returning over it. One such check suffices, because a
// host on the path that loses its link later starts again at a seed.
func (s *seedLinks) recheckPath(path *seed) {
	switch {
	case path.isConfirmed || path.isDialing:
	case path.recheckAt == 0:
		path.recheckAt = s.Environment.Now() + s.Environment.AddJitter(computeRecheckDelay(path.redirectCount))
		fallthrough
	case s.Environment.Now() < path.recheckAt:
		s.maintenance.scheduleRunAt(path.recheckAt)
	default:
		s.CountEvent("overlay.seed_paths_rechecked")
		s.followPath(path)
	}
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
		} else if !candidate.isDialing && !candidate.isSelf && s.links.FindGossipLink(candidate.parent) == nil {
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
		s.openPath(candidate)
		s.maintenance.scheduleRunAt(current.now + env.DialTimeout)
	}
}

// joinOnContact dials back a compatible member whose own dial opens no link,
// because it is a probe or expects the previous host of this endpoint. A genesis
// does not end that need: a crash can keep it and lose the member tables, and a partial replica may name no running host.
func (s *seedLinks) joinOnContact(request *link.Hello) {
	hasOtherPath := s.State.CountMembers() > 0 && (!s.State.IsPartial() || len(s.links.Gossip) > 0)
	if hasOtherPath || request.Cluster == 0 {
		return
	}
	if !s.contact.isDialing {
		s.CountEvent("overlay.contacts_followed")
		s.contact = seed{endpoint: request.Peer.Endpoint}
		s.openPath(&s.contact)
	}
}

// linkToReplacement dials a host of this cluster that has answered at a member's endpoint, if
// the member tables do not lead to it. They may be outdated after a split, and the link
// lasts long enough to fetch newer ones.
func (s *seedLinks) linkToReplacement(reply *link.Hello) {
	member := link.FindMember(s.State.ListPeerEpochs(), reply.Peer.Node)
	isListed := member != nil && member.State != epoch.Fenced && member.Endpoint == reply.Peer.Endpoint
	if reply.Cluster == 0 || isListed || s.contact.isDialing || s.Environment.Now() < s.replacementRetryAt {
		return
	}
	s.CountEvent("overlay.replacements_followed")
	s.contact, s.replacementRetryAt = seed{endpoint: reply.Peer.Endpoint}, s.Environment.Now()+s.Environment.AddJitter(handshakeRedialInterval)
	s.openPath(&s.contact)
}

// openPath draws new redirects, because the previous ones may lead to an unreachable host.
func (s *seedLinks) openPath(path *seed) {
	path.parent, path.redirectKey = 0, s.Environment.Random.Uint64()
	s.followPath(path)
}

func (s *seedLinks) followPath(path *seed) {
	path.isDialing, path.dialedAt = true, s.Environment.Now()
	path.retryAt = path.dialedAt + s.Environment.AddJitter(redialInterval)
	s.dialSeed(path.endpoint, link.PurposeSeed, path, func(result seedDial) {
		path.failedRedirectCount++
		if result.err == nil || result.redirectCount == 0 {
			path.failedRedirectCount = 0
		}
		switch {
		case result.wasNeighbor && s.links.FindGossipLink(path.parent) != nil:
			path.isConfirmed = true
		case result.err == nil:
			path.parent, path.redirectCount, path.failureCount = result.reply.Peer.Node, result.redirectCount, 0
			path.isConfirmed = result.redirectCount == 0
		case errors.Is(result.err, link.ErrSelfDial) && result.redirectCount == 0:
			path.isSelf = true
		case result.isAccepted:
			// A whole fleet may be dialing the same few seeds, and an overloaded seed fails the handshakes that it has paid for.
			path.retryAt = path.dialedAt + s.Environment.AddJitter(seedBackoff.ComputeDelay(path.failureCount))
			path.failureCount++
			fallthrough
		default:
			s.problems.RecordProblem(path.endpoint, result.err)
		}
		path.isDialing, path.recheckAt = false, 0
		s.maintenance.scheduleRun()
	})
}

// dialSeed dials seedEndpoint, follows its redirects, and calls done once. path may be nil.
func (s *seedLinks) dialSeed(seedEndpoint string, reason link.Purpose, path *seed, done func(seedDial)) {
	var dialEndpoint func(endpoint string, node hostid.Node, redirectCount int)
	dialEndpoint = func(endpoint string, node hostid.Node, redirectCount int) {
		index := slices.IndexFunc(s.links.Neighbors, func(peer messaging.Peer) bool { return peer.Endpoint == endpoint })
		if index >= 0 && reason == link.PurposeSeed {
			done(seedDial{reply: &link.Hello{Peer: s.links.Neighbors[index]}, redirectCount: redirectCount, wasNeighbor: true})
			return
		}
		var dial *link.Link
		dial = s.links.DialLink(endpoint, node, reason, func(reply *link.Hello, err error) {
			if errors.Is(err, link.ErrPeerFull) && reply.Redirect != "" && redirectCount < maxRedirectCount {
				s.CountEvent("overlay.redirects")
				dialEndpoint(reply.Redirect, reply.RedirectNode, redirectCount+1)
				s.dialFirstVoter(reply)
				return
			}
			if err != nil && redirectCount > 0 {
				s.CountEvent("overlay.redirects_failed")
				mayBeSpoke := reply == nil && !link.IsRefusal(err)
				if (mayBeSpoke || node != 0) && !s.hasFailedRedirect && !errors.Is(err, link.ErrDialCanceled) {
					s.hasFailedRedirect = true
					s.dialSeed(seedEndpoint, reason, path, done)
					return
				}
				err = fmt.Errorf("the seed is full and redirected this host to %s: %w", endpoint, err)
			}
			done(seedDial{reply: reply, err: err, redirectCount: redirectCount, isAccepted: dial.IsAccepted || redirectCount > 0})
		})
		dial.HasFailedRedirect = s.hasFailedRedirect
		if path != nil {
			dial.RedirectKey = path.redirectKey
			dial.RefusesSpokeRedirect = path.failedRedirectCount >= maxSpokeRedirectFailureCount && len(s.links.Gossip) == 0
			dial.AcceptsSiteRedirect = redirectCount == 0 && !s.hasFailedRedirect && s.State.Genesis() == nil
		}
	}
	dialEndpoint(seedEndpoint, 0, 0)
}
