package request

import (
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/node"
)

// approveAllocation lets a running request report allocation, unless isStale. No call of mayBeReported can come in between.
func (t *rollbackTable) approveAllocation(allocation allocator.Allocation, isStale func() bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isStale() {
		return ErrStale
	}
	entry := t.byID[allocation.ID]
	entry.approvedRevision = max(entry.approvedRevision, allocation.FirstRevision)
	t.byID[allocation.ID] = entry
	return nil
}

// mayBeReported is false if id has no allocation, or one that a stale state never reports.
func (t *rollbackTable) mayBeReported(id string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, found := t.local.LookupID(id)
	entry, isRunning := t.byID[id]
	return found && (!isRunning || current.FirstRevision <= max(entry.initialRevision, entry.approvedRevision))
}

// OmitRefused removes from the inheritance of a stale node the allocations whose requests fail.
func (p *Path) OmitRefused(inheritance *node.Inheritance) {
	inheritance.Allocations = slices.DeleteFunc(inheritance.Allocations, func(inherited node.InheritedAllocation) bool {
		return !p.rollback.mayBeReported(inherited.ID)
	})
}

// OmitRefused is Path.OmitRefused.
func (s *Service) OmitRefused(inheritance *node.Inheritance) { s.path.OmitRefused(inheritance) }
