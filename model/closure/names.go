package main

// A separate model of name matching. It checks what baseline.go assumes: a complete baseline has
// a report from every installation that existed at the reading. Installations start, leave, are
// renamed and are destroyed at any step, so a reinstallation is one that takes another's name.

const (
	installationCount = 3
	nameCount         = 2
	// hasLeft is the status of an installation that still answers, and that the inventory need not list.
	hasLeft = destroyed + 1
)

type installation struct {
	status, name uint8
	// answeredName is 1 + the name in its latest answer before the reading, or 0.
	answeredName uint8
}

type nameState struct {
	installations [installationCount]installation
	isRead        bool
	// pendingCounts holds the number of lines of each name without a node.
	pendingCounts [nameCount]uint8
	// Sets of installations. unreported is the ground truth, which the command cannot see.
	unassigned, pendingIdentities, unreported bitSet
}

// listReadings returns every true inventory. It may list anything else too.
func (s nameState) listReadings(removedRule string) []nameState {
	s.isRead = true
	readings := []nameState{s}
	for index, current := range s.installations {
		var extended []nameState
		for _, reading := range readings {
			if current.status == installed {
				reading.unreported |= 1 << index
			} else {
				extended = append(extended, reading)
			}
			byName, byIdentity := reading, reading
			byName.pendingCounts[current.name]++
			if byIdentity.pendingIdentities |= 1 << index; removedRule != "identity_takes_no_name" {
				byIdentity.unassigned &^= 1 << index
			}
			extended = append(extended, byName, byIdentity)
		}
		readings = extended
	}
	return readings
}

func (s *nameState) assignLine(index, name uint8, removedRule string) {
	if s.unassigned.hasIndex(index) && s.pendingCounts[name] > 0 {
		if s.pendingCounts[name]--; removedRule != "one_line_per_node" {
			s.unassigned &^= 1 << index
		}
	}
}

func (s nameState) listSuccessors(removedRule string) (successors []nameState) {
	apply := func(change func(*nameState)) {
		next := s
		change(&next)
		successors = append(successors, next)
	}
	if !s.isRead {
		successors = s.listReadings(removedRule)
	}
	for index := range uint8(installationCount) {
		current := s.installations[index]
		switch current.status {
		case uninstalled:
			apply(func(n *nameState) {
				if n.installations[index].status = installed; removedRule == "known_before_reading" {
					n.unassigned |= 1 << index
				}
			})
		case installed:
			apply(func(n *nameState) { n.installations[index].name = (current.name + 1) % nameCount })
			apply(func(n *nameState) { n.installations[index].status = hasLeft })
			apply(func(n *nameState) { n.installations[index].status = destroyed })
		}
		switch {
		case current.status == uninstalled:
		case !s.isRead:
			apply(func(n *nameState) {
				if n.unassigned |= 1 << index; removedRule == "answer_after_reading" && current.status == installed {
					n.installations[index].answeredName = current.name + 1
				}
			})
		case current.answeredName != 0:
			apply(func(n *nameState) {
				n.unreported &^= 1 << index
				n.assignLine(index, current.answeredName-1, removedRule)
			})
		case current.status != destroyed:
			apply(func(n *nameState) {
				n.unreported, n.pendingIdentities = n.unreported&^(1<<index), n.pendingIdentities&^(1<<index)
				if current.status == installed || removedRule == "left_host_takes_no_name" {
					n.assignLine(index, current.name, removedRule)
				}
			})
		}
	}
	return successors
}

func (s nameState) findViolation(string) string {
	if s.isRead && s.pendingCounts == [nameCount]uint8{} && s.pendingIdentities == 0 && s.unreported != 0 {
		return "missed_machine"
	}
	return ""
}
