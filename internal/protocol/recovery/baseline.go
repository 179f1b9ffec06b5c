package recovery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
)

// baseline is one reading of the inventory, whose machines acknowledge the closures over several
// steps of one command. A machine that is installed later need not: it can get a locked address
// only through a machine of the baseline, whose answer then fails closedState.covers.
type baseline struct {
	// pollID belongs to the last step that used the baseline.
	pollID       string
	closureCount uint32
	// The reading is between polledAt, which is the time of closed, and receivedAt.
	closed               closedState
	polledAt, receivedAt time.Duration
	// names holds the name of each installation that a line of the reading may stand for.
	names map[hostid.Node]string
	// closedNames holds the names of the closed domains' members.
	closedNames map[string]bool
	lineCounts  map[string]int
	// answers has the listed lines whose machines have all answered one poll. It passes to the next baseline.
	answers map[string]lineAnswer
	// survivorLines has the line of each host that may hold locked addresses, and has answered
	// without acknowledging the closures. It passes to the next baseline.
	survivorLines map[hostid.Node]string
	// pending lists, sorted, the lines whose machines have yet to acknowledge the closures.
	pending []string
	// additions is the same for the lines that were added up to the first step without another wait. It is nil before that step.
	additions []string
}

type lineAnswer struct {
	machineCount int
	polledAt     time.Duration
	hostName     string
}

// closedState is what a replica and the answers to a poll hold of the closed domains.
type closedState struct {
	epochNumbers map[hostid.Domain]uint32
	owners       map[hostid.ID]bool
}

func collectClosedState(state *replica.Replica, answers map[hostid.Node]*recoveryAnswer) closedState {
	closed := closedState{map[hostid.Domain]uint32{}, map[hostid.ID]bool{}}
	for _, newest := range state.AllEpochs() {
		if state.IsClosed(newest.Domain) {
			closed.epochNumbers[newest.Domain] = newest.Number
		}
	}
	owners := slices.Clone(state.Ring().ListOwners())
	for _, answer := range answers {
		owners = append(owners, answer.Recipients...)
	}
	for _, owner := range owners {
		if state.IsClosed(owner.Domain) {
			closed.owners[owner] = true
		}
	}
	return closed
}

// covers reports whether later has neither a new owner, nor a new epoch, which may have a new voter.
func (c closedState) covers(later closedState) bool {
	for owner := range later.owners {
		if !c.owners[owner] {
			return false
		}
	}
	return maps.Equal(c.epochNumbers, later.epochNumbers)
}

func newBaseline(s *step) *baseline {
	b := &baseline{
		closureCount: s.poll.closures.Count(), closed: s.poll.closed, polledAt: s.poll.finishedAt, receivedAt: s.environment.Now(),
		names: map[hostid.Node]string{}, closedNames: map[string]bool{}, lineCounts: map[string]int{}, answers: map[string]lineAnswer{},
		survivorLines: map[hostid.Node]string{}, pending: slices.Sorted(maps.Keys(s.machines)),
	}
	for line, machines := range s.machines {
		b.lineCounts[line] = len(machines)
	}
	for _, known := range s.poll.peerEpochs {
		b.addMembers(known, s.poll.closures.IsClosed(known.Domain))
	}
	for node, answer := range s.poll.answers {
		b.names[node] = normalizeLine(answer.Name)
	}
	return b
}

func (b *baseline) addMembers(known *epoch.Epoch, isClosed bool) {
	for _, member := range known.Members {
		name := normalizeLine(member.Name)
		if b.names[member.ID.Node] = name; isClosed {
			b.closedNames[name] = true
		}
	}
}

// takeBaseline removes and returns the baseline of the step with pollID, or returns nil.
func (r *Recovery) takeBaseline(pollID string) *baseline {
	return removeElement(&r.baselines, func(stored *baseline) bool { return stored.pollID == pollID })
}

func (r *Recovery) storeBaseline(pollID string, b *baseline) {
	b.pollID, r.baselines = pollID, appendWithinLimit(r.baselines, b)
}

// updateBaseline removes from previous, which may be nil, the lines that have acknowledged the
// closures in this step. It takes this step's inventory instead if previous can no longer be completed.
func (s *step) updateBaseline(previous *baseline) *baseline {
	b := previous
	switch {
	case b == nil || b.closureCount != s.poll.closures.Count() || b.hasLostSurvivor(s) || b.hasAmbiguousName(s):
		b = newBaseline(s)
	case !b.isValid(s):
		s.environment.Counters.Increment("recovery.baselines_replaced")
		b = newBaseline(s)
		b.answers = previous.answers
	case slices.ContainsFunc(b.pending, func(line string) bool { return s.machines[line] == nil }):
		b.addNewLines(s)
	}
	if previous != nil {
		b.survivorLines = previous.selectListedSurvivors(s)
	}
	b.pending = slices.DeleteFunc(b.pending, s.isLineAcknowledged)
	b.recordAnswers(s)
	b.recordSurvivors(s)
	return b
}

