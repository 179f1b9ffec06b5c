package epoch

import (
	"slices"

	"ringlet/internal/core/hostid"
)

// ListLinkedSuspended returns the other suspended members that an unreported grant by the inactive member id may have reached.
func (e *Epoch) ListLinkedSuspended(id hostid.ID) (linked []hostid.ID) {
	inactive := slices.DeleteFunc(slices.Clone(e.Members), func(member *Member) bool { return member.State == Active })
	for _, set := range e.listLinkedSets(inactive) {
		if !slices.Contains(set, e.FindMember(id)) {
			continue
		}
		for _, member := range set {
			if member.State == Suspended && member.ID != id {
				linked = append(linked, member.ID)
			}
		}
	}
	return linked
}
