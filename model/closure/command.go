package main

import "math/bits"

// The steps of `ringlet recover`, and of the releases that it causes.

func (m *model) listCommandSteps(s *state, index uint8, apply applyFunc) {
	current := &s.domains[index]
	if current.closures == 0 || (current.closures > 3 && current.closures != 7) {
		return
	}
	run := s.getCommand(current.closures)
	awaited := current.rows
	if m.lacksRule("await_retirement") {
		awaited &^= s.collectHosts(destroyed)
	}
	if m.lacksRule("await_answers") {
		awaited &= s.collectHosts(destroyed)
	}
	if !run.hasStatement && current.acknowledged.includesSet(awaited) {
		apply("poll_settled_domain", none, index, func(n *state) {
			polling := n.getCommand(current.closures)
			polling.polled |= 1 << index
			if !m.lacksRule("collect_checkpoints") {
				polling.ring = max(polling.ring, current.checkpoint)
			}
			for node := range uint8(len(m.hosts)) {
				if current.confirmed.hasIndex(node) || (current.rows.hasIndex(node) && m.lacksRule("confirmed_rows")) {
					polling.rowDomains[node] = index + 1
				} else if polling.rowDomains[node] == index+1 {
					polling.rowDomains[node] = 0
				}
			}
		})
	}
	isTakeoverDomain := m.isTakeoverDomain(s, index)
	switch {
	case !run.hasStatement:
	case isTakeoverDomain && !current.isReleased:
		apply("release_takeover_domain", none, index, func(n *state) {
			takeoverDomain := &n.domains[index]
			takeoverDomain.isReleased, takeoverDomain.checkpoint = true, max(takeoverDomain.checkpoint, run.ring)
			gap := generationGap * uint8(bits.OnesCount8(uint8(takeoverDomain.closures)))
			if m.lacksRule("gap_per_closure") {
				gap = generationGap
			}
			if !m.lacksRule("generation_gap") {
				takeoverDomain.generation = max(takeoverDomain.generation, takeoverDomain.checkpoint.getGeneration()) + gap
			}
		})
	case isTakeoverDomain && run.forwardedRing == 0 && !s.isLocked(current.checkpoint, current.closures):
		apply("forward_release", none, index, func(n *state) { n.getCommand(current.closures).forwardedRing = current.checkpoint })
	case !isTakeoverDomain && !current.isReleased && (run.forwardedRing != 0 || m.lacksRule("release_order")):
		apply("release_domain", none, index, func(n *state) {
			n.domains[index].isReleased, n.domains[index].checkpoint = true, max(current.checkpoint, run.forwardedRing)
		})
	}
}

// acceptsStatement compares a true inventory, which predates the hosts in later, with the rows that the command has collected.
// The command need not know a domain that was founded after all its closures.
func (m *model) acceptsStatement(s *state, closures, later bitSet) bool {
	run := s.getCommand(closures)
	if run.polled == 0 || run.hasStatement {
		return false
	}
	for index := range s.closureCount {
		for domain := range m.domainCount {
			isRequired := closures.hasIndex(index) && s.closures[index].initiallyOpen.hasIndex(domain) && !s.isClosed(domain, closures)
			if isRequired && !run.polled.hasIndex(domain) && !m.lacksRule("every_domain_settles") {
				return false
			}
		}
	}
	inventory := s.collectHosts(installed) &^ later
	if m.lacksRule("inventory_last") {
		inventory &= s.earlyInventory
	}
	for node, options := range m.hosts {
		isOmitted := m.lacksRule("fleet_inventory") && options.domain == noDomain
		if inventory.hasIndex(uint8(node)) && run.rowDomains[node] == 0 && !isOmitted {
			return false
		}
	}
	return true
}