// addNewLines follows the disappearance of a pending line. Its machine may still exist under any
// line that was added since, such as its identity in place of its name, so all of those become pending.
func (b *baseline) addNewLines(s *step) {
	for _, line := range b.listNewLines(s) {
		b.pending, b.lineCounts[line] = append(b.pending, line), len(s.machines[line])
	}
	slices.Sort(b.pending)
	maps.DeleteFunc(b.lineCounts, func(line string, _ int) bool { return s.machines[line] == nil })
}

// listNewLines returns, sorted and never nil, the lines that the step's inventory has more often than lineCounts.
func (b *baseline) listNewLines(s *step) []string {
	lines := []string{}
	for _, line := range slices.Sorted(maps.Keys(s.machines)) {
		if len(s.machines[line]) > b.lineCounts[line] {
			lines = append(lines, line)
		}
	}
	return lines
}

// hasLostSurvivor reports whether a line of survivorLines can no longer stand for its host.
// That host may still exist under any other line, such as its identity in place of its name.
func (b *baseline) hasLostSurvivor(s *step) bool {
	return len(b.selectListedSurvivors(s)) < len(b.survivorLines)
}

// selectListedSurvivors returns the entries of survivorLines whose lines can still stand for their hosts.
func (b *baseline) selectListedSurvivors(s *step) map[hostid.Node]string {
	lines := map[hostid.Node]string{}
	for node, line := range b.survivorLines {
		isSilent := s.poll.answers[node] == nil
		if slices.ContainsFunc(s.machines[line], func(listed *machine) bool { return listed.node == node || (isSilent && listed.node == 0) }) {
			lines[node] = line
		}
	}
	return lines
}

func (b *baseline) recordSurvivors(s *step) {
	isOwner := map[hostid.Node]bool{}
	for owner := range b.closed.owners {
		isOwner[owner.Node] = true
	}
	for line, machines := range s.machines {
		for _, listed := range machines {
			switch {
			case listed.answer == nil:
			case s.isAcknowledged(listed):
				delete(b.survivorLines, listed.node)
			case isOwner[listed.node] || b.closedNames[normalizeLine(listed.answer.Name)] || listed.answer.NeedsInspection:
				// An inventory can list several identities of one host. The choice must not depend on the map's order.
				b.survivorLines[listed.node] = max(b.survivorLines[listed.node], line)
			}
		}
	}
}

// isValid requires that each pending machine has reported, or still can. One that
// is destroyed or reinstalled before it answers never reports what it has done since the reading.
func (b *baseline) isValid(s *step) bool {
	hasLostReport := func(line string) bool { return b.hasDepartedUnreported(line, s) || !b.identifyAnswers(line, s) }
	return b.closed.covers(collectClosedState(s.replica, s.poll.answers)) && !slices.ContainsFunc(b.pending, hasLostReport)
}

// hasAmbiguousName reports whether an identity has disappeared while its host's name is still a line of
// the baseline. Hosts can share a name, so that line may now stand for another machine than in the reading.
func (b *baseline) hasAmbiguousName(s *step) bool {
	for line := range b.lineCounts {
		if id, err := hostid.Parse(line); err == nil && s.machines[line] == nil {
			name := cmp.Or(b.answers[line].hostName, b.names[id.Node])
			if b.lineCounts[name] > 0 && s.machines[name] != nil {
				return true
			}
		}
	}
	return false
}

// hasDepartedUnreported excuses a machine that answered shortly before the reading, because an inventory lists a destroyed one for a while.
func (b *baseline) hasDepartedUnreported(line string, s *step) bool {
	last, count := b.answers[line], len(s.machines[line])
	hasReported := last.machineCount == b.lineCounts[line] && last.polledAt+MaxPollAge >= b.receivedAt
	return count != b.lineCounts[line] && (count > 0 || !hasReported)
}

// identifyAnswers reports whether the answers for line come from the installations that it stood for in the reading.
func (b *baseline) identifyAnswers(line string, s *step) bool {
	// A new machine is listed before its daemon answers.
	mayBeNew := !b.closedNames[line] && s.poll.finishedAt <= b.polledAt+MaxPollAge
	for _, listed := range s.machines[line] {
		switch {
		case listed.answer == nil && s.isAcknowledged(listed):
			// A row has no closedState, so it suffices only for a later reading.
			return false
		case listed.answer == nil || listed.isIdentity || b.names[listed.node] == line:
		case mayBeNew:
			b.names[listed.node] = line
		default:
			return false
		}
	}
	return true
}

func (b *baseline) recordAnswers(s *step) {
	maps.DeleteFunc(b.answers, func(line string, _ lineAnswer) bool { return s.machines[line] == nil })
	for line, machines := range s.machines {
		if !slices.ContainsFunc(machines, func(listed *machine) bool { return listed.answer == nil }) {
			b.answers[line] = lineAnswer{len(machines), s.poll.finishedAt, normalizeLine(machines[0].answer.Name)}
		}
	}
}

// updateAdditions returns the added lines that the release waits for. A true baseline needs none
// of them, but the operator may have corrected an omission while the command was waiting.
func (b *baseline) updateAdditions(s *step) []string {
	if b.additions == nil {
		b.additions = b.listNewLines(s)
	}
	b.additions = slices.DeleteFunc(b.additions, s.isLineAcknowledged)
	return b.additions
}
