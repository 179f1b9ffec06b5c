package main

// The steps by which hosts are installed, learn closures, join domains and answer polls.

// storeClosures ends the host's identity if its domain is closed. The adoption stays.
func (m *model) storeClosures(s *state, node uint8, closures bitSet) {
	current := &s.hosts[node]
	current.closures |= closures
	if current.domain != noDomain && s.isClosed(current.domain, current.closures) && !m.lacksRule("survivors_rejoin") {
		current.domain, current.isAdmitted = noDomain, false
	}
}

func (s *state) foundDomain(index uint8, closures bitSet) {
	s.domains[index] = domain{isFounded: true, closures: closures, checkpoint: s.messages[0].record}
	for closureIndex := range s.closureCount {
		if closures.hasIndex(closureIndex) {
			s.closures[closureIndex].open |= 1 << index
		}
	}
}

func (s *state) completeExport(node uint8) {
	export := s.hosts[node].pendingExport
	own := &s.domains[export.getAuthor().domain]
	s.publishRecord(export, own.closures)
	own.checkpoint, s.hosts[node].pendingExport = max(own.checkpoint, export), 0
}

func (m *model) createClosure(s *state, node uint8, option closure) {
	var founded bitSet
	for index := range m.domainCount {
		if s.domains[index].isFounded {
			founded |= 1 << index
		}
	}
	open := option.open&founded | 1<<option.candidate
	s.closures[s.closureCount] = closure{open: open, initiallyOpen: open, candidate: option.candidate}
	if m.lacksRule("close_unknown_domains") {
		s.closures[s.closureCount].open |= ^m.initialDomains
	}
	s.closureCount++
	m.storeClosures(s, node, 1<<(s.closureCount-1))
	if !founded.hasIndex(option.candidate) {
		s.foundDomain(option.candidate, s.hosts[node].closures)
		s.advanceDomain(node, option.candidate)
	}
	if m.lacksRule("inventory_last") {
		s.earlyInventory = s.collectHosts(installed)
	}
}

func (m *model) listMembershipSteps(s *state, node uint8, apply applyFunc) {
	current, options := &s.hosts[node], &m.hosts[node]
	if current.status == uninstalled {
		for _, peer := range s.hosts {
			if peer.status == installed {
				apply("install", node, none, func(n *state) {
					n.hosts[node].status = installed
					if !m.lacksRule("closures_first") {
						n.hosts[node].closures = peer.closures
					}
				})
			}
		}
	}
	if current.status != installed {
		return
	}
	if options.isDestructible {
		apply("destroy", node, none, func(n *state) {
			n.hosts[node] = host{status: destroyed, domain: noDomain, pendingExport: current.pendingExport}
		})
	}
	for index := range s.closureCount {
		apply("learn_closure", node, none, func(n *state) { m.storeClosures(n, node, 1<<index) })
	}
	if options.runsCommands && int(s.closureCount) < len(m.closureOptions) {
		for _, option := range m.closureOptions[s.closureCount] {
			apply("close", node, option.candidate, func(n *state) { m.createClosure(n, node, option) })
		}
	}
	if current.domain == noDomain {
		for index := range m.domainCount {
			target := &s.domains[index]
			isJoinable := target.closures == current.closures && s.hasQuorum(index) && !(target.rows | target.retired).hasIndex(node)
			if options.joinable.hasIndex(index) && (!target.isFounded || isJoinable) {
				apply("join", node, index, func(n *state) {
					if !target.isFounded {
						n.foundDomain(index, current.closures)
						n.advanceDomain(node, index)
						n.domains[index].isReleased = current.closures != 0
					}
					n.hosts[node].domain = index
					joined := &n.domains[index]
					joined.rows |= 1 << node
					joined.acknowledged |= 1 << node
					joined.checkpoint = max(joined.checkpoint, m.getReportedRing(s, node))
				})
			}
		}
		return
	}
	if !current.isAdmitted && options.abandonsIdentities {
		apply("abandon", node, current.domain, func(n *state) {
			n.domains[current.domain].abandoned |= 1 << node
			n.hosts[node].domain = noDomain
		})
	}
	if current.closures != 0 && s.domains[current.domain].closures == current.closures {
		apply("answer", node, current.domain, func(n *state) {
			own := &n.domains[current.domain]
			if export := current.pendingExport; export != 0 && export.getAuthor().domain == current.domain && !m.lacksRule("report_pending_exports") {
				n.completeExport(node)
			}
			own.checkpoint = max(own.checkpoint, m.getReportedRing(n, node))
			own.acknowledged |= 1 << node
			own.confirmed |= 1 << node
			n.hosts[node].isAdmitted = true
		})
	}
}

// getReportedRing returns the host's ring without its own export, whose completion it may have missed.
func (m *model) getReportedRing(s *state, node uint8) record {
	current := &s.hosts[node]
	if author := current.ring.getAuthor(); author.node == node && author.domain != current.ring.getOwner().domain {
		for _, published := range s.listMessages() {
			if published.record.createSuccessor(current.ring.getOwner(), published.record.getOwner()) == current.ring {
				return published.record
			}
		}
	}
	return current.ring
}
