package membership

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/backoff"
	"ringlet/internal/core/env"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
)

const (
	noticeRetryDelay     = time.Second
	abandonedNoticeDelay = 2 * maxJoinInterval
	// ignoredRequestCount requests for a round under one epoch precede a poll without the voters.
	ignoredRequestCount = 4
	// DeclarationTimeout is how long a host repeats evidence from an operator or
	// the fence hook. Evidence is never queued for longer.
	DeclarationTimeout = 15 * time.Second
	// evidenceRetention is how long a voter holds evidence after the last notice of it.
	evidenceRetention = 10 * time.Second
)

// requestBackoff separates the requests for a round that no command waits for.
var requestBackoff = backoff.Policy{Initial: noticeRetryDelay, Limit: maxRoundDelay}

// notifier is the sender's state of the notices to one domain.
type notifier struct {
	domainScope
	identity    *identityKeeper
	scheduler   *scheduler
	unreachable *unreachableReporter
	countRound  *countRoundRequester

	retry           *retry
	descriptionTask *env.Task
	// declarations maps each host that was declared destroyed to the declaration's expiry.
	declarations map[hostid.ID]time.Duration
	reportState
}

// reportState limits the rate of reports about unreachable hosts of one domain.
type reportState struct {
	reportTask *env.Task
	// requestCount polls and own requests for one have occurred under the newest epoch.
	requestCount int
	// unansweredCount own requests have been sent since the last poll.
	unansweredCount int
	earliestReport  time.Duration
}

func isUnfencedMember(newest *epoch.Epoch, id hostid.ID) bool {
	member := newest.FindMember(id)
	return member != nil && member.State != epoch.Fenced
}

// canHoldEvidence reports whether evidence against id outlasts the round that
// decided newest. An answer alone does not refute it: the host may have answered
// just before it was destroyed.
func canHoldEvidence(newest *epoch.Epoch, id hostid.ID) bool {
	return isUnfencedMember(newest, id) && !slices.Contains(newest.Refuted, id)
}

// buildNotice returns what this host still needs the domain to record, or nil.
func (n *notifier) buildNotice() *notice {
	newest, now, own := n.getNewestEpoch(), n.environment.Now(), n.identity.ID
	maps.DeleteFunc(n.declarations, func(_ hostid.ID, expiry time.Duration) bool { return expiry <= now })
	evidence := slices.Concat(slices.SortedFunc(maps.Keys(n.declarations), hostid.ID.Compare), n.identity.Abandoned, n.identity.Inherited)
	needsRound := newest.IsGapVoter(n.self.Node) || ((n.identity.isLeaving || n.identity.hasLeft()) && n.identity.mayBeVoter(newest))
	var proxied []hostid.Node
	for _, delegated := range n.identity.listProxiedVotes(n.id) {
		proxied = append(proxied, delegated.Voter)
	}
	needsRound = needsRound || n.identity.needsDrainRound(newest) || len(proxied) > 0
	var abandoned []hostid.ID
	if own.Domain == n.id && n.identity.hasLeft() {
		evidence, abandoned = append(evidence, own), slices.Concat(n.identity.Abandoned, n.identity.Inherited)
		needsRound = needsRound || (newest.FindMember(own) == nil && !newest.IsRetired(own))
	}
	evidence = slices.DeleteFunc(evidence, func(id hostid.ID) bool { return !isUnfencedMember(newest, id) })
	if isEmpty := !needsRound && len(evidence) == 0; isEmpty || n.replica.IsClosed(n.id) {
		return nil
	}
	return &notice{Header: createHeader(newest), NeedsRound: needsRound, Evidence: evidence, Abandoned: abandoned, ProxiedVoters: proxied}
}

func (n *notifier) sendNotice() {
	if message := n.buildNotice(); message != nil {
		// A host that lost this epoch in a crash could resume an identity that it has declared abandoned.
		n.environment.Log.RaiseBarrier()
		n.notifyVoters(*message, n.retry.attemptCount)
		n.retry.recordAttempt()
	}
}

// resetNotices repeats the notice under a new epoch. The back-off continues
// after a round that changed nothing, so that such rounds do not run in a loop.
func (n *notifier) resetNotices(isUnchanged bool) {
	newest := n.getNewestEpoch()
	maps.DeleteFunc(n.declarations, func(id hostid.ID, _ time.Duration) bool { return !canHoldEvidence(newest, id) })
	n.reportState = reportState{reportTask: n.reportTask}
	n.scheduleDescription(0)
	n.countRound.postponeRequest()
	switch message := n.buildNotice(); {
	case message == nil:
		n.retry.Cancel()
	case n.id == n.identity.ID.Domain && !message.NeedsRound && !slices.ContainsFunc(message.Evidence, func(id hostid.ID) bool { return !n.identity.isAbandoned(id) }):
		// One epoch can make hundreds of joiners abandon an identity. Their answers
		// carry the evidence, so they send a notice only if the rounds have stopped.
		n.retry.Reschedule(abandonedNoticeDelay + n.environment.DrawDelay(abandonedNoticeDelay))
	case isUnchanged && len(message.Evidence)+len(message.ProxiedVoters) == 0 && n.identity.isRetainedVoter(newest):
		n.retry.Reschedule(n.environment.AddJitter(requestBackoff.ComputeDelay(n.retry.attemptCount)))
	case !isUnchanged || !n.retry.IsScheduled():
		n.retry.restartWithin(0)
	}
}

