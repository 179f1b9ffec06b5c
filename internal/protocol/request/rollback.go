package request

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"ringlet/internal/core/allocator"
)

// rollbackTable releases each new allocation that no caller was told about, once
// the last running request for its ID has ended. It also lets a release supersede the
// requests for its ID that began earlier and still wait.
type rollbackTable struct {
	local *allocator.Allocator
	mutex sync.Mutex
	byID  map[string]rollbackEntry
	// lastNumber is the number of the newest request.
	lastNumber atomic.Uint64
}

// rollbackEntry describes the running requests of one ID. It names an allocation by its
// FirstRevision, because a change of attributes raises its Sequence.
type rollbackEntry struct {
	requestCount                      int
	createdRevision, reportedRevision uint64
	// approvedRevision is the newest allocation that a request may still report if the state proves stale.
	approvedRevision uint64
	// initialRevision precedes every allocation that these requests create.
	initialRevision uint64
	// supersededNumber is the newest request that began before a release of the ID.
	supersededNumber uint64
	// recipients holds the calls that have been given the ID's allocation.
	recipients []*allocationCall
}

func (t *rollbackTable) beginRequest(id string) (number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry, isRunning := t.byID[id]
	if !isRunning {
		entry.initialRevision = t.local.GetLastRevision()
	}
	entry.requestCount++
	t.byID[id] = entry
	return t.lastNumber.Add(1)
}

// supersedeRequests applies to the running requests of id up to number.
func (t *rollbackTable) supersedeRequests(id string, number uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry, isRunning := t.byID[id]; isRunning {
		entry.supersededNumber = max(entry.supersededNumber, number)
		t.byID[id] = entry
	}
}

// runUnlessSuperseded calls assign, if request number is not superseded. No release can come in between.
func (t *rollbackTable) runUnlessSuperseded(id string, number uint64, assign func() error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if number <= t.byID[id].supersededNumber {
		return ErrSuperseded
	}
	return assign()
}

// assignTo is runUnlessSuperseded for an assign that allocates. If the ID holds another address
// that no caller has been or will be told about, it rolls that back first.
func (t *rollbackTable) assignTo(call *allocationCall, assign func() error) error {
	return t.runUnlessSuperseded(call.ID, call.number, func() error {
		entry, err := t.byID[call.ID], assign()
		if errors.Is(err, allocator.ErrIDInUse) && !slices.ContainsFunc(entry.recipients, (*allocationCall).mayReply) {
			if current, found := t.local.LookupID(call.ID); found && current.FirstRevision > max(entry.initialRevision, entry.reportedRevision) {
				_, _ = t.local.ReleaseIfUnchanged(call.ID, current.Revision) // The repetition reports a failure.
				err = assign()
			}
		}
		if err == nil {
			entry.recipients = append(entry.recipients, call)
			t.byID[call.ID] = entry
		}
		return err
	})
}

// endRequest ends a request that obtained allocation, which may be zero. It returns
// the sequence number of the rollback, or 0 if there was none.
func (t *rollbackTable) endRequest(id string, allocation allocator.Allocation, isReported bool) (sequence uint64) {
	return t.reportAllocation(id, allocation, func() bool { return isReported })
}

// reportAllocation is endRequest with the result of send, which must not block. No lookup can come in between.
func (t *rollbackTable) reportAllocation(id string, allocation allocator.Allocation, send func() (isSent bool)) (sequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.byID[id]
	if allocation.IsNew {
		entry.createdRevision = max(entry.createdRevision, allocation.FirstRevision)
	}
	if t.local.ReportAllocation(allocation, send) {
		entry.reportedRevision = max(entry.reportedRevision, allocation.FirstRevision)
	}
	if entry.requestCount--; entry.requestCount > 0 {
		t.byID[id] = entry
		return 0
	}
	delete(t.byID, id)
	if entry.createdRevision > entry.reportedRevision {
		if current, found := t.local.LookupID(id); found && current.FirstRevision == entry.createdRevision {
			sequence, _ = t.local.ReleaseIfUnchanged(id, current.Revision)
		}
	}
	return sequence
}

// isCommitted reports whether allocation still exists, and no rollback can end it.
func (t *rollbackTable) isCommitted(allocation allocator.Allocation) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current, found := t.local.LookupID(allocation.ID); !found || current.FirstRevision != allocation.FirstRevision {
		return false
	}
	entry, isRunning := t.byID[allocation.ID]
	return !isRunning || allocation.FirstRevision <= max(entry.initialRevision, entry.reportedRevision)
}
