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
	// startedAt is a loop time. Verifier.clock omits the stalls of a saturated machine, which would prolong the wait although both results are safe.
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
		fetch.startedAt = v.environment.Now()
		fetch.cancel = v.FetchVoterReplicas(v.state.Epochs()[index].Voters, func() {
			fetch.isComplete = true
			v.task.ScheduleWithin(0)
		})
	}
	return !fetch.isComplete && !v.isDue(fetch.startedAt+WitnessTimeout-v.environment.Now())
}

// needsCheckpoint reports whether newest shows the host as suspended, and has an active member that has not answered it.
func (v *Verifier) needsCheckpoint(newest *epoch.Epoch) bool {
	rows := newest.ListNodeMembers(v.self.Node)
	return len(rows) > 0 && rows[len(rows)-1].State == epoch.Suspended &&
		slices.ContainsFunc(newest.Members, func(member *epoch.Member) bool { return member.State == epoch.Active && !v.hasAnswered(member.ID.Node) })
}

func listActiveMembers(newest *epoch.Epoch) (members []hostid.ID) {
	for _, member := range newest.Members {
		if member.State == epoch.Active {
			members = append(members, member.ID)
		}
	}
	return members
}
