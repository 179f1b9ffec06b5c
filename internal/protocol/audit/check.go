package audit

import (
	"maps"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/view"
)

const (
	maxCheckCount = 4
	lastPass      = 3
	// passInterval lets the addresses and most records that are in transit arrive before the next pass.
	passInterval = 2 * propagationDelay
	// maxHolderCount limits the holders that are recorded per address.
	maxHolderCount = 8
)

// check audits a fleet that keeps changing. Hosts report at different times, so
// an address that moves between two reports, or a record in transit, looks like
// a fault. The first pass therefore only collects suspects. A duplicate is
// confirmed if the same holders report it in the second and in the third pass,
// since all of them then held it between the passes. confirmDifferences has the
// rules that confirm a disagreement.
// If the suspects exceed MaxSuspectCount, filterSuspects runs before the second pass.
//
// Memory is a few bitmaps of the block, one hash list per differing host, and in
// filterSuspects two bitmaps per host that claims a suspect.
type check struct {
	*Auditor
	done   func(api.CheckResult, error)
	result api.CheckResult
	pass   int
	// survey tells a host that is still scanning from one that is unreached.
	survey   *Survey
	progress api.CheckProgress

	answered, unreached, alarmed hostSet
	processes                    processSet
	// held and claimed are the unions of the first pass's sets. heldTwice and
	// claimedTwice are the addresses that occur in more than one, minus those that filterSuspects clears.
	held, claimed, heldTwice, claimedTwice block.Set
	suspects                               []block.Offset
	// holders has a key for each suspect. previousHolders is that of the preceding pass.
	holders, previousHolders map[block.Offset][]api.Holder
	differences              differenceSet
	// initialRing and initialPlan precede the first pass.
	initialRing *ring.Ring
	initialPlan *block.Plan
	snapshotID  uint64
	// firstPassEnd is a time of the event loop.
	firstPassEnd time.Duration
}

// Check audits the fleet for duplicates and disagreement, and calls done once.
func (a *Auditor) Check(done func(api.CheckResult, error)) {
	err := a.checkRingComplete()
	if a.checkCount >= maxCheckCount {
		err = api.NewError(api.NotReady, "the host already runs %d checks; retry when one has ended", maxCheckCount)
	}
	if err != nil {
		done(api.CheckResult{}, err)
		return
	}
	a.startCheck(done)
}

func (a *Auditor) startCheck(done func(api.CheckResult, error)) {
	a.checkCount++
	c := &check{
		Auditor: a, done: done, survey: newSurvey(), answered: hostSet{}, unreached: hostSet{}, alarmed: hostSet{}, differences: differenceSet{},
		processes: processSet{}, initialRing: a.state.Ring().Clone(), initialPlan: a.state.Plan(),
	}
	a.latestCheck = c
	first := c.beginPass(a.listTargets())
	first.survey = c.survey
	a.startFleetPoll(first)
}

// GetProgress describes the most recently started check.
func (a *Auditor) GetProgress() api.CheckProgress {
	if a.latestCheck == nil {
		return api.CheckProgress{}
	}
	return a.latestCheck.progress
}

// beginPass returns the poll of the next pass.
func (c *check) beginPass(targets hostSet) poll {
	c.pass++
	c.previousHolders, c.holders = c.holders, make(map[block.Offset][]api.Holder, len(c.suspects))
	for _, offset := range c.suspects {
		c.holders[offset] = nil
	}
	c.progress = api.CheckProgress{Pass: c.pass, HostCount: len(targets)}
	if c.pass == lastPass && len(c.differences) > 0 {
		c.snapshotID = c.environment.Random.Uint64() | 1
	}
	return poll{
		request: pollRequest{NeedsSets: c.pass == 1, NeedsHashes: true, Offsets: c.suspects, SnapshotID: c.snapshotID},
		targets: targets, isBroadcast: true, receive: c.receiveReport, done: c.finishPass,
	}
}

func (c *check) countAnswer() {
	c.progress.AnsweredCount = min(c.progress.AnsweredCount+1, c.progress.HostCount)
}

