package allocator

import (
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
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

// RestoreAttributes is Restore.
func (a *Allocator) RestoreAttributes(kind env.EntryKind, payload []byte) error {
	return a.Restore(kind, payload)
}
