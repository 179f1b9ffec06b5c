package recovery

import (
	"maps"
	"slices"
)

// addedLines tracks the lines that the inventory has gained since a baseline. A true baseline needs none
// of them, but the operator may have corrected an omission while the command was waiting.
type addedLines struct {
	// acknowledgedCounts holds the number of machines of each listed line, when they last all acknowledged in one step.
	acknowledgedCounts map[string]int
	// awaited is sorted. It is nil until a step has no other wait, and gains no line after that step.
	awaited []string
}

func (a *addedLines) recordAnswers(s *step) {
	maps.DeleteFunc(a.acknowledgedCounts, func(line string, count int) bool { return len(s.machines[line]) != count })
	needsInspection := func(listed *machine) bool { return listed.answer != nil && listed.answer.NeedsInspection }
	for line, machines := range s.machines {
		if s.countUnacknowledged(line) == 0 && !slices.ContainsFunc(machines, needsInspection) {
			a.acknowledgedCounts[line] = len(machines)
		}
	}
}

// updateAdditions returns the added lines that the release waits for.
func (b *baseline) updateAdditions(s *step) []string {
	added := &b.additions
	if added.awaited == nil {
		added.awaited = slices.Sorted(maps.Keys(s.machines))
	}
	added.awaited = slices.DeleteFunc(added.awaited, func(line string) bool {
		return len(s.machines[line]) <= max(len(b.nodes[line]), added.acknowledgedCounts[line]) || s.countUnacknowledged(line) == 0
	})
	return added.awaited
}
