package membership

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
)

// maxCommandCount limits the operator commands that wait for peers at one time.
const maxCommandCount = 256

// reclaimRun is one call of Reclaim.
type reclaimRun struct {
	*Membership
	members     []*epoch.Member
	isDestroyed bool
	hasQuorum   map[hostid.Domain]bool
	// isAlive holds the targets that answered the probe or refuted the evidence.
	isAlive map[hostid.ID]bool
	// declaredUnder maps each target whose evidence was published to the epoch at that time.
	declaredUnder map[hostid.ID]uint32
}

// Reclaim asks the domain of each target, an identity or an unambiguous name,
// what is missing, and records evidence if destroyed is true. It calls done
// once, with an error only for an invalid target or a host that is not ready.
func (m *Membership) Reclaim(targets []string, destroyed bool, done func([]HostReport, error)) {
	members, err := m.resolveTargets(targets)
	if len(targets) == 0 {
		err = errors.New("name at least one host")
	}
	if err = cmp.Or(m.checkCommand(), err); err != nil {
		done(nil, err)
		return
	}
	run := &reclaimRun{m, members, destroyed, map[hostid.Domain]bool{}, map[hostid.ID]bool{}, map[hostid.ID]uint32{}}
	var nodes []hostid.Node
	var epochs []*epoch.Epoch
	for _, member := range members {
		if !m.hasEnded(member.ID) {
			nodes = append(nodes, member.ID.Node)
		}
		if newest := m.replica.Epoch(member.ID.Domain); !slices.Contains(epochs, newest) {
			epochs = append(epochs, newest)
		}
	}
	m.startProbe(&probeRun{targets: append(nodes, listRecentVoters(epochs...)...), timeout: probeTimeout, done: func(answers probeAnswers) {
		for _, probed := range epochs {
			run.hasQuorum[probed.Domain] = m.hasReachedQuorum(probed, answers.collectNodes())
		}
		run.publishEvidence(answers)
		m.waitUntil(declarationTimeout, run.isSettled, func(bool) { done(run.createReports(), nil) })
	}})
}

// checkCommand returns an error if the host cannot run an operator command that involves peers.
func (m *Membership) checkCommand() error {
	switch {
	case m.StaleReason() != "":
		return fmt.Errorf("the data directory is an old copy (%s); run the command on another host", m.StaleReason())
	case m.replica.Genesis() == nil:
		return errors.New(m.ExplainNotReady())
	case len(m.probes)+len(m.waiters) >= maxCommandCount:
		return fmt.Errorf("the limit of %d concurrent commands is reached; retry when one has finished", maxCommandCount)
	}
	return nil
}

func (r *reclaimRun) publishEvidence(answers probeAnswers) {
	for _, member := range r.members {
		id := member.ID
		r.isAlive[id] = answers[id.Node] != nil && answers[id.Node].Host.ID == id
		if r.isDestroyed && r.acceptsDeclaration(id) {
			r.declaredUnder[id] = r.replica.Epoch(id.Domain).Number
			r.declareDestroyed(id)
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
		// Epoch number+2 was built from a poll that followed the declaration.
		if newest.Number > number && slices.Contains(newest.Refuted, id) || newest.Number >= number+2 && newest.HasState(id, epoch.Active) {
			r.isAlive[id] = true
			delete(r.getDomain(id.Domain).notices.declarations, id)
		}
		// A blocker that is also a target is about to be fenced itself.
		isBlocked := slices.ContainsFunc(blockers[newest.FindMember(id)], func(blocker *epoch.Member) bool {
			return r.declaredUnder[blocker.ID] == 0
		})
		isSettled = isSettled && (r.isAlive[id] || newest.IsRetired(id) || isBlocked)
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
		report.IsRefused = r.isDestroyed && !r.hasEnded(member.ID)
		switch {
		case r.hasEnded(member.ID):
		case r.isAlive[member.ID]:
			report.Missing = NeedsEvidence
			report.Explanation = "the host is alive: it has just answered; to remove it, run `ringlet leave` on it"
		case r.declaredUnder[member.ID] != 0:
			report.Missing = NeedsQuorum
			report.Explanation = fmt.Sprintf("no round recorded the evidence within %s, though one in progress still may: %s",
				declarationTimeout, r.explainMissingQuorum(newest))
		}
		if report.IsRefused {
			r.countEvent("reclaim_refused")
		}
		reports = append(reports, report)
	}
	return reports
}

func (m *Membership) findAllBlockers() map[*epoch.Member][]*epoch.Member {
	blockers := make(map[*epoch.Member][]*epoch.Member)
	for _, newest := range m.replica.Epochs() {
		maps.Copy(blockers, newest.FindBlockers())
	}
	return blockers
}
