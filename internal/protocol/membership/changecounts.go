package membership

import (
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// Every host has the epochs, and they prove an old disk stale in two ways. A member's row shows its last answer, which
// a disk from before that answer lacks. The row of a suspended member also has the change count that its keepers report.

const (
	// countRelayDelay is how long a voter waits for an export to reach the ring, where it proves itself.
	countRelayDelay = 300 * time.Millisecond
	// In a site of over maxSmallSiteSize members a voter's neighbors are rarely the author's
	// witnesses, so it waits for slowWaveDelay. Otherwise every export under load would cause a relay.
	maxSmallSiteSize = 2 * epoch.MaxVoterCount
	slowWaveDelay    = 5 * time.Second
	// A host requests a round within countRoundDelayPerMember for each member of the fleet after a change.
	// minCountRoundDelay lets a burst end first, whose orders would wait for the round's syncs.
	countRoundDelayPerMember = 100 * time.Millisecond
	minCountRoundDelay       = 2 * time.Second
	// It also waits for countRoundInterval after the last poll, and for countRoundIntervalPerDomain
	// for each domain, because every epoch reaches every host.
	countRoundInterval          = time.Minute
	countRoundIntervalPerDomain = 5 * time.Second
	// emptyLogCount is the change count of a host that has made no change.
	emptyLogCount = 1
)

// ChangeCounts is the part of *changecount.Table that this package uses.
type ChangeCounts interface {
	GetCount(node hostid.Node) uint64
	RelayCount(node hostid.Node, count uint64)
}

// SetChangeCounts makes each export carry its author's change count. It must precede Start.
func (m *Membership) SetChangeCounts(counts ChangeCounts) { m.changeCounts = counts }

// MarkStale records that a peer has proved the state to be an old copy.
func (m *Membership) MarkStale(reason string) {
	if m.isRunning() {
		m.identity.markStale(reason)
	}
}

// getOwnChangeCount returns a count that is durable once the log's barrier has passed a later entry.
func (p *process) getOwnChangeCount() uint64 {
	if p.changeCounts == nil {
		return 0
	}
	return p.changeCounts.GetCount(p.self.Node)
}

// scheduleCountRelay reveals a stored export that no ring shows. A round may decide it without
// its author, so no host may confirm a disk of that author that lacks it.
func (p *process) scheduleCountRelay(write quorumWrite) {
	if p.changeCounts == nil || write.ChangeCount == 0 || len(write.Exports) == 0 {
		return
	}
	delay, newest := countRelayDelay, p.replica.Epoch(write.Exports[0].Author.Domain)
	if p.replica.Supports(replica.FeatureWaves) && len(newest.Members) > maxSmallSiteSize {
		delay = slowWaveDelay
	}
	p.environment.AfterFunc(delay, func() {
		if !includesRecords(p.replica.Ring(), write.Exports) {
			p.changeCounts.RelayCount(write.Exports[0].Author.Node, write.ChangeCount)
		}
	})
}

// relayStoredCounts repeats scheduleCountRelay after a restart.
func (m *Membership) relayStoredCounts() {
	for _, newest := range m.replica.Epochs() {
		for _, stored := range m.domains.getDomain(newest.Domain).voter.writes {
			m.scheduleCountRelay(stored.Write)
		}
	}
}

// collectUnrecordedCounts returns answer.ChangeCounts. A round always follows the one that suspends a member.
func (p *process) collectUnrecordedCounts(polled *epoch.Epoch) map[hostid.Node]uint64 {
	if p.changeCounts == nil || !p.replica.Supports(replica.FeatureRecordedCounts) {
		return nil
	}
	counts := map[hostid.Node]uint64{}
	for _, member := range listMembersInState(polled, epoch.Suspended) {
		count := p.changeCounts.GetCount(member.ID.Node)
		if count > member.ChangeCount {
			counts[member.ID.Node] = count
		}
	}
	return counts
}

// GetRecordedCount returns a change count up to which the epochs prove every image of this host stale.
func (m *Membership) GetRecordedCount() uint64 {
	id := m.identity.getAdmittedID()
	newest := m.replica.Epoch(id.Domain)
	if newest == nil || newest.FindMember(id) == nil || newest.GetInterval(newest.FindMember(id)).LastAnswered < m.identity.AnsweredEpoch {
		return emptyLogCount
	}
	return max(emptyLogCount, m.identity.AnsweredCount)
}

// RequestDomainRound asks one voter of domain for a round.
func (m *Membership) RequestDomainRound(domain hostid.Domain) {
	if m.isRunning() {
		m.domains.getDomain(domain).notices.requestRound()
	}
}

// ScheduleCountRound tells that the host's change count has risen.
func (m *Membership) ScheduleCountRound() {
	if domain := m.identity.getAdmittedID().Domain; m.replica.Epoch(domain) != nil {
		m.domains.getDomain(domain).notices.countRound.scheduleRequest()
	}
}

// countRoundRequester requests a round some time after the host's changes, because its keepers may fail or be restored with it.
type countRoundRequester struct {
	domainScope
	identity *identityKeeper
	notices  *notifier
	task     *env.Task
	// lastPollAt is the time of the latest poll, request for one or epoch, or else of the process's start.
	lastPollAt time.Duration
}

// hasUnansweredChange reports whether an image that lacks a change may have the host's latest answer.
func (r *countRoundRequester) hasUnansweredChange() bool {
	return r.replica.Supports(replica.FeatureRecordedCounts) && !r.replica.IsClosed(r.id) &&
		r.getNewestEpoch().HasState(r.identity.getAdmittedID(), epoch.Active) &&
		r.getOwnChangeCount() > max(emptyLogCount, r.identity.AnsweredCount)
}

func (r *countRoundRequester) scheduleRequest() {
	if r.task.IsScheduled() || !r.hasUnansweredChange() {
		return
	}
	spread := max(minCountRoundDelay, countRoundDelayPerMember*time.Duration(r.replica.CountMembers())/2)
	interval := max(countRoundInterval, countRoundIntervalPerDomain*time.Duration(len(r.replica.Epochs())))
	r.task.Reschedule(max(spread, r.lastPollAt+interval-r.environment.Now()) + r.environment.DrawDelay(spread))
}

// postponeRequest runs at each poll and epoch, so that one member's request replaces those of all others.
func (r *countRoundRequester) postponeRequest() {
	r.lastPollAt = r.environment.Now()
	r.task.Cancel()
	r.scheduleRequest()
}

func (r *countRoundRequester) sendRequest() {
	if !r.hasUnansweredChange() {
		return
	}
	r.countEvent("count_round_requested")
	r.notices.requestRound()
}
