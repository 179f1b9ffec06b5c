package oldallocator

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
)

// Log entries.
const (
	// entryAttributes is an offset followed by the CBOR storedAttributes of its allocation.
	entryAttributes = env.AttributeEntries + iota
	// entryBoot is the Boot of all later allocations, in 8 bytes, little-endian.
	entryBoot
	// entryPin is an offset that is pinned until its next entryAssign or entryDisown.
	entryPin
)

const bootBytes = 8

// Boot identifies one boot of the machine. Zero means unknown.
type Boot uint64

// Namespace identifies a network namespace within one boot. The zero value means unknown.
type Namespace struct {
	Path  string `cbor:"1,keyasint,omitempty"`
	Inode uint64 `cbor:"2,keyasint,omitempty"`
	// Cookie, unlike Inode, is never reused. It is zero before Linux 5.14.
	Cookie uint64 `cbor:"3,keyasint,omitempty"`
}

// IsKnown reports whether n identifies a namespace.
func (n Namespace) IsKnown() bool { return n.Inode != 0 }

// Matches reports whether n and other are known, and can be the same namespace.
func (n Namespace) Matches(other Namespace) bool {
	return n.IsKnown() && n.Inode == other.Inode && (n.Cookie == other.Cookie || n.Cookie == 0 || other.Cookie == 0)
}

// Attributes describe the container of an allocation. Each is optional.
type Attributes struct {
	// Name is for display, such as a pod's NAMESPACE/NAME.
	Name      string    `cbor:"1,keyasint,omitempty"`
	Namespace Namespace `cbor:"2,keyasint,omitempty"`
	Kind      Kind      `cbor:"5,keyasint,omitempty"`
	// ConfigurationTimeout is the argument of MarkStarting.
	ConfigurationTimeout time.Duration `cbor:"9,keyasint,omitempty"`
	// Uptime is the machine's at the first request for a CNI allocation in its Boot.
	Uptime time.Duration `cbor:"10,keyasint,omitempty"`
}

type storedAttributes struct {
	Attributes
	Boot Boot `cbor:"3,keyasint,omitempty"`
	// IsImported is what a daemon that stores no Kind reads and writes instead.
	IsImported bool `cbor:"4,keyasint,omitempty"`
	// RawPath replaces a Namespace.Path that is not UTF-8, which earlier releases refuse to replay.
	RawPath []byte `cbor:"15,keyasint,omitempty"`
}

// SetBoot sets the current boot, after Restore. Allocations of an unknown boot count as its own.
func (a *Allocator) SetBoot(boot Boot) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if boot != a.boot {
		a.applyBoot(boot)
		if a.savesAttributes {
			a.appendEntry(entryBoot, encodeBoot(a.buffer[:0], boot))
		}
	}
}

// GetBoot returns the current boot.
func (a *Allocator) GetBoot() Boot {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.boot
}

// SaveAttributes makes the boot, the pins and all attributes durable from now on. Until then
// a restart forgets them, so that a daemon of cluster version 1 can still open the log.
func (a *Allocator) SaveAttributes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if !a.savesAttributes {
		a.savesAttributes = true
		allocations := a.copyAllocations()
		sortByOffset(allocations)
		emitAttributes(a.boot, allocations, a.pinned.ToArray(), a.appendEntry)
	}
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
	isLaterImport := existing.Kind == KindPlain && attributes.Kind.IsImported()
	if setsKind := allocation.IsNew || isLaterImport; !setsKind || attributes.Kind == 0 {
		attributes.Kind = existing.Kind
	}
	if existing.Boot == a.boot {
		attributes.Namespace = cmp.Or(attributes.Namespace, existing.Namespace)
		attributes.Uptime = cmp.Or(existing.Uptime, attributes.Uptime)
	}
	if attributes != existing.Attributes || existing.Boot != a.boot {
		existing.Attributes, existing.Boot = attributes, a.boot
		if a.savesAttributes {
			a.appendEntry(entryAttributes, encodeAttributes(a.buffer[:0], existing))
			existing.Sequence = a.lastSequence
		}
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
		if a.savesAttributes {
			a.appendEntry(entryAttributes, encodeAttributes(a.buffer[:0], existing))
		}
	}
	return a.lastSequence
}

// RestoreAttributes replays one log entry of env.AttributeEntries.
func (a *Allocator) RestoreAttributes(kind env.EntryKind, payload []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.savesAttributes = true
	if kind == entryBoot && len(payload) == bootBytes {
		a.applyBoot(Boot(binary.LittleEndian.Uint64(payload)))
		return nil
	}
	if kind == entryPin && len(payload) == offsetBytes && a.owned.Contains(binary.LittleEndian.Uint32(payload)) {
		a.applyPin(binary.LittleEndian.Uint32(payload))
		return nil
	}
	if kind == entryAttributes && len(payload) > offsetBytes {
		if a.isOffsetDropped(binary.LittleEndian.Uint32(payload)) {
			return nil
		}
		if existing := a.byOffset[binary.LittleEndian.Uint32(payload)]; existing != nil {
			var stored storedAttributes
			err := codec.Decode(payload[offsetBytes:], &stored)
			if stored.Kind == 0 && stored.IsImported {
				stored.Kind = SelectAPIKind(existing.ID, true)
			}
			stored.Kind = cmp.Or(stored.Kind, existing.Kind)
			stored.Namespace.Path = cmp.Or(string(stored.RawPath), stored.Namespace.Path)
			existing.Attributes, existing.Boot = stored.Attributes, stored.Boot
			return err
		}
	}
	return fmt.Errorf("allocator: invalid entry of kind %#x and %d bytes", kind, len(payload))
}

func (a *Allocator) applyBoot(boot Boot) {
	a.boot = boot
	for _, allocation := range a.byOffset {
		allocation.Boot = cmp.Or(allocation.Boot, boot)
	}
}

func encodeBoot(buffer []byte, boot Boot) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(boot))
}

func encodeAttributes(buffer []byte, allocation *Allocation) []byte {
	stored := storedAttributes{Attributes: allocation.Attributes, Boot: allocation.Boot, IsImported: allocation.Kind.IsImported()}
	stored.Name = strings.ToValidUTF8(stored.Name, string(utf8.RuneError))
	if !utf8.ValidString(stored.Namespace.Path) {
		stored.RawPath, stored.Namespace.Path = []byte(stored.Namespace.Path), ""
	}
	return append(encodeOffset(buffer, allocation.Offset), codec.Encode(stored)...)
}

// emitAttributes emits the entries that follow the assignments of allocations.
func emitAttributes(boot Boot, allocations []Allocation, pinned []block.Offset, emit env.Emit) {
	emit(entryBoot, encodeBoot(nil, boot))
	for _, offset := range pinned {
		emit(entryPin, encodeOffset(nil, offset))
	}
	for _, allocation := range allocations {
		if allocation.Boot != boot || allocation.Attributes != (Attributes{Kind: getDefaultKind(allocation.ID)}) {
			emit(entryAttributes, encodeAttributes(nil, &allocation))
		}
	}
}
