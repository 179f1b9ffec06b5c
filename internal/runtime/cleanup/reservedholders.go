package cleanup

import (
	"os"
	"slices"
	"sync"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
)

// reservedHolders is the set of reserved addresses whose flows belong to a local holder. A restart gates every address whose
// release is in the log, and this set shows which of them have not passed the gate since. It is safe for concurrent use.
type reservedHolders struct {
	mutex sync.Mutex
	// path, unless empty, is a file that lasts as long as the conntrack table.
	path    string
	offsets block.Set
}

// loadOffsets precedes every other call. It leaves the set empty if the file at path is absent or damaged.
func (h *reservedHolders) loadOffsets(path string) {
	h.path = path
	var loaded block.Set
	if content, err := os.ReadFile(path); err == nil && loaded.UnmarshalBinary(content) == nil && loaded.Validate() == nil {
		h.offsets = loaded
	}
}

func (h *reservedHolders) containsOffset(offset block.Offset) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.offsets.Contains(offset)
}

// updateOffsets adds held, and then removes passed and each offset that is not reserved, or neither allocated nor gated.
func (h *reservedHolders) updateOffsets(held *block.Set, passed []block.Offset, local *allocator.Allocator) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var offsets block.Set
	for _, offset := range append(held.ToArray(), h.offsets.ToArray()...) {
		if local.Plan().IsReserved(offset) && !slices.Contains(passed, offset) && isAllocatedOrGated(offset, local) {
			offsets.Add(offset)
		}
	}
	if h.path == "" || offsets.Equals(&h.offsets.Bitmap) {
		return
	}
	h.offsets = offsets
	content, err := offsets.MarshalBinary()
	if temporaryPath := h.path + ".new"; err != nil || os.WriteFile(temporaryPath, content, 0o600) != nil || os.Rename(temporaryPath, h.path) != nil {
		// An outdated file would delete the flows of another machine.
		_ = os.Remove(h.path)
	}
}

func isAllocatedOrGated(offset block.Offset, local *allocator.Allocator) bool {
	_, isAllocated := local.LookupOffset(offset)
	_, isGated := local.Quarantine.LookupGated(offset)
	return isAllocated || isGated
}

// RecordReservations runs on the event loop after a change of the plan. It records
// the holders of a new reservation at once, because the next scan can be a minute away.
func (q *Queue) RecordReservations() {
	space := q.local.CopySpace()
	reserved, _ := q.local.Plan().ListUnavailable()
	for _, offset := range space.Gated.CopyIntersection(reserved).ToArray() {
		if entry, _ := q.local.Quarantine.LookupGated(offset); q.restoredAt == 0 || entry.Since <= q.restoredAt {
			space.Held.Remove(offset)
		}
	}
	q.holders.updateOffsets(space.Held.CopyIntersection(reserved), nil, q.local)
}
