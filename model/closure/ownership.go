package main

// The steps by which hosts adopt, refuse and transfer the address.

func (m *model) listOwnershipSteps(s *state, node uint8, apply applyFunc) {
	current := &s.hosts[node]
	if export := current.pendingExport; export != 0 && s.hasQuorum(export.getAuthor().domain) && !s.isRetired(export.getAuthor()) {
		apply("complete_export", node, none, func(n *state) { n.completeExport(node) })
	}
	if current.domain == noDomain {
		return
	}
	self, canWrite := identity{node, current.domain}, s.countRecords() < m.recordCount
	writeRecord := func(n *state, base record, owner identity) {
		written := base.createSuccessor(owner, self)
		n.hosts[node].ring, n.hosts[node].hasAdopted, n.hosts[node].isAdmitted = written, owner == self, true
		if owner.domain == self.domain {
			n.publishRecord(written, current.closures)
		} else {
			n.hosts[node].pendingExport = written
		}
	}
	for index, received := range s.listMessages() {
		if received.record.getOwner().node != node || received.record <= current.ring || !m.canDeliver(received, current.closures) {
			continue
		}
		if current.hasAdopted {
			apply("receive", node, none, func(n *state) { n.hosts[node].ring = received.record })
			continue
		}
		if received.record.getOwner() != self || (s.isLocked(received.record, current.closures) && !m.lacksRule("lock_adoption")) {
			continue
		}
		if !received.record.isGrant() || !s.isRetired(received.record.getAuthor()) {
			apply("adopt", node, none, func(n *state) {
				n.hosts[node].ring, n.hosts[node].hasAdopted, n.hosts[node].isAdmitted = received.record, true, true
				n.messages[index].isAdoptedGrant = received.record.isGrant()
			})
		}
		if received.record.isGrant() && canWrite {
			apply("pool", node, none, func(n *state) { writeRecord(n, received.record, identity{poolNode, self.domain}) })
		}
	}
	if !current.hasAdopted || !canWrite || (s.isLocked(current.ring, current.closures) && !m.lacksRule("lock_writes")) {
		return
	}
	m.visitIdentities(s, func(recipient identity) {
		isExportBlocked := recipient.domain != self.domain && current.pendingExport != 0
		if (recipient.node != node || recipient == self) && !isExportBlocked {
			apply("transfer", node, recipient.domain, func(n *state) { writeRecord(n, current.ring, recipient) })
		}
	})
}

func (m *model) canDeliver(received message, closures bitSet) bool {
	return closures.includesSet(received.closures) || m.lacksRule("closures_first")
}

// visitIdentities includes the rows of destroyed hosts and of closed domains.
func (m *model) visitIdentities(s *state, visit func(identity)) {
	for domain := range m.domainCount {
		for node := range uint8(len(m.hosts)) {
			if s.domains[domain].rows.hasIndex(node) {
				visit(identity{node, domain})
			}
		}
	}
}
