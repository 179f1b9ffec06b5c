package topology

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/overlay/link"
)

// A reinstalled seed knows nobody but the seeds, so the cluster has to find it
// before `ringlet init` founds a second one. The topology redials the endpoints of
// unfenced members, but slowly in a site that it cannot reach. The seed watch probes
// the seeds of such a site and those that are no members, and thereby also reveals
// a foreign cluster among them.
const (
	// A host probes after a random delay from minWatchDelay up to watchDelayPerMember
	// for each member, so the fleet probes a seed at most about four times a second.
	minWatchDelay       = 500 * time.Millisecond
	watchDelayPerMember = 500 * time.Millisecond
	// urgentWatchWindow limits the random delay on the few hosts that know of a seed's loss.
	urgentWatchWindow = 1500 * time.Millisecond
)

// outage is what the walks of this host have found unreachable.
type outage struct {
	// sites lists those to which the host is a gateway and has no link.
	sites []string
	// hasLostSeed means that a walk has passed the member to which a seed's name led.
	hasLostSeed bool
	// silentCount is the number of silent members whose share of the probes falls to this host.
	silentCount int
}

// listWatchedSeeds returns the entries of --join that may not lead to a member.
func (s *seedLinks) listWatchedSeeds() []*seedName {
	return slices.DeleteFunc(slices.Clone(s.names), func(name *seedName) bool {
		return name.endpoint == s.Self.Endpoint || name.node == s.Self.Node || s.leadsToMember(name)
	})
}

// leadsToMember searches the member tables only if the last match no longer holds.
func (s *seedLinks) leadsToMember(name *seedName) bool {
	isMatch := func(member *epoch.Member) bool {
		return member != nil && ((member.Endpoint == name.endpoint && member.State != epoch.Fenced) ||
			(member.ID.Node == name.node && member.State == epoch.Active))
	}
	epochs := slices.DeleteFunc(slices.Clone(s.State.ListPeerEpochs()), func(newest *epoch.Epoch) bool {
		return slices.Contains(s.outage.sites, newest.Site)
	})
	for _, newest := range epochs {
		if slices.ContainsFunc(newest.ListNodeMembers(name.matchedNode), isMatch) {
			return true
		}
	}
	for _, newest := range epochs {
		if index := slices.IndexFunc(newest.Members, isMatch); index >= 0 {
			name.matchedNode = newest.Members[index].ID.Node
			return true
		}
	}
	return false
}

// scheduleSeedWatch runs after the result of listWatchedSeeds may have changed.
func (s *seedLinks) scheduleSeedWatch() {
	if s.Self.Node != 0 && !s.watchTask.IsScheduled() && len(s.listWatchedSeeds()) > 0 {
		s.watchTask.Reschedule(s.drawWatchDelay())
	}
}

func (s *seedLinks) drawWatchDelay() time.Duration {
	return minWatchDelay + s.Environment.DrawDelay(s.computeWatchWindow())
}

func (s *seedLinks) computeWatchWindow() time.Duration {
	window := watchDelayPerMember * time.Duration(max(1, s.State.CountMembers()/(1+s.outage.silentCount)))
	if s.outage.hasLostSeed || len(s.outage.sites) > 0 {
		return min(window, urgentWatchWindow)
	}
	return window
}

// recordOutage runs in each maintenance. silentCount is the total of the local walks.
func (s *seedLinks) recordOutage(current *maintenanceRun, silentCount int) {
	previous, previousWindow := s.outage, s.computeWatchWindow()
	s.outage = outage{sites: slices.Concat(current.unreachableSites, current.lostSpokes), silentCount: silentCount / CycleCount}
	s.outage.hasLostSeed = slices.ContainsFunc(s.names, func(name *seedName) bool {
		passed := current.findVisited(name.lastNode)
		return passed != nil && passed.hasFailed()
	})
	hasGrown := s.computeWatchWindow() < previousWindow || !slices.Equal(s.outage.sites, previous.sites)
	if hasGrown && len(s.listWatchedSeeds()) > 0 {
		s.watchTask.ScheduleWithin(s.drawWatchDelay())
	}
}

func (s *seedLinks) probeWatchedSeeds() {
	for _, name := range s.listWatchedSeeds() {
		if name.isProbing {
			continue
		}
		name.isProbing = true
		s.CountEvent("overlay.seed_probes")
		s.dialSeed(name.endpoint, link.PurposeProbe, nil, func(result seedDial) {
			if name.node = 0; result.err == nil || errors.Is(result.err, link.ErrSelfDial) {
				name.node, name.lastNode = result.reply.Peer.Node, result.reply.Peer.Node
			} else if link.IsRefusal(result.err) {
				s.problems.RecordProblem(name.endpoint, result.err)
			}
			name.isProbing = false
			s.scheduleSeedWatch()
		})
	}
}

// watchUnreachableSeed watches a seed whose name may lead to another machine than that of node by now.
func (s *seedLinks) watchUnreachableSeed(node hostid.Node) {
	for _, name := range s.names {
		if name.node == node {
			name.node = 0
			s.scheduleSeedWatch()
		}
	}
}
