package allocator

import (
	"cmp"

	"ringlet/internal/core/container"
)

// SetBoot sets the current boot, after Restore. Allocations of an unknown boot count as its own.
func (a *Allocator) SetBoot(boot Boot) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if boot != a.boot {
		a.applyBoot(boot)
		a.appendEntry(entryBoot, encodeBoot(a.buffer[:0], boot))
	}
	a.indexUnreturned()
}

func (a *Allocator) applyBoot(boot Boot) {
	a.boot = boot
	for _, allocation := range a.byOffset {
		allocation.Boot = cmp.Or(allocation.Boot, boot)
	}
}

// GetBoot returns the current boot.
func (a *Allocator) GetBoot() Boot {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.boot
}

// SetAttributes records the current boot, and the attributes that are set, for an
// allocation that a request has just returned. It returns the updated allocation.
func (a *Allocator) SetAttributes(allocation Allocation, attributes Attributes) Allocation {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	existing := a.byID[allocation.ID]
	if existing == nil || existing.Offset != allocation.Offset {
		return allocation
	}
	// A later request may have recorded a newer namespace.
	if existing.Revision != allocation.Revision && existing.Namespace != allocation.Namespace {
		return allocation
	}
	attributes.Name = cmp.Or(attributes.Name, existing.Name)
	attributes.Network = cmp.Or(attributes.Network, existing.Network)
	attributes.PodUID = cmp.Or(attributes.PodUID, existing.PodUID)
	attributes.Pool, attributes.Identity = existing.Pool, a.selectIdentity(existing)
	attributes.IsReturning = existing.IsReturning || (existing.Boot != a.boot && existing.buildReturnKey() != container.ReturnKey{})
	existing.returnedAt = a.selectReturnTime(existing)
	isLaterImport := existing.Kind == container.KindPlain && attributes.Kind.IsImported()
	if setsKind := allocation.IsNew || isLaterImport; !setsKind || attributes.Kind == 0 {
		attributes.Kind = existing.Kind
	}
	if existing.Boot == a.boot {
		attributes.Namespace = cmp.Or(attributes.Namespace, existing.Namespace)
		attributes.Uptime = cmp.Or(existing.Uptime, attributes.Uptime)
	}
	if attributes != existing.Attributes || existing.Boot != a.boot {
		existing.Attributes, existing.Boot = attributes, a.boot
		a.logAttributes(existing)
		existing.Sequence = a.lastSequence
	}
	allocation.Attributes, allocation.Boot, allocation.Sequence = existing.Attributes, existing.Boot, existing.Sequence
	return allocation
}

// SetName changes only the name of id's allocation, if it has one. It returns the sequence number to sync.
func (a *Allocator) SetName(id, name string) uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if existing := a.byID[id]; existing != nil {
		existing.Name = name
		a.recordEvent(existing, Named)
		a.logAttributes(existing)
	}
	return a.lastSequence
}
