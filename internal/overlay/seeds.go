package overlay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ringlet/internal/env"
	"ringlet/internal/hostid"
)

const (
	// seedLinkCount is the number of seeds to which a host keeps a path while the
	// member tables do not connect it.
	seedLinkCount = 3
	// maxRedirectCount is far above the depth of a tree of 10,000 hosts.
	maxRedirectCount = 16
)

// seed is the host's path to one configured seed: a link to the seed itself or,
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

// startSeeds gives the seeds a random order. A host that has joined tries the member tables first.
func (o *Overlay) startSeeds() {
	retryAt := o.environment.Now()
	if o.state.Genesis() != nil {
		retryAt += hedgeDelay
	}
	for rank, index := range o.environment.Random.Perm(len(o.seeds)) {
		o.seeds[index].retryAt = retryAt - time.Duration(rank)
	}
}

func (o *Overlay) maintainSeedLinks(current *survey) {
	var idle []*seed
	missingCount := seedLinkCount
	for _, candidate := range o.seeds {
		switch l := o.links.findGossipLink(candidate.parent); {
		case candidate.isSelf:
		case l != nil:
			if missingCount--; missingCount >= 0 {
				current.required = append(current.required, l)
			}
		case !candidate.isDialing:
			idle = append(idle, candidate)
		}
	}
	for _, candidate := range o.seeds {
		if hedgeAt := candidate.dialedAt + env.DialTimeout; candidate.isDialing && current.now < hedgeAt {
			missingCount--
			o.scheduleMaintenanceAt(hedgeAt)
		}
	}
	slices.SortStableFunc(idle, func(a, b *seed) int { return cmp.Compare(a.retryAt, b.retryAt) })
	for _, candidate := range idle[:max(0, min(missingCount, len(idle)))] {
		if current.now < candidate.retryAt {
			o.scheduleMaintenanceAt(candidate.retryAt)
			continue
		}
		candidate.parent, candidate.isDialing, candidate.dialedAt = 0, true, current.now
		candidate.retryAt = current.now + o.environment.AddJitter(redialInterval)
		o.dialSeed(candidate, candidate.endpoint, 0)
		o.scheduleMaintenanceAt(current.now + env.DialTimeout)
	}
}

func (o *Overlay) dialSeed(target *seed, endpoint string, redirectCount int) {
	o.dialLink(endpoint, 0, purposeSeed, func(reply *hello, err error) {
		switch {
		case err == nil:
			target.parent = reply.Peer.Node
		case errors.Is(err, errPeerFull) && reply.Redirect != "" && redirectCount < maxRedirectCount:
			o.countEvent("overlay.redirects")
			o.dialSeed(target, reply.Redirect, redirectCount+1)
			return
		case isRefusal(err):
			target.retryAt = o.environment.Now() + o.environment.AddJitter(refusalRedialInterval)
		case redirectCount > 0:
			o.countEvent("overlay.redirects_failed")
		case errors.Is(err, errSelfDial):
			target.isSelf = true
		default:
			o.recordProblem(endpoint, err)
		}
		target.isDialing = false
		o.scheduleMaintenance()
	})
}