func (c *check) receiveReport(from hostid.Node, answer *report) {
	c.countAnswer()
	if c.pass > 1 {
		c.differences.compareHashes(from, hashSegments(c.state.Ring()), answer.Hashes)
		c.recordHolders(answer)
		return
	}
	c.differences.addFirstHashes(from, hashSegments(c.state.Ring()), answer.Hashes)
	c.answered[from] = answer.describeHost()
	c.processes.addReport(from, answer)
	if answer.HasConflicts {
		c.alarmed[from] = answer.describeHost()
	}
	if len(answer.RouteProblems) > 0 {
		c.result.Misrouted = append(c.result.Misrouted, api.HostRouteProblems{Host: answer.describeHost(), Problems: answer.RouteProblems})
	}
	if answer.Kernel != nil {
		c.result.SuspectedLeakCount += answer.Kernel.SuspectedLeakCount
		if answer.Kernel.HasFindings() {
			c.result.Mismatched = append(c.result.Mismatched, api.HostKernelReport{Host: answer.describeHost(), KernelReport: *answer.Kernel})
		}
	}
	c.result.AllocationCount += answer.held.Count()
	accumulateSet(&c.held, &c.heldTwice, &answer.held)
	accumulateSet(&c.claimed, &c.claimedTwice, &answer.claimed)
}

func accumulateSet(union, repeated, added *block.Set) {
	repeated.Or(roaring.And(&union.Bitmap, &added.Bitmap))
	union.Or(&added.Bitmap)
}

func (c *check) recordHolders(answer *report) {
	for _, held := range answer.Holdings {
		holder := api.Holder{Host: answer.describeHost(), AllocationID: held.AllocationID, Name: held.Name}
		holders, isSuspect := c.holders[held.Offset]
		if isSuspect && len(holders) < maxHolderCount && (c.pass < lastPass || slices.Contains(c.previousHolders[held.Offset], holder)) {
			c.holders[held.Offset] = append(holders, holder)
		}
	}
}

func (c *check) finishPass(unanswered hostSet) {
	c.markUnreached(unanswered)
	if c.pass == 1 {
		c.firstPassEnd = c.environment.Now()
		maps.Copy(c.unreached, c.survey.unreached)
		c.result.Scanning = unanswered.listHosts()
		if c.claimedTwice.Count() > MaxSuspectCount {
			c.environment.AfterFunc(passInterval, func() { c.filterSuspects(nil) })
			return
		}
		c.selectSuspects()
	} else {
		c.suspects = slices.DeleteFunc(c.suspects, func(offset block.Offset) bool { return len(c.holders[offset]) < 2 })
	}
	c.advancePass()
}

func (c *check) markUnreached(unanswered hostSet) {
	for node, host := range unanswered {
		c.unreached[node] = host
		delete(c.answered, node)
		delete(c.differences, node)
	}
}

// filterSuspects collects the sets again, and removes the addresses that were in transit from
// claimedTwice. If more than MaxSuspectCount remain, it repeats once, with each host's claims as
// previousClaims. An address then remains only if the same two hosts claimed it in both polls,
// so the suspects beyond the limit are confirmed by the same rule as the others.
//
// The request omits NeedsHashes, which together with NeedsSets would make every host scan again.
func (c *check) filterSuspects(previousClaims map[hostid.Node]*block.Set) {
	claims := map[hostid.Node]*block.Set{}
	c.progress = api.CheckProgress{Pass: c.pass, HostCount: len(c.answered)}
	c.startPoll(poll{
		request: pollRequest{NeedsSets: true}, targets: c.answered, isBroadcast: true,
		receive: func(from hostid.Node, answer *report) {
			c.countAnswer()
			candidates := &c.claimedTwice
			if previousClaims != nil {
				candidates = previousClaims[from]
			}
			if candidates != nil && candidates.Intersects(&answer.claimed.Bitmap) {
				answer.claimed.And(&candidates.Bitmap)
				claims[from] = answer.claimed.Copy()
			}
		},
		done: func(unanswered hostSet) {
			c.markUnreached(unanswered)
			var union, repeated block.Set
			for _, node := range slices.Sorted(maps.Keys(claims)) {
				accumulateSet(&union, &repeated, claims[node])
			}
			c.claimedTwice.And(&repeated.Bitmap)
			c.heldTwice.And(&repeated.Bitmap)
			if previousClaims == nil && c.claimedTwice.Count() > MaxSuspectCount {
				c.environment.AfterFunc(passInterval, func() { c.filterSuspects(claims) })
				return
			}
			c.selectSuspects()
			c.advancePass()
		},
	})
}

