package verification

import (
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// The round that suspends a host has its last grants in its checkpoint. But the epoch may reach the witnesses long before those records.

// checkpointFetch is the request of a suspended host for the replicas of most voters of its domain.
type checkpointFetch struct {
	// startedAt is a time of Verifier.clock.
	startedAt  time.Duration
	isComplete bool
	// cancel is nil before the request.
	cancel func()
}

// awaitsCheckpoint reports whether the confirmation waits for the voters. After WitnessTimeout, a deferral replaces that wait.
func (v *Verifier) awaitsCheckpoint() bool {
	fetch := &v.checkpoint
	if fetch.cancel == nil {
		index := slices.IndexFunc(v.state.Epochs(), v.needsCheckpoint)
		if index < 0 {
			return false
		}
		v.environment.Counters.Increment("verification.checkpoint_requested")
		fetch.startedAt = v.clock.Now()
		fetch.cancel = v.FetchVoterReplicas(v.state.Epochs()[index].Voters, func() {
			fetch.isComplete = true
			v.task.ScheduleWithin(0)
		})
	}
	return !fetch.isComplete && !v.hasElapsed(fetch.startedAt+v.scaleTimeout(WitnessTimeout))
}

// needsCheckpoint reports whether newest shows the host as suspended, and has an active member that has not answered it.
func (v *Verifier) needsCheckpoint(newest *epoch.Epoch) bool {
	rows := newest.ListNodeMembers(v.self.Node)
	return len(rows) > 0 && rows[len(rows)-1].State == epoch.Suspended &&
		slices.ContainsFunc(listActiveMembers(newest), func(id hostid.ID) bool { return !v.hasAnswered(id.Node) })
}

func listActiveMembers(newest *epoch.Epoch) (members []hostid.ID) {
	for _, member := range newest.Members {
		if member.State == epoch.Active {
			members = append(members, member.ID)
		}
	}
	return members
}
