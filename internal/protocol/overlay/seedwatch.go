package overlay

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// A reinstalled seed knows nobody but the seeds, so the cluster has to find it
// before `ringlet init` founds a second one. The topology redials the endpoints of
// unfenced members. The seed watch probes every other seed, and thereby also
// reveals a foreign cluster among them.
const (
	// A host probes after a random delay from minWatchDelay up to watchDelayPerMember
	// for each member, so the fleet probes a seed at most about four times a second.
	minWatchDelay       = 500 * time.Millisecond
	watchDelayPerMember = 500 * time.Millisecond
)

// listWatchedSeeds returns the entries of --join that may not lead to a member.
func (s *seedLinks) listWatchedSeeds() []*seedName {
	watched := slices.DeleteFunc(slices.Clone(s.names), func(name *seedName) bool {
		return name.endpoint == s.self.Endpoint || name.node == s.self.Node
	})
	for _, newest := range s.state.ListPeerEpochs() {
		for _, member := range newest.Members {
			if len(watched) == 0 {
				return nil
			}
			watched = slices.DeleteFunc(watched, func(name *seedName) bool {
				return (member.Endpoint == name.endpoint && member.State != epoch.Fenced) || (member.ID.Node == name.node && member.State == epoch.Active)
			})
		}
	}
	return watched
}

// scheduleSeedWatch runs after the result of listWatchedSeeds may have changed.
func (s *seedLinks) scheduleSeedWatch() {
	if s.self.Node != 0 && s.watchCount == 0 && !s.watchTask.IsScheduled() && len(s.listWatchedSeeds()) > 0 {
		window := watchDelayPerMember * time.Duration(max(1, s.state.CountMembers()))
		s.watchTask.Reschedule(minWatchDelay + s.environment.DrawDelay(window))
	}
}

func (s *seedLinks) probeWatchedSeeds() {
	for _, name := range s.listWatchedSeeds() {
		s.watchCount++
		s.countEvent("overlay.seed_probes")
		s.dialSeed(name.endpoint, purposeProbe, 0, func(result seedDial) {
			if name.node = 0; result.err == nil || errors.Is(result.err, errSelfDial) {
				name.node = result.reply.Peer.Node
			} else if isRefusal(result.err) {
				s.problems.recordProblem(name.endpoint, result.err)
			}
			s.watchCount--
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
