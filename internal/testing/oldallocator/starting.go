package oldallocator

import (
	"time"

	"ringlet/internal/core/block"
)

// MarkStarting records that the runtime of id may configure its address within timeout, even after
// a release. The sync of that release also saves this record.
func (a *Allocator) MarkStarting(id string, timeout time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if existing := a.byID[id]; existing != nil && timeout > 0 && a.savesAttributes {
		existing.ConfigurationTimeout = timeout
		a.appendEntry(entryAttributes, encodeAttributes(a.buffer[:0], existing))
	}
}

// ListStarting returns the timeout of MarkStarting for each gated address that was marked during this boot. It omits
// one that has passed the gate, and one that another host owns, because a log below cluster version 4 records no pass.
func (a *Allocator) ListStarting() map[block.Offset]time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	timeouts := map[block.Offset]time.Duration{}
	for offset, entry := range a.gated.entries {
		if entry.configurationTimeout > 0 && entry.boot == a.boot && !entry.wasSearched && a.owned.Contains(offset) {
			timeouts[offset] = entry.configurationTimeout
		}
	}
	return timeouts
}

// HasStarted reports whether a scan has found the allocated offset since its latest request.
func (a *Allocator) HasStarted(offset block.Offset) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.gated.started.Contains(offset)
}
