package membership

import (
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// Requests that many members of a domain may send together are spread over jitterPerMember
// for each member, up to maxJitterWindow. The poll that the first one causes replaces the others.
const (
	jitterPerMember = 300 * time.Microsecond
	maxJitterWindow = 500 * time.Millisecond
)

// domain is the host's state for one domain, whether or not it belongs to it.
type domain struct {
	voter       *voter
	responder   *responder
	scheduler   *scheduler
	coordinator *coordinator
	notices     *notifier
	hook        *hookCaller
}

// domainTable holds the host's state for every domain.
type domainTable struct {
	*process
	freezer  *freezer
	identity *identityKeeper

	byID map[hostid.Domain]*domain
	// voting lists, sorted, the domains whose newest epoch has this host as a voter.
	voting       []hostid.Domain
	createDomain func(hostid.Domain) *domain
}

// findCurrentDomain returns the domain of a message, or nil if the message is
// not for its newest epoch, the domain is closed or frozen, or the host has ended its vote there.
func (t *domainTable) findCurrentDomain(message header) *domain {
	newest := t.replica.Epoch(message.Domain)
	if newest == nil || newest.Number != message.Epoch || t.replica.IsClosed(message.Domain) || t.freezer.isFrozen(newest) || t.identity.hasEndedVote(message.Domain) {
		return nil
	}
	return t.getDomain(message.Domain)
}

// applyEpoch follows each new epoch. delta is nil if the host has not derived it from its predecessor.
func (d *domain) applyEpoch(delta *epoch.Delta) {
	d.coordinator.stopRound()
	clear(d.responder.waves)
	d.voter.pruneWrites()
	d.scheduler.resetScheduler(delta)
	d.notices.resetNotices(delta.ChangesNothing())
	d.hook.scheduleFenceHook()
}

func computeJitterWindow(newest *epoch.Epoch) time.Duration {
	return min(jitterPerMember*time.Duration(len(newest.Members)), maxJitterWindow)
}

func listMembersInState(newest *epoch.Epoch, state epoch.State) []*epoch.Member {
	var members []*epoch.Member
	for _, member := range newest.Members {
		if member.State == state {
			members = append(members, member)
		}
	}
	return members
}

// scheduleTakeovers schedules a round if a changed record needs a takeover.
func (t *domainTable) scheduleTakeovers(changed ring.Records) {
	for _, id := range t.voting {
		newest := t.replica.Epoch(id)
		needsTakeover := func(record ring.Record) bool {
			return newest.ShouldTakeOver(record.Register, newest, t.replica.Closures())
		}
		if slices.ContainsFunc(changed, needsTakeover) {
			t.getDomain(id).scheduler.scheduleRound()
		}
	}
}

// scheduleRounds follows the epoch changed, whose delta may be nil. Any domain may borrow
// one of its hosts, wait for one, or share a machine ID with one.
func (t *domainTable) scheduleRounds(changed *epoch.Epoch, delta *epoch.Delta) {
	t.voting = slices.DeleteFunc(t.voting, func(id hostid.Domain) bool { return id == changed.Domain })
	if changed.Voters.Contains(t.self.Node) {
		t.voting = append(t.voting, changed.Domain)
		slices.Sort(t.voting)
	}
	for _, id := range t.voting {
		if rounds := t.getDomain(id).scheduler; id == changed.Domain || rounds.isAffectedBy(changed, delta) {
			rounds.scheduleRound()
		}
	}
}

// declareDestroyed publishes evidence against a member to its domain. The fence hook of a suspended voter may
// report that host itself, whose notice the voters would take for a leave.
func (t *domainTable) declareDestroyed(id hostid.ID) {
	notices := t.getDomain(id.Domain).notices
	if id == notices.identity.ID && notices.identity.hasIdentity() {
		return
	}
	notices.declarations[id] = t.environment.Now() + DeclarationTimeout
	notices.retry.restartWithin(0)
}

func (t *domainTable) restartNotices() {
	for _, newest := range t.replica.Epochs() {
		t.getDomain(newest.Domain).notices.retry.restartWithin(0)
	}
}

func (t *domainTable) getDomain(id hostid.Domain) *domain {
	if t.byID[id] == nil {
		t.byID[id] = t.createDomain(id)
	}
	return t.byID[id]
}
