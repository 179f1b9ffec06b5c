// Package reclaim runs `ringlet reclaim`, and explains what the return of each unreachable host's space waits for.
package reclaim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/health"
	"ringlet/internal/protocol/membership"
)

// slowRoundTimeout is how much longer than its declarations a command waits for a domain that has a quorum.
const slowRoundTimeout = membership.DeclarationTimeout

// reclaimRun is one call of Reclaim.
type reclaimRun struct {
	*Reclaimer
	members     []*epoch.Member
	isDestroyed bool
	hasQuorum   map[hostid.Domain]bool
	// isAlive holds the targets that answered the poll or refuted the evidence.
	isAlive map[hostid.ID]bool
	// declaredUnder maps each target whose evidence was published to the epoch at that time.
	declaredUnder map[hostid.ID]uint32
}

// Reclaimer serves the operator's questions and declarations about other hosts.
type Reclaimer struct {
	environment *env.Environment
	replica     *replica.Replica
	member      *membership.Membership
	health      *health.Monitor

	// recentlyRetired lets a repeated operator command still resolve a name.
	recentlyRetired []*epoch.Member
	// inactiveSince holds when this process saw each member stop being active.
	inactiveSince map[hostid.ID]time.Duration
}

// New returns the reclaimer of member's host.
func New(environment *env.Environment, state *replica.Replica, member *membership.Membership) *Reclaimer {
	r := &Reclaimer{environment: environment, replica: state, member: member, health: member.GetHealth()}
	state.Subscribe(func(change replica.Change) {
		if change.Epoch != nil && member.IsRunning() {
			r.recordRetired(change)
			r.recordInactive(change)
		}
	})
	return r
}

// Reclaim asks the domain of each target, an identity or an unambiguous name,
// what is missing, and records evidence if destroyed is true. It calls done
// once, with an error only for an invalid target or a host that is not ready.
func (r *Reclaimer) Reclaim(targets []string, destroyed bool, done func([]HostReport, error)) {
	members, err := r.resolveTargets(targets)
	if len(targets) == 0 {
		err = errors.New("name at least one host")
	}
	if err = cmp.Or(r.member.CheckCommand(), err); err != nil {
		done(nil, err)
		return
	}
	run := &reclaimRun{r, members, destroyed, map[hostid.Domain]bool{}, map[hostid.ID]bool{}, map[hostid.ID]uint32{}}
	var nodes []hostid.Node
	var declared []hostid.ID
	var epochs []*epoch.Epoch
	for _, member := range members {
		if !r.member.HasEnded(member.ID) {
			nodes, declared = append(nodes, member.ID.Node), append(declared, member.ID)
		}
		if newest := r.replica.Epoch(member.ID.Domain); !slices.Contains(epochs, newest) {
			epochs = append(epochs, newest)
		}
	}
	liveness := &health.Probe{
		Targets: append(nodes, epoch.ListRecentVoters(epochs...)...), Declared: declared, IsCommand: true, Timeout: health.HostTimeout,
	}
	liveness.Done = func(answered paxos.NodeSet) {
		for _, polled := range epochs {
			run.hasQuorum[polled.Domain] = r.member.HasReachedQuorum(polled, answered)
		}
		run.publishEvidence(liveness)
		r.member.WaitUntil(membership.DeclarationTimeout, run.isSettled, func(bool) {
			run.awaitSlowRounds(func() { done(run.createReports(), nil) })
		})
	}
	r.health.StartProbe(liveness)
}

