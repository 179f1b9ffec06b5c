package recovery

import (
	"maps"
	"slices"

	"ringlet/internal/core/hostid"
	"ringlet/internal/core/paxos"
	"ringlet/internal/core/replica"
)

// baseline is one reading of the inventory, whose machines acknowledge the closures over several steps of one command.
//
// Each name of the reading needs a node of its own that existed at the reading: one that was known before
// it, and that answers after it without having left. A true inventory has a line for each existing node,
// so once every line has a node, no other node existed, whatever names the hosts have or had.
//
// A machine that is installed later need not acknowledge: it can get a locked address only
// through a machine of the baseline, whose answer then fails closedState.covers.
type baseline struct {
	// closed precedes the reading.
	closed closedState
	// nodes has an element for each occurrence of a line. It is 0 until a node is assigned to it.
	nodes map[string][]hostid.Node
	// unassigned holds the nodes that were known before the reading, and that nodes lacks.
	unassigned paxos.NodeSet
	// acknowledgements holds each node whose latest answer since the reading has acknowledged the closures.
	acknowledgements map[hostid.Node]acknowledgement
	// unconfirmed holds the answer of each node that is still awaited, and whose latest answer was an unconfirmed one.
	unconfirmed map[hostid.Node]*recoveryAnswer
	// confirmed holds each other node that has answered since the reading, with or without an acknowledgement.
	confirmed map[hostid.Node]bool
	additions addedLines
}

type acknowledgement struct{ needsInspection bool }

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
		closed: s.poll.closed, nodes: map[string][]hostid.Node{}, unassigned: maps.Clone(s.poll.known),
		acknowledgements: map[hostid.Node]acknowledgement{}, additions: addedLines{acknowledgedCounts: map[string]int{}},
		unconfirmed: map[hostid.Node]*recoveryAnswer{}, confirmed: map[hostid.Node]bool{},
	}
	for line, machines := range s.machines {
		for _, listed := range machines {
			b.nodes[line] = append(b.nodes[line], listed.node)
			delete(b.unassigned, listed.node)
			// A row has no closedState, so it replaces an answer only if it precedes the reading.
			if listed.answer == nil && s.isAcknowledged(listed.node) {
				b.acknowledgements[listed.node] = acknowledgement{}
			}
		}
	}
	return b
}

// updateBaseline adds the step's answers to previous, which may be nil. It takes the step's inventory
// instead if previous cannot be completed, and returns nil if that reading is outdated too.
func (s *step) updateBaseline(previous *baseline) *baseline {
	if previous != nil {
		if previous.recordAnswers(s) && !previous.awaitsAbsentMachine(s) {
			return previous
		}
		s.environment.Counters.Increment("recovery.baselines_replaced")
	}
	if current := newBaseline(s); current.recordAnswers(s) {
		return current
	}
	return nil
}

// recordAnswers returns false if a machine that the reading lacks may have an address or a vote in a closed domain.
func (b *baseline) recordAnswers(s *step) (isValid bool) {
	for node, answer := range s.poll.unconfirmed {
		if latest, found := b.acknowledgements[node]; !found || latest.needsInspection {
			b.unconfirmed[node] = answer
			delete(b.confirmed, node)
		}
	}
	for _, node := range slices.Sorted(maps.Keys(s.poll.answers)) {
		answer := s.poll.answers[node]
		delete(b.unconfirmed, node)
		b.confirmed[node] = true
		namesakes := b.nodes[normalizeLine(answer.Name)]
		if index := slices.Index(namesakes, 0); index >= 0 && b.unassigned[node] && !answer.HasLeft {
			namesakes[index] = node
			delete(b.unassigned, node)
		}
		if delete(b.acknowledgements, node); s.isAcknowledged(node) {
			b.acknowledgements[node] = acknowledgement{answer.NeedsInspection}
		}
	}
	return b.closed.covers(collectClosedState(s.replica, s.poll.answers))
}

// isPending reports whether the release waits for node. A host that needs an inspection must answer the step that releases.
func (b *baseline) isPending(node hostid.Node, s *step) bool {
	latest, found := b.acknowledgements[node]
	return !found || (latest.needsInspection && s.poll.answers[node] == nil)
}

// countPending returns the number of occurrences of line that the release waits for.
func (b *baseline) countPending(line string, s *step) (count int) {
	for _, node := range b.nodes[line] {
		if b.isPending(node, s) {
			count++
		}
	}
	return count
}

func (b *baseline) listPendingLines(s *step) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.nodes)), func(line string) bool { return b.countPending(line, s) == 0 })
}

// awaitsAbsentMachine reports whether b waits for a machine that the step's own reading would not wait for.
// That machine may have been destroyed or reinstalled, and then never answers.
func (b *baseline) awaitsAbsentMachine(s *step) bool {
	return slices.ContainsFunc(b.listPendingLines(s), func(line string) bool { return b.countPending(line, s) > s.countUnacknowledged(line) })
}
