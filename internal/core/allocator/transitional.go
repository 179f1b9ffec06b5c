package allocator

import (
	"ringlet/internal/core/block"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/quarantine"
)

// This file keeps the former names of what has moved to other packages, until their last callers are ported.

// Former names of types.
type (
	Kind         = container.Kind
	ScanTicket   = quarantine.Ticket
	GatedAddress = quarantine.Entry
)

// Former names of the kinds.
const (
	KindPlain         = container.KindPlain
	KindCNI           = container.KindCNI
	KindDocker        = container.KindDocker
	KindImported      = container.KindImported
	KindHostInterface = container.KindHostInterface
	KindVersion1Hold  = container.KindVersion1Hold
)

// Former names of functions.
var (
	SelectAPIKind = container.SelectAPIKind
	IsDockerID    = container.IsDockerID
)

// SetRetained replaces the holds of hold.Cleanup by offsets.
func (a *Allocator) SetRetained(offsets *block.Set) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.holds.ReplaceHolds(hold.Cleanup, offsets)
}

// IsRetained reports whether offset has a hold of hold.Cleanup.
func (a *Allocator) IsRetained(offset block.Offset) bool { return a.HasHold(hold.Cleanup, offset) }

// RestoreAttributes is Restore.
func (a *Allocator) RestoreAttributes(kind env.EntryKind, payload []byte) error {
	return a.Restore(kind, payload)
}
