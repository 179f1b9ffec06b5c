package oldallocator

import (
	"encoding/binary"
	"fmt"

	"ringlet/internal/core/env"
)

// countingState is part of the on-disk format.
type countingState uint8

const (
	// suspendedAfterChange is also the state of a log without an entryChangeCount.
	suspendedAfterChange countingState = iota
	suspended
	counting
)

const changeCountBytes = 8

// changeCounter counts the allocations, releases and transfers in the log. A replay counts the
// same entries, so the count is as durable as they are, and needs no write of its own.
type changeCounter struct {
	count uint64
	state countingState
	// sequence is that of the last entry that count depends on.
	sequence uint64
	// callback, if not nil, is posted once count rises.
	callback func()
}

// countEntry reports whether an entry of kind has raised the count.
func (c *changeCounter) countEntry(kind env.EntryKind) bool {
	if kind != entryAssign && kind != entryRelease && kind != entryDisown {
		return false
	}
	if c.state != counting {
		c.state = suspendedAfterChange
		return false
	}
	c.count++
	return true
}

func (c *changeCounter) encodeEntry(buffer []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(buffer, c.count), byte(c.state))
}

func (c *changeCounter) restoreEntry(payload []byte) error {
	if len(payload) != changeCountBytes+1 || countingState(payload[changeCountBytes]) > counting {
		return fmt.Errorf("allocator: invalid change count of %d bytes", len(payload))
	}
	c.count, c.state = binary.LittleEndian.Uint64(payload), countingState(payload[changeCountBytes])
	return nil
}

func (a *Allocator) countAppendedEntry(kind env.EntryKind) {
	if !a.changes.countEntry(kind) {
		return
	}
	if a.changes.sequence = a.lastSequence; a.changes.callback != nil {
		a.loop.Post(a.changes.callback)
		a.changes.callback = nil
	}
}

// ResumeChangeCount makes each change raise the count. All changes since
// SuspendChangeCount count as one. It appends an entry that needs cluster version 4.
func (a *Allocator) ResumeChangeCount() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.changes.state == suspendedAfterChange {
		a.changes.count++
	}
	a.setCountingState(counting)
}

// SuspendChangeCount keeps the count constant, also across restarts, until ResumeChangeCount.
func (a *Allocator) SuspendChangeCount() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.changes.state == counting {
		a.setCountingState(suspended)
	}
}

// setCountingState leaves lastSequence alone, so that no lookup waits for its entry.
func (a *Allocator) setCountingState(state countingState) {
	a.changes.state = state
	a.changes.sequence = a.log.Append(entryChangeCount, a.changes.encodeEntry(a.buffer[:0]))
}

// GetChangeCount returns the count, which no crash can lower once sequence is durable.
func (a *Allocator) GetChangeCount() (count, sequence uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.changes.count, a.changes.sequence
}

// WatchChangeCount posts callback to the event loop, once, when the count next rises.
func (a *Allocator) WatchChangeCount(callback func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.changes.callback = callback
}
