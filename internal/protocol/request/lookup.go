package request

import (
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

// Selector reads allocations, and returns the sequence number that makes the answer durable.
type Selector func(*allocator.Allocator) (allocations []allocator.Allocation, sequence uint64)

// SelectAll selects every allocation, sorted by offset.
func SelectAll(local *allocator.Allocator) ([]allocator.Allocation, uint64) {
	return local.ListAllocations()
}

// SelectID selects the allocation of id.
func SelectID(id string) Selector {
	return func(local *allocator.Allocator) ([]allocator.Allocation, uint64) {
		return selectIfFound(local.LookupID(id))
	}
}

// SelectOffset selects the allocation that holds the address at offset.
func SelectOffset(offset block.Offset) Selector {
	return func(local *allocator.Allocator) ([]allocator.Allocation, uint64) {
		return selectIfFound(local.LookupOffset(offset))
	}
}

func selectIfFound(allocation allocator.Allocation, found bool) ([]allocator.Allocation, uint64) {
	if !found {
		return nil, 0
	}
	return []allocator.Allocation{allocation}, allocation.Sequence
}

// Lookup returns the selected allocations. They and the absence of others are durable, and no rollback ends them:
// it omits an allocation whose request has not succeeded yet.
func (p *Path) Lookup(selector Selector, done func([]allocator.Allocation, error)) {
	deadlines := p.computeDeadlines(nil)
	p.awaitVerification(deadlines.arrival, func(err error) {
		if err != nil {
			done(nil, err)
			return
		}
		allocations, sequence := selector(p.node.Allocator)
		p.syncResult(sequence, nil, deadlines.syncDeadline, func(err error) {
			if err != nil {
				done(nil, err)
				return
			}
			p.reportCommitted(allocations, deadlines, done)
		})
	})
}

func (p *Path) reportCommitted(selected []allocator.Allocation, deadlines callDeadlines, done func([]allocator.Allocation, error)) {
	committed := slices.DeleteFunc(selected, func(allocation allocator.Allocation) bool { return !p.rollback.isCommitted(allocation) })
	if len(committed) > 0 && len(committed) == len(selected) {
		done(committed, nil)
		return
	}
	// An allocation may be missing because of a release that is not durable yet.
	p.syncResult(p.node.Allocator.GetLastSequence(), nil, deadlines.syncDeadline, func(err error) {
		if err != nil {
			committed = nil
		}
		done(committed, err)
	})
}
