package membership

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/advice"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// maxCommandCount limits the operator commands that wait for peers at one time.
const maxCommandCount = 256

// reclaimRun is one call of Reclaim.
type reclaimRun struct {
	reclaimer   *reclaimer
	members     []*epoch.Member
	isDestroyed bool
	hasQuorum   map[hostid.Domain]bool
	// isAlive holds the targets that answered the poll or refuted the evidence.
	isAlive map[hostid.ID]bool
	// declaredUnder maps each target whose evidence was published to the epoch at that time.
	declaredUnder map[hostid.ID]uint32
}

// reclaimer runs `ringlet reclaim`.
type reclaimer struct {
	*process
	commands *commandChecker
	poller   *poller
	freezer  *freezer
	waitList *waitList
	domains  *domainTable
	reporter *reporter
}

func (r *reclaimer) reclaimHosts(targets []string, destroyed bool, done func([]HostReport, error)) {
	members, err := r.commands.resolveTargets(targets)
	if len(targets) == 0 {
		err = errors.New("name at least one host")
	}
	if err = cmp.Or(r.commands.checkCommand(), err); err != nil {
		done(nil, err)
		return
	}
	run := &reclaimRun{r, members, destroyed, map[hostid.Domain]bool{}, map[hostid.ID]bool{}, map[hostid.ID]uint32{}}
	var nodes []hostid.Node
	var declared []hostid.ID
	var epochs []*epoch.Epoch
	for _, member := range members {
		if !r.hasEnded(member.ID) {
			nodes, declared = append(nodes, member.ID.Node), append(declared, member.ID)
		}
		if newest := r.replica.Epoch(member.ID.Domain); !slices.Contains(epochs, newest) {
			epochs = append(epochs, newest)
		}
	}
	liveness := &LivenessPoll{Targets: append(nodes, ListRecentVoters(epochs...)...), Timeout: livenessTimeout, Declared: declared}
	liveness.Done = func(answers LivenessAnswers) {
		for _, polled := range epochs {
			run.hasQuorum[polled.Domain] = r.freezer.hasReachedQuorum(polled, answers.CollectNodes())
		}
		run.publishEvidence(liveness)
		r.waitList.waitUntil(declarationTimeout, run.isSettled, func(bool) { done(run.createReports(), nil) })
	}
	r.poller.startPoll(liveness)
}

func (r *reclaimRun) publishEvidence(liveness *LivenessPoll) {
	for _, member := range r.members {
		id := member.ID
		r.isAlive[id] = liveness.IsAlive(id)
		if r.isDestroyed && r.acceptsDeclaration(id) {
			r.declaredUnder[id] = r.reclaimer.replica.Epoch(id.Domain).Number
			r.reclaimer.domains.declareDestroyed(id)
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
	blockers := r.reclaimer.reporter.findAllBlockers()
	for id, number := range r.declaredUnder {
		newest := r.reclaimer.replica.Epoch(id.Domain)
		isRefuted := newest.Number > number && slices.Contains(newest.Refuted, id)
		// Epoch number+2 was built from a poll that followed the declaration.
		hasAnsweredSince := newest.Number >= number+2 && newest.HasState(id, epoch.Active)
		if isRefuted || hasAnsweredSince {
			r.isAlive[id] = true
			delete(r.reclaimer.domains.getDomain(id.Domain).notices.declarations, id)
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
	blockers := r.reclaimer.reporter.findAllBlockers()
	for _, target := range r.members {
		newest := r.reclaimer.replica.Epoch(target.ID.Domain)
		member := cmp.Or(newest.FindMember(target.ID), target)
		report := r.reclaimer.reporter.createReport(newest, member, blockers[member], r.hasQuorum[newest.Domain])
		report.IsRefused = r.isDestroyed && !r.reclaimer.hasEnded(member.ID)
		switch {
		case r.reclaimer.hasEnded(member.ID), report.Missing == NeedsStorage && r.declaredUnder[member.ID] == 0:
		case r.isAlive[member.ID]:
			report.Missing = NeedsEvidence
			report.Explanation = advice.CauseHostAlive.Explainf("the host is alive: it has just answered")
		case r.declaredUnder[member.ID] != 0:
			report.Missing = NeedsQuorum
			report.Explanation = fmt.Sprintf("no round recorded the evidence within %s, though one in progress still may: %s",
				declarationTimeout, r.reclaimer.reporter.explainMissingQuorum(newest))
		}
		if report.IsRefused {
			r.reclaimer.countEvent("reclaim_refused")
		}
		reports = append(reports, report)
	}
	return reports
}
