package main

import "slices"

// progressSteps lists the steps of a healed fleet, highest priority first.
var progressSteps = []string{"learn_closure", "record_closure", "join", "answer", "complete_export", "merge_checkpoint", "retire", "receive", "adopt", "pool",
	"poll_settled_domain", "accept_inventory", "release_takeover_domain", "reissue", "forward_release", "release_domain", "take_over"}

// checkLiveness heals the fleet, repeats the command, and reports whether a host then holds the address unlocked.
func (m *model) checkLiveness(s state) bool {
	node := slices.IndexFunc(s.hosts[:], func(current host) bool { return current.status == installed })
	if node < 0 {
		return true
	}
	healed := *m
	healed.domainCount, healed.recordCount, healed.hasBorrowedOwners = maxDomainCount, maxRecordCount, true
	healed.hosts = slices.Repeat([]hostOptions{{joinable: 1 << spareDomain}}, len(m.hosts))
	if all := bitSet(1<<s.closureCount - 1); all != 0 && m.findTakeoverDomain(&s, all) == noDomain {
		healed.storeClosures(&s, uint8(node), all)
		var open bitSet
		for domain := range m.domainCount {
			if !s.isClosed(domain, all) {
				open |= 1 << domain
			}
		}
		healed.createClosure(&s, uint8(node), closure{open: open, candidate: spareDomain})
	}
	for s.findViolation() == "" {
		selected, selectedRank := s, len(progressSteps)
		healed.listSuccessors(&s, func(taken step, next *state) {
			if rank := slices.Index(progressSteps, taken.name); rank >= 0 && rank < selectedRank {
				selected, selectedRank = *next, rank
			}
		})
		if selected == s {
			return slices.ContainsFunc(s.hosts[:], func(current host) bool { return current.hasAdopted && !s.isLocked(current.ring, current.closures) })
		}
		s = selected
	}
	return false
}
