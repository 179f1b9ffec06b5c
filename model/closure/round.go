package main

// The steps of a domain. A round is one step.

func (m *model) findTakeoverDomain(s *state, closures bitSet) uint8 {
	takeoverDomain := uint8(noDomain)
	for index := range s.closureCount {
		if candidate := s.closures[index].candidate; closures.hasIndex(index) && !s.isClosed(candidate, closures) {
			takeoverDomain = min(takeoverDomain, candidate)
		}
	}
	return takeoverDomain
}

func (m *model) isTakeoverDomain(s *state, domain uint8) bool {
	return m.findTakeoverDomain(s, s.domains[domain].closures) == domain || m.lacksRule("single_takeover_domain")
}

func (m *model) listRoundSteps(s *state, index uint8, apply applyFunc) {
	current := &s.domains[index]
	for closureIndex := range s.closureCount {
		closures := current.closures | 1<<closureIndex
		if closures != current.closures && !s.isClosed(index, closures) {
			apply("record_closure", none, index, func(n *state) {
				n.domains[index].closures, n.domains[index].acknowledged = closures, 0
				n.domains[index].isReleased = current.isReleased && m.lacksRule("closure_ends_release")
			})
		}
	}
	for _, received := range s.listMessages() {
		if received.record > current.checkpoint && m.canDeliver(received, current.closures) {
			apply("merge_checkpoint", none, index, func(n *state) { n.domains[index].checkpoint = received.record })
		}
	}
	fenced := current.rows & (s.collectHosts(destroyed) | current.abandoned)
	for retiring := fenced; ; retiring = (retiring - 1) & fenced {
		m.listTakeovers(s, index, retiring, apply)
		if retiring == 0 {
			return
		}
	}
}

// listTakeovers lists the rounds that retire exactly the hosts in retiring.
func (m *model) listTakeovers(s *state, index uint8, retiring bitSet, apply applyFunc) {
	next := s.domains[index]
	next.rows, next.retired = next.rows&^retiring, next.retired|retiring
	next.acknowledged, next.confirmed, next.abandoned = next.acknowledged&^retiring, next.confirmed&^retiring, next.abandoned&^retiring
	// Linked intervals guarantee only this: the checkpoint has the grants that a remaining member has adopted.
	for _, published := range s.listMessages() {
		author := published.record.getAuthor()
		if published.isAdoptedGrant && author.domain == index && retiring.hasIndex(author.node) && next.rows.hasIndex(published.record.getOwner().node) {
			next.checkpoint = max(next.checkpoint, published.record)
		}
	}
	if retiring != 0 {
		apply("retire", none, index, func(n *state) { n.domains[index] = next })
	}
	if s.countRecords() >= m.recordCount {
		return
	}
	name := "take_over"
	takeOver := func(owner identity) {
		apply(name, owner.node, index, func(n *state) {
			decided := next
			decided.generation = max(next.generation, next.checkpoint.getGeneration()) + 1
			decided.checkpoint = newRecord(decided.generation, 0, owner, identity{poolNode, index})
			n.domains[index] = decided
			n.publishRecord(decided.checkpoint, decided.closures)
		})
	}
	takeOverForResponders := func() {
		m.visitIdentities(s, func(owner identity) {
			if responder := &s.hosts[owner.node]; responder.status == installed && !s.isClosed(owner.domain, next.closures) && !s.domains[owner.domain].abandoned.hasIndex(owner.node) && (owner.domain == index || m.hasBorrowedOwners) {
				takeOver(owner)
			}
		})
	}
	owner, isLocked := next.checkpoint.getOwner(), s.isLocked(next.checkpoint, next.closures)
	if isLocked && next.isReleased && m.isTakeoverDomain(s, index) {
		name = "reissue"
		if !s.isClosed(owner.domain, next.closures) && !m.lacksRule("keep_open_owner") {
			takeOver(owner)
			return
		}
		if rows := s.getCommand(next.closures).rowDomains; s.isClosed(owner.domain, next.closures) && owner.node != poolNode && rows[owner.node] != 0 && !m.lacksRule("keep_survivor") {
			survivor := identity{owner.node, rows[owner.node] - 1}
			if takeOver(survivor); !s.isRetired(survivor) {
				return
			}
		}
		takeOverForResponders()
		return
	}
	isPending := next.closures != 0 && !next.isReleased
	switch {
	case owner.domain != index || (owner.node != poolNode && !next.retired.hasIndex(owner.node)):
	case isLocked && !m.lacksRule("lock_takeovers"):
	case isPending && owner.node == poolNode && !m.lacksRule("defer_pool"):
	case isPending && next.checkpoint.getAuthor().domain == index && s.isRetired(next.checkpoint.getAuthor()) && !m.lacksRule("defer_retired_authors"):
	default:
		takeOverForResponders()
	}
}
