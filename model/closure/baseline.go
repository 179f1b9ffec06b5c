package main

// The steps by which a command collects the answers to one inventory over time. Only configurations
// with hasBaseline take them. Replacing a baseline equals taking it later, so there is at most one.

// baseline is zero until a command has read the inventory.
type baseline struct {
	// ring merges the answers.
	ring     record
	closures bitSet
	// Sets of hosts. The inventory lacks the later ones. A coordinator has decided a closed domain's epoch since.
	later, unreported, coordinators bitSet
	// advanced holds the closed domains that have a new epoch, and so may have any voter.
	advanced bitSet
	_        [3]byte
}

func (m *model) listBaselineSteps(s *state, node uint8, apply applyFunc) {
	current := &s.hosts[node]
	switch {
	case !m.hasBaseline:
	case s.baseline.closures == 0:
		if m.hosts[node].runsCommands && current.closures != 0 && s.collectHosts(uninstalled)&(1<<len(m.hosts)-1) != 0 {
			apply("read_baseline", node, none, func(n *state) {
				n.baseline = baseline{closures: current.closures, later: s.collectHosts(uninstalled), unreported: s.collectHosts(installed)}
				m.recordReport(n, node)
			})
		}
	case !s.baseline.unreported.hasIndex(node):
	case current.status == destroyed:
		if m.lacksRule("baseline_needs_reports") {
			apply("excuse_departure", node, none, func(n *state) { n.baseline.unreported &^= 1 << node })
		}
	case current.closures == s.baseline.closures:
		apply("report", node, none, func(n *state) { m.recordReport(n, node) })
	default:
		for index := range m.domainCount {
			if s.domains[index].isFounded && !s.isClosed(index, current.closures) {
				apply("advance_closed_domain", node, index, func(n *state) { n.advanceDomain(node, index) })
			}
		}
	}
}

// recordReport includes the recipient of an export by a closed identity, which getReportedRing omits.
func (m *model) recordReport(s *state, node uint8) {
	last := s.hosts[node].ring
	isDroppedExport := last != m.getReportedRing(s, node) && s.isClosed(last.getAuthor().domain, s.baseline.closures)
	hasNewRecipient := isDroppedExport && s.hasNewOwner(last) && !m.lacksRule("report_dropped_exports")
	hasNewEpoch := s.baseline.coordinators.hasIndex(node) && !m.lacksRule("baseline_ends_at_new_epoch")
	if hasNewRecipient || hasNewEpoch {
		return // The baseline ends, so no later step may complete it.
	}
	s.baseline.unreported &^= 1 << node
	s.baseline.ring = max(s.baseline.ring, m.getReportedRing(s, node))
}

func (s *state) hasNewOwner(reported record) bool {
	owner := reported.getOwner()
	return s.isClosed(owner.domain, s.baseline.closures) && s.baseline.later.hasIndex(owner.node)
}

// hasBaselineVoters reports whether domain is closed, and has decided nothing since the baseline.
func (s *state) hasBaselineVoters(domain uint8) bool {
	return s.isClosed(domain, s.baseline.closures) && !s.baseline.advanced.hasIndex(domain)
}

// advanceDomain records that node has founded domain, or has decided an epoch of it.
func (s *state) advanceDomain(node, domain uint8) {
	if s.hasBaselineVoters(domain) {
		s.baseline.advanced |= 1 << domain
		s.baseline.coordinators |= 1 << node
	}
}

// listBaselineStatements lets the command have any record above those that it was sent.
func (m *model) listBaselineStatements(s *state, apply applyFunc) {
	taken := &s.baseline
	if taken.closures == 0 || taken.unreported != 0 || !m.acceptsStatement(s, taken.closures, taken.later) {
		return
	}
	for _, received := range s.listMessages() {
		hasNewOwner := s.hasNewOwner(received.record) && !m.lacksRule("baseline_ends_at_new_owner")
		if received.record >= max(taken.ring, s.getCommand(taken.closures).ring) && m.canDeliver(received, taken.closures) && !hasNewOwner {
			apply("accept_baseline", none, none, func(n *state) {
				run := n.getCommand(taken.closures)
				run.hasStatement, run.ring = true, received.record
			})
		}
	}
}
