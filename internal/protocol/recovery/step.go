package recovery

import (
	"cmp"
	"slices"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
)

// Request is the input of one step.
type Request struct {
	api.RecoverRequest
	// CheckRelease runs before a release, and prevents it by passing a wait or an error to done.
	// It must wait for each host of required that it cannot inspect.
	CheckRelease func(required map[hostid.Node]api.Host, done func([]api.RecoverWait, error))
}

// step compares an inventory with the answers that follow it.
type step struct {
	*Recovery
	poll     *fleetPoll
	progress *commandProgress
	// machines holds the inventory's machines by line.
	machines map[string][]*machine
	// existing holds the hosts that have answered, and the members that a silent line names.
	existing paxos.NodeSet
	// silentNames describes the lines that are names without an answer.
	silentNames map[string]api.Host
	result      api.RecoverResult
}

// TakeStep closes the lost domains, or releases their space, or reports what that waits for. It calls done once.
func (r *Recovery) TakeStep(request Request, done func(api.RecoverResult, error)) {
	poll, err := r.takePoll(request.PollID)
	if err != nil {
		done(api.RecoverResult{}, err)
		return
	}
	s := &step{Recovery: r, poll: poll, result: api.RecoverResult{ClosedSites: []string{}, Awaited: []api.RecoverWait{}}}
	r.repeatPoll(poll, func() {
		s.progress = r.continueProgress(request.PreviousPollID, poll)
		s.compareInventory(request, func(err error) {
			s.sendInventoryProofs(request.Inventory)
			s.explainUnconfirmedWaits()
			s.result.IsComplete, s.result.LockedCount = len(s.result.Awaited) == 0, r.replica.CountLocked()
			done(s.result, err)
		})
	})
}

func (s *step) compareInventory(request Request, done func(error)) {
	// Only a step that waits for acknowledgements passes the baseline on.
	previous := s.progress.baseline
	s.progress.baseline = nil
	s.machines, _ = pairInventory(request.Inventory, s.poll.answers)
	_, unlisted := pairInventory(request.Inventory, s.poll.collectAllAnswers())
	s.resolveSilentLines()
	unlisted = append(unlisted, s.listUnlistedStorageFailures()...)
	var err error
	switch lost := s.listLostDomains(); {
	case len(unlisted) > 0:
		s.result.Awaited = unlisted
	case s.hasNewClosure():
		s.awaitSite(api.WaitRound, s.self.Site)
	case len(lost) > 0 || s.lacksTakeoverDomain():
		err = s.closeDomains(lost, request.IsForced)
	case !s.isTakeoverDomainUnreleased():
		s.awaitTakeovers()
	case s.checkAcknowledgements(previous):
		request.CheckRelease(s.collectUninspectedHosts(), func(awaited []api.RecoverWait, err error) {
			if s.result.Awaited = awaited; len(awaited) == 0 && err == nil && !s.hasNewClosure() {
				s.member.ReleaseTakeoverDomain()
			}
			s.awaitSite(api.WaitRound, s.getTakeoverEpoch().Site)
			done(err)
		})
		return
	}
	done(err)
}

func (s *step) collectUninspectedHosts() map[hostid.Node]api.Host {
	hosts := make(map[hostid.Node]api.Host)
	for node, answer := range s.poll.answers {
		if answer.NeedsInspection {
			hosts[node] = api.Host{Name: answer.Name, Site: answer.Site}
		}
	}
	return hosts
}

// hasNewClosure reports whether the replica has a closure that the poll did not bring to the hosts.
func (s *step) hasNewClosure() bool { return s.replica.Closures().Count() != s.poll.closures.Count() }

// lacksTakeoverDomain reports whether the closures have no open candidate, or no host
// belongs to an open domain or can join one. Only a member founds the survivors' domain.
func (s *step) lacksTakeoverDomain() bool {
	if s.poll.closures == nil {
		return false
	}
	return s.getTakeoverEpoch() == nil || !s.canHaveMember(s.replica.Epochs())
}

// canHaveMember reports whether an existing host belongs to one of open, or would join it. No host joins a defunct domain.
func (s *step) canHaveMember(open []*epoch.Epoch) bool {
	hasRunningHost := make(map[string]bool)
	for _, answer := range s.poll.answers {
		hasRunningHost[answer.Site] = hasRunningHost[answer.Site] || !answer.HasLeft
	}
	return slices.ContainsFunc(open, func(newest *epoch.Epoch) bool {
		canBeJoined := hasRunningHost[newest.Site] && !newest.IsDefunct(open)
		return canBeJoined || s.countExistingMembers(newest) > 0
	})
}

func (s *step) getTakeoverEpoch() *epoch.Epoch {
	return s.replica.Epoch(s.poll.closures.FindTakeoverDomain())
}

func (s *step) isTakeoverDomainUnreleased() bool {
	return s.poll.closures != nil && !s.getTakeoverEpoch().TakesOverLockedRanges(s.poll.closures)
}

