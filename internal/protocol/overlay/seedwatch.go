package overlay

import (
	"errors"
	"slices"
	"time"

	"ringlet/internal/core/env"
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

type seedWatch struct {
	*localHost
	links    *linkTable
	problems *problemLog
	seeds    *seedLinks

	task         *env.Task
	pendingCount int
}

// listWatchedSeeds returns the entries of --join that may not lead to a member.
func (w *seedWatch) listWatchedSeeds() []*seedName {
	watched := slices.DeleteFunc(slices.Clone(w.seeds.names), func(name *seedName) bool {
		return name.endpoint == w.self.Endpoint || name.node == w.self.Node
	})
	for _, newest := range w.state.ListPeerEpochs() {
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
func (w *seedWatch) scheduleSeedWatch() {
	if w.self.Node != 0 && w.pendingCount == 0 && !w.task.IsScheduled() && len(w.listWatchedSeeds()) > 0 {
		window := watchDelayPerMember * time.Duration(max(1, w.state.CountMembers()))
		w.task.Reschedule(minWatchDelay + w.environment.DrawDelay(window))
	}
}

func (w *seedWatch) probeWatchedSeeds() {
	for _, name := range w.listWatchedSeeds() {
		w.pendingCount++
		w.countEvent("overlay.seed_probes")
		w.links.dialLink(name.endpoint, 0, purposeProbe, func(reply *hello, err error) {
			if name.node = 0; err == nil || errors.Is(err, errSelfDial) {
				name.node = reply.Peer.Node
			} else if isRefusal(err) {
				w.problems.recordProblem(name.endpoint, err)
			}
			w.pendingCount--
			w.scheduleSeedWatch()
		})
	}
}

// watchUnreachableSeed watches a seed whose name may lead to another machine than that of node by now.
func (w *seedWatch) watchUnreachableSeed(node hostid.Node) {
	for _, name := range w.seeds.names {
		if name.node == node {
			name.node = 0
			w.scheduleSeedWatch()
		}
	}
}