// advancePass schedules the next pass, or ends the check if nothing remains to confirm.
func (c *check) advancePass() {
	if c.pass < lastPass && len(c.suspects)+len(c.differences) > 0 {
		c.environment.AfterFunc(passInterval, func() { c.startPoll(c.beginPass(c.answered)) })
		return
	}
	c.confirmDifferences(c.finishCheck)
}

func (c *check) finishCheck() {
	c.findClones(c.processes, func(cloned hostSet) {
		// A second process that is silent may have ended, or be a clone whose link is failing.
		for node, host := range c.answered {
			if len(c.processes[node]) > 1 && !cloned.hasNode(node) {
				c.markUnreached(hostSet{node: host})
			}
		}
		c.result.Cloned = cloned.listHosts()
		c.surveyNewVoters(maxFollowUpCount, c.reportResult)
	})
}

func (c *check) reportResult() {
	c.checkCount--
	if c.latestCheck == c {
		c.latestCheck = nil
	}
	result := c.buildResult()
	// An added block moves the segments, so the passes prove no agreement. block.MaxBlockCount limits the repetitions.
	if !result.HasFindings && c.state.Plan().Size() > c.initialPlan.Size() {
		c.startCheck(c.done)
		return
	}
	c.done(result, nil)
}

// selectSuspects prefers addresses that two containers hold to those that two hosts merely own.
func (c *check) selectSuspects() {
	for _, candidates := range []*roaring.Bitmap{&c.heldTwice.Bitmap, roaring.AndNot(&c.claimedTwice.Bitmap, &c.heldTwice.Bitmap)} {
		for iterator := candidates.Iterator(); iterator.HasNext() && len(c.suspects) < MaxSuspectCount; {
			c.suspects = append(c.suspects, iterator.Next())
		}
	}
	c.result.UnexaminedCount = max(0, c.claimedTwice.Count()-len(c.suspects))
}

func (c *check) buildResult() api.CheckResult {
	result := c.result
	result.AnsweredCount, result.Duplicates = len(c.answered), []api.Duplicate{}
	for _, offset := range c.suspects {
		holders := c.holders[offset]
		slices.SortFunc(holders, func(left, right api.Holder) int { return view.CompareHosts(left.Host, right.Host) })
		result.Duplicates = append(result.Duplicates, api.Duplicate{Address: c.state.Plan().ToAddress(offset), Holders: holders})
	}
	slices.SortFunc(result.Mismatched, func(left, right api.HostKernelReport) int { return view.CompareHosts(left.Host, right.Host) })
	slices.SortFunc(result.Misrouted, func(left, right api.HostRouteProblems) int { return view.CompareHosts(left.Host, right.Host) })
	disagreeing := maps.Clone(c.answered)
	maps.DeleteFunc(disagreeing, func(node hostid.Node, _ api.Host) bool { return c.differences[node] == nil })
	result.Disagreeing, result.Alarmed, result.Unreached = disagreeing.listHosts(), c.alarmed.listHosts(), c.unreached.listHosts()
	result.SitesWithoutQuorum = c.listSitesWithoutQuorum()
	result.HasFindings = len(result.Mismatched)+len(result.Duplicates)+result.UnexaminedCount+len(disagreeing)+len(c.alarmed)+len(result.Cloned)+len(result.SitesWithoutQuorum) > 0
	if deciding := c.state.FindDecidingEpoch(); deciding != nil {
		result.IsPlanBlocked = !deciding.IsPollQuorum(c.survey.CollectNodes())
	}
	result.HasUnfinishedRecovery = c.state.HasUnreleasedClosure()
	result.HasFindings = result.HasFindings || result.HasUnfinishedRecovery || len(result.Misrouted) > 0
	result.HasPassed = !result.HasFindings && len(c.unreached) == 0
	return result
}