func (s *step) awaitSite(reason api.WaitReason, site string) {
	s.awaitHost(reason, api.Host{Site: site})
}

func (s *step) awaitHost(reason api.WaitReason, host api.Host) {
	s.result.Awaited = append(s.result.Awaited, api.RecoverWait{Reason: reason, Host: host})
}

// awaitTakeovers follows the release, if there was a closure. A repeated release is forwarded again.
func (s *step) awaitTakeovers() {
	for _, polled := range s.poll.epochs {
		if !s.hasQuorum(polled, s.poll.answered) && (!s.progress.hasSettled(polled.Domain) || !polled.IsReleased()) {
			s.awaitSite(api.WaitQuorum, polled.Site)
		}
	}
	if s.replica.HasUnreleasedClosure() || s.replica.CountLocked() > 0 || s.replica.IsClosed(s.replica.Plan().Domain) {
		s.member.ReleaseTakeoverDomain()
		s.awaitSite(api.WaitRound, s.getTakeoverEpoch().Site)
	}
}

// checkAcknowledgements reports whether every machine of a baseline has stored the closures and
// then reported its records, and the local ring includes them. It notes what is missing.
func (s *step) checkAcknowledgements(previous *baseline) bool {
	for _, polled := range s.poll.epochs {
		s.checkSettled(polled)
	}
	if len(s.poll.epochs) < len(s.poll.closures.ListOpenDomains()) {
		// The epoch of an open domain arrived only during the poll.
		s.awaitSite(api.WaitRound, s.self.Site)
	}
	current := s.updateBaseline(previous)
	if s.progress.baseline = current; current == nil {
		s.awaitSite(api.WaitRound, s.self.Site)
		return false
	}
	current.additions.recordAnswers(s)
	// A pending line has an unacknowledged machine in this step too, or else the baseline was replaced.
	s.awaitLines(current.listPendingLines(s))
	if len(s.result.Awaited) == 0 {
		if s.awaitLines(current.updateAdditions(s)); len(s.result.Awaited) > 0 {
			return false
		}
	}
	current.additions.awaited = nil
	return len(s.result.Awaited) == 0
}

func (s *step) checkSettled(polled *epoch.Epoch) {
	switch {
	case s.progress.hasSettled(polled.Domain):
	case !polled.IsPollQuorum(s.poll.answered), !polled.CanCloseGaps(s.poll.answered):
		s.awaitSite(api.WaitQuorum, polled.Site)
	case polled.Closure.Count != s.poll.closures.Count():
		s.awaitSite(api.WaitRound, polled.Site)
	case !polled.IsSettled():
		members := polled.ListSettlementBlockers()
		for _, member := range members {
			s.awaitHost(api.WaitUnsettledMember, describeMember(polled, member))
		}
		if len(members) == 0 {
			s.awaitSite(api.WaitRound, polled.Site)
		}
	}
}

// countUnacknowledged returns 0 for a line that the inventory lacks.
func (s *step) countUnacknowledged(line string) (count int) {
	for _, listed := range s.machines[line] {
		if !s.isAcknowledged(listed.node) {
			count++
		}
	}
	return count
}

// isAcknowledged reports whether node has stored the closures and then reported its
// replica, and either has left or has an identity to which a takeover can give its ranges.
func (s *step) isAcknowledged(node hostid.Node) bool {
	if answer := s.poll.answers[node]; answer != nil {
		return answer.HasLeft || epoch.FindConfirmedMember(s.poll.epochs, node) != nil
	}
	// A silent identity has reported to its domain, which does not replace an inspection.
	settled := s.progress.settledEpochs
	member := epoch.FindConfirmedMember(settled, node)
	return member != nil && !slices.ContainsFunc(settled, func(polled *epoch.Epoch) bool { return polled.NeedsInspection(member.ID) })
}

// awaitLines adds a wait for each unacknowledged machine of lines, unless checkSettled has added one for its domain.
func (s *step) awaitLines(lines []string) {
	for _, line := range lines {
		if slices.ContainsFunc(s.machines[line], func(listed *machine) bool { return listed.node == 0 }) {
			s.awaitHost(api.WaitSilentMachine, cmp.Or(s.silentNames[line], api.Host{Name: line}))
		}
		for _, listed := range s.machines[line] {
			switch member := epoch.FindConfirmedMember(s.poll.epochs, listed.node); {
			case listed.node == 0 || s.isAcknowledged(listed.node):
			case member != nil && !s.progress.hasSettled(member.ID.Domain):
			case member != nil:
				s.awaitHost(api.WaitSilentMachine, describeMember(s.replica.Epoch(member.ID.Domain), member))
			case listed.answer == nil:
				s.awaitHost(api.WaitJoiningHost, api.Host{ID: line})
			default:
				s.awaitHost(api.WaitJoiningHost, api.Host{Name: listed.answer.Name, Site: listed.answer.Site})
			}
		}
	}
}

func describeMember(newest *epoch.Epoch, member *epoch.Member) api.Host {
	return api.Host{ID: member.ID.String(), Name: member.Name, Site: newest.Site}
}
