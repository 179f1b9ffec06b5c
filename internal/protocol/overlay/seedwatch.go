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
	task         *env.Task
	pendingCount int
}

// listWatchedSeeds returns the entries of --join that may not lead to a member.
func (o *Overlay) listWatchedSeeds() []*seedName {
	watched := slices.DeleteFunc(slices.Clone(o.seedNames), func(name *seedName) bool {
		return name.endpoint == o.self.Endpoint || name.node == o.self.Node
	})
	for _, newest := range o.state.Epochs() {
		for _, member := range newest.Members {
			if len(watched) == 0 {
				return nil
			}
			watched = slices.DeleteFunc(watched, func(name *seedName) bool {
				return member.Endpoint == name.endpoint && member.State != epoch.Fenced || member.ID.Node == name.node && member.State == epoch.Active
			})
		}
	}
	return watched
}

// scheduleSeedWatch runs after the result of listWatchedSeeds may have changed.
func (o *Overlay) scheduleSeedWatch() {
	if watch := &o.seedWatch; o.self.Node != 0 && watch.pendingCount == 0 && !watch.task.IsScheduled() && len(o.listWatchedSeeds()) > 0 {
		window := watchDelayPerMember * time.Duration(max(1, o.state.CountMembers()))
		watch.task.Reschedule(minWatchDelay + time.Duration(o.environment.Random.Int64N(int64(window))))
	}
}

func (o *Overlay) probeWatchedSeeds() {
	for _, name := range o.listWatchedSeeds() {
		o.seedWatch.pendingCount++
		o.countEvent("overlay.seed_probes")
		o.dialLink(name.endpoint, 0, purposeProbe, func(reply *hello, err error) {
			if name.node = 0; err == nil || errors.Is(err, errSelfDial) {
				name.node = reply.Peer.Node
			} else if isRefusal(err) {
				o.recordProblem(name.endpoint, err)
			}
			o.seedWatch.pendingCount--
			o.scheduleSeedWatch()
		})
	}
}

// watchUnreachableSeed watches a seed whose name may lead to another machine than that of node by now.
func (o *Overlay) watchUnreachableSeed(node hostid.Node) {
	for _, name := range o.seedNames {
		if name.node == node {
			name.node = 0
			o.scheduleSeedWatch()
		}
	}
}