// awaitSlowRounds follows the end of the declarations. If a domain has not recorded one, and still has
// a quorum, it waits for slowRoundTimeout. It does not repeat the evidence, which may be outdated by then.
func (r *reclaimRun) awaitSlowRounds(done func()) {
	var pending []*epoch.Epoch
	for _, member := range r.members {
		id := member.ID
		if newest := r.replica.Epoch(id.Domain); r.declaredUnder[id] != 0 && !r.isAlive[id] && !r.member.HasEnded(id) && !slices.Contains(pending, newest) {
			pending = append(pending, newest)
		}
	}
	if len(pending) == 0 {
		done()
		return
	}
	hasAllQuorums := func(answered paxos.NodeSet) bool {
		return !slices.ContainsFunc(pending, func(polled *epoch.Epoch) bool { return !r.member.HasReachedQuorum(polled, answered) })
	}
	probe := &health.Probe{Targets: epoch.ListRecentVoters(pending...), IsCommand: true, Timeout: health.QuorumTimeout, IsSufficient: hasAllQuorums}
	probe.Done = func(answered paxos.NodeSet) {
		for _, polled := range pending {
			r.hasQuorum[polled.Domain] = r.member.HasReachedQuorum(polled, answered)
		}
		if hasAllQuorums(answered) {
			r.member.WaitUntil(slowRoundTimeout, r.isSettled, func(bool) { done() })
		} else {
			done()
		}
	}
	r.health.StartProbe(probe)
}

func (r *reclaimRun) publishEvidence(liveness *health.Probe) {
	for _, member := range r.members {
		id := member.ID
		r.isAlive[id] = liveness.IsAlive(id)
		if r.isDestroyed && r.acceptsDeclaration(id) {
			r.declaredUnder[id] = r.replica.Epoch(id.Domain).Number
			r.member.DeclareDestroyed(id)
		}
	}
}

// acceptsDeclaration refuses evidence against a host that answers, and evidence
// that would have to wait for the host's domain.
func (r *reclaimRun) acceptsDeclaration(id hostid.ID) bool {
	return !r.isAlive[id] && r.hasQuorum[id.Domain]
}

// isSettled reports whether every declared host is retired, blocked or proven alive.
func (r *reclaimRun) isSettled() bool {
	isSettled := true
	blockers := r.findAllBlockers()
	for id, number := range r.declaredUnder {
		newest := r.replica.Epoch(id.Domain)
		isRefuted := newest.Number > number && slices.Contains(newest.Refuted, id)
		// Epoch number+2 was built from a poll that followed the declaration.
		hasAnsweredSince := newest.Number >= number+2 && newest.HasState(id, epoch.Active)
		if isRefuted || hasAnsweredSince {
			r.isAlive[id] = true
			r.member.WithdrawDeclaration(id)
		}
		// A blocker that is also a target is about to be fenced itself.
		isBlocked := slices.ContainsFunc(blockers[newest.FindMember(id)], func(blocker *epoch.Member) bool {
			return r.declaredUnder[blocker.ID] == 0
		})
		isSettled = isSettled && (r.isAlive[id] || newest.IsRetired(id) || isBlocked || (newest.HasState(id, epoch.Fenced) && newest.FindMembersBlockedByGap()[id]))
	}
	return isSettled
}

func (r *reclaimRun) createReports() []HostReport {
	var reports []HostReport
	blockers := r.findAllBlockers()
	for _, target := range r.members {
		newest := r.replica.Epoch(target.ID.Domain)
		member := cmp.Or(newest.FindMember(target.ID), target)
		report := r.createReport(newest, member, blockers[member], r.hasQuorum[newest.Domain])
		report.IsRefused = r.isDestroyed && !r.member.HasEnded(member.ID)
		switch {
		case r.member.HasEnded(member.ID), report.Missing == NeedsStorage && r.declaredUnder[member.ID] == 0:
		case r.isAlive[member.ID]:
			report.Missing = NeedsEvidence
			report.Explanation = advice.CauseHostAlive.Explainf("the host is alive: it has just answered")
		case r.declaredUnder[member.ID] != 0 && r.hasQuorum[newest.Domain]:
			report.Missing = NeedsQuorum
			report.Explanation = fmt.Sprintf("the voters of site %q answer, but no round recorded the evidence in time, though one in progress still may; "+
				"look for a slow disk or link there, and repeat the command", newest.Site)
		case r.declaredUnder[member.ID] != 0:
			report.Missing = NeedsQuorum
			report.Explanation = fmt.Sprintf("no round recorded the evidence within %s, though one in progress still may: %s",
				membership.DeclarationTimeout, r.member.ExplainMissingQuorum(newest))
		}
		if report.IsRefused {
			r.environment.Counters.Increment("membership.reclaim_refused")
		}
		reports = append(reports, report)
	}
	return reports
}