// notifyVoters sends message under the newest epoch. attemptIndex counts the earlier attempts under that epoch.
func (n *notifier) notifyVoters(message notice, attemptIndex int) {
	newest := n.getNewestEpoch()
	message.Header, message.NeedsRelay = createHeader(newest), n.replica.Supports(replica.FeatureUnicastRounds)
	targets := newest.Voters.ListNodes()
	if message.NeedsRelay {
		targets = []hostid.Node{n.selectVoter(newest, attemptIndex)}
	}
	// Every member may request a round at once, so only a failed dial adds relays to a mere request.
	usesRelays := attemptIndex > 0 && (len(message.Evidence) > 0 || n.health.IsSuspected(targets[0]))
	n.health.SendAttempt(targets, usesRelays, messaging.KindNotice, message)
}

// requestRound asks the voters for a round, and postpones this host's next request.
func (n *notifier) requestRound() {
	attemptIndex := n.unansweredCount
	n.notifyVoters(notice{NeedsRound: true}, attemptIndex)
	n.recordRoundRequest()
	n.unansweredCount = attemptIndex + 1
}

// relayNotice passes message on to the other voters. A mere request for a round goes only to the
// first few, one of which will coordinate it, and only if they do not have it yet.
func (n *notifier) relayNotice(from hostid.Node, message notice) {
	newest := n.getNewestEpoch()
	message.NeedsRelay, message.Origin = false, from
	if len(message.Evidence)+len(message.HookAnswers)+len(message.ProxiedVoters) > 0 || message.HasRebooted || newest.IsGapVoter(from) {
		n.sendToOtherVoters(messaging.KindNotice, message)
	} else if !n.scheduler.isRequested || n.scheduler.pollCount > 0 {
		earlier := slices.DeleteFunc(newest.Voters[:newest.Voters.Index(n.self.Node)].ListNodes(), n.health.IsSuspected)
		n.health.SendAttempt(earlier[:min(len(earlier), epoch.MinVoterCount)], false, messaging.KindNotice, message)
	}
}

func (n *notifier) handleNotice(from hostid.Node, message *notice) error {
	if !n.isVoter() {
		return nil
	}
	from = cmp.Or(message.Origin, from)
	if message.NeedsRelay {
		n.relayNotice(from, *message)
	}
	if message.HasRebooted {
		if !n.identity.isRebootedVoter(n.getNewestEpoch()) {
			n.scheduler.requestRound()
		}
		return nil
	}
	n.scheduler.holdHookAnswers(message.HookAnswers)
	heldCount := len(n.scheduler.evidence)
	n.scheduler.holdEvidence(from, message.Evidence)
	if len(n.scheduler.evidence) > heldCount {
		n.scheduler.resumeRounds()
	}
	if n.getNewestEpoch().IsGapVoter(from) {
		n.scheduler.gapVoter = from
	}
	n.scheduler.recordProxy(from, message.ProxiedVoters)
	if message.NeedsRound {
		n.scheduler.requestRound()
	}
	return nil
}

func (n *notifier) reportUnreachable() {
	for node := range n.unreachable.suspects {
		if n.health.IsSuspected(node) && n.unreachable.shouldReport(n.getNewestEpoch(), node) {
			n.countEvent("unreachable_reported")
			n.requestRound()
			if n.unansweredCount >= ignoredRequestCount && n.id == n.identity.ID.Domain && !n.isVoter() {
				n.health.PollMembersWithoutVoters(n.getNewestEpoch())
			}
			return
		}
	}
}

// recordRoundRequest notes a poll or this host's request for one. Every poll
// covers all members, so it replaces this host's pending report.
func (n *notifier) recordRoundRequest() {
	reports := &n.reportState
	reports.reportTask.Cancel()
	reports.earliestReport = n.environment.Now() + backoff.Policy{Initial: domainReportDelay, Limit: maxDomainReportDelay}.ComputeDelay(reports.requestCount)
	n.scheduleDescription(requestBackoff.ComputeDelay(reports.requestCount))
	reports.requestCount, reports.unansweredCount = reports.requestCount+1, 0
	n.countRound.postponeRequest()
}

func (n *notifier) hasOutdatedRow() bool {
	newest := n.getNewestEpoch()
	return n.identity.ID.Domain == n.id && !n.identity.hasLeft() &&
		newest.HasState(n.identity.getAdmittedID(), epoch.Active) && (n.identity.needsDescription(newest) || n.identity.hasOutdatedUnowned(newest))
}

// scheduleDescription replaces the pending request to update this host's row with one after at least minDelay.
func (n *notifier) scheduleDescription(minDelay time.Duration) {
	if n.descriptionTask.Cancel(); n.hasOutdatedRow() {
		n.descriptionTask.Reschedule(minDelay + n.environment.DrawDelay(computeJitterWindow(n.getNewestEpoch())))
	}
}

func (n *notifier) requestDescription() {
	if n.hasOutdatedRow() {
		n.requestRound()
	}
}
