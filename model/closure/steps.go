package main

// step describes a transition for traces.
type step struct {
	name         string
	node, domain uint8
}

type emitFunc func(step, *state)

const none = 255

func (m *model) listSuccessors(s *state, emit emitFunc) {
	var next state
	apply := func(name string, node, domain uint8, change func(*state)) {
		next = *s
		change(&next)
		if m.clearDeadVariables(&next); next != *s {
			emit(step{name, node, domain}, &next)
		}
	}
	for node := range uint8(len(m.hosts)) {
		m.listMembershipSteps(s, node, apply)
		m.listOwnershipSteps(s, node, apply)
		m.listBaselineSteps(s, node, apply)
	}
	m.listBaselineStatements(s, apply)
	for domain := range m.domainCount {
		if s.hasQuorum(domain) && !s.hasBaselineVoters(domain) {
			m.listRoundSteps(s, domain, apply)
			m.listCommandSteps(s, domain, apply)
		}
	}
	for closures := bitSet(1); closures < 1<<s.closureCount; closures++ {
		if (closures < 4 || closures == 7) && m.acceptsStatement(s, closures, 0) {
			apply("accept_inventory", none, none, func(n *state) { n.getCommand(closures).hasStatement = true })
		}
	}
}

// clearDeadVariables zeroes the variables that no later step reads, so that equivalent states are equal.
func (m *model) clearDeadVariables(s *state) {
	if m.lacksRule("single_takeover_domain") || m.lacksRule("closure_ends_release") || m.lacksRule("closures_first") {
		return
	}
	var deciding bitSet
	for index := range m.domainCount {
		if current := &s.domains[index]; s.hasQuorum(index) {
			deciding |= 1 << index
		} else if current.isFounded {
			*current = domain{isFounded: true, rows: current.rows, retired: current.retired, abandoned: current.abandoned}
		}
	}
	for closures := bitSet(1); closures < 4 && closures < 1<<s.closureCount; closures++ {
		run, takeoverDomain := s.getCommand(closures), m.findTakeoverDomain(s, closures)
		switch {
		case !deciding.hasIndex(takeoverDomain) || !closures.includesSet(s.domains[takeoverDomain].closures):
			*run = command{forwardedRing: run.forwardedRing, hasStatement: run.forwardedRing != 0}
		case s.domains[takeoverDomain].closures == closures && s.domains[takeoverDomain].isReleased:
			run.ring, run.polled = 0, 0
		case run.hasStatement:
			run.polled = 0
		}
	}
}

type applyFunc func(name string, node, domain uint8, change func(*state))
