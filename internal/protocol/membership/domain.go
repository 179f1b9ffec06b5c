package membership

import (
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
)

// jitterPerMember spreads what all members of a domain send at about the same time.
const jitterPerMember = 300 * time.Microsecond

// domain is the host's state for one domain, whether or not it belongs to it.
type domain struct {
	*Membership
	id hostid.Domain

	voter     voterState
	responder responderState
	scheduler scheduler
	notices   noticeState
	hook      hookState
	split     splitState
	// round is the round that this host coordinates, or nil.
	round *round
}

func (m *Membership) getDomain(id hostid.Domain) *domain {
	d := m.domains[id]
	if d == nil {
		d = &domain{Membership: m, id: id}
		d.responder.task = m.newTask(d.sendDelayedAnswer)
		d.scheduler.task = m.newTask(d.startRoundIfNeeded)
		d.scheduler.evidence = make(map[hostid.ID]heldEvidence)
		d.notices.retry = m.newRetry(noticeRetryDelay, d.sendNotice)
		d.notices.reportTask = m.newTask(d.reportUnreachable)
		d.notices.declarations = make(map[hostid.ID]time.Duration)
		d.split.task = m.newTask(d.probeSplit)
		d.hook.task = m.newTask(d.runFenceHook)
		m.domains[id] = d
	}
	return d
}

// findCurrentDomain returns the domain of a message, or nil if the message is
// not for its newest epoch or a recovery has frozen it.
func (m *Membership) findCurrentDomain(message header) *domain {
	newest := m.replica.Epoch(message.Domain)
	if newest == nil || newest.Number != message.Epoch || m.isFrozen(newest) {
		return nil
	}
	return m.getDomain(message.Domain)
}

func (d *domain) getNewestEpoch() *epoch.Epoch { return d.replica.Epoch(d.id) }

func (d *domain) isVoter() bool { return d.getNewestEpoch().Voters.Contains(d.self.Node) }

func (d *domain) handleEpoch(isUnchanged bool) {
	d.stopRound()
	d.pruneWrites()
	d.resetScheduler(isUnchanged)
	d.resetNotices(isUnchanged)
	d.scheduleFenceHook()
}

func computeJitterWindow(newest *epoch.Epoch) time.Duration {
	return jitterPerMember * time.Duration(len(newest.Members))
}

// broadcastToVoters floods a message for the voters of newest, inside the site
// if that is likely to reach them and has not already failed.
func (m *Membership) broadcastToVoters(newest *epoch.Epoch, attemptCount int, kind messaging.Kind, body any) {
	scope := messaging.Fleet
	if attemptCount == 0 && newest.Site == m.self.Site && !newest.HasBorrowedVoters() && m.hasMemberNeighbor(newest) {
		scope = messaging.Site
	}
	m.network.Broadcast(scope, kind, body)
}

func (m *Membership) hasMemberNeighbor(newest *epoch.Epoch) bool {
	for _, peer := range m.network.Neighbors() {
		if len(newest.ListNodeMembers(peer.Node)) > 0 {
			return true
		}
	}
	return false
}

// findActiveMember returns the active identity of node in newest, or nil.
func findActiveMember(newest *epoch.Epoch, node hostid.Node) *epoch.Member {
	for _, member := range newest.ListNodeMembers(node) {
		if member.State == epoch.Active {
			return member
		}
	}
	return nil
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

// listActiveNeighbors returns the active members, of any domain, that have a link to this host.
func (m *Membership) listActiveNeighbors() []hostid.ID {
	var ids []hostid.ID
	for _, peer := range m.network.Neighbors() {
		for _, newest := range m.replica.Epochs() {
			if member := findActiveMember(newest, peer.Node); member != nil {
				ids = append(ids, member.ID)
			}
		}
	}
	return ids
}

// hasEnded reports whether the replica shows id as fenced or retired.
func (m *Membership) hasEnded(id hostid.ID) bool {
	newest := m.replica.Epoch(id.Domain)
	return newest != nil && newest.IsFencedOrRetired(id)
}
