package allocator

import (
	"cmp"
	"encoding/binary"
	"strings"
	"unicode/utf8"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/container"
	"ringlet/internal/core/env"
)

// Log entries. An offset is 4 bytes, little-endian.
const (
	// entryAssign is an offset followed by the bytes of the ID that holds it.
	entryAssign = env.AllocatorEntries + iota
	// entryRelease is an offset that becomes quarantined.
	entryRelease
	// entryAdopt is the first and end offsets of an adopted span.
	entryAdopt
	// entryDisown is the first and end offsets of a span that was given up.
	entryDisown
	// entryChangeCount is a count of 8 bytes and a countingState, from cluster version 4.
	entryChangeCount
	// EntryPass is an offset that has left quarantine after a release, from cluster version 4.
	// It records no change: its loss only prolongs the quarantine.
	EntryPass
)

// Log entries from cluster version 2.
const (
	// entryAttributes is an offset followed by the CBOR storedAttributes of its allocation.
	entryAttributes = env.AttributeEntries + iota
	// entryBoot is the Boot of all later allocations, in 8 bytes, little-endian.
	entryBoot
	// entryPin is an offset that is pinned until its next entryAssign or entryDisown.
	entryPin
	// entryRequest is an unowned offset that its next entryAdopt pins.
	entryRequest
	// entryWithdrawal is an offset whose entryRequest no longer applies.
	entryWithdrawal
)

const (
	offsetBytes = 4
	bootBytes   = 8
)

// IsAssignmentEntry reports whether a log entry of kind gives an address to an ID.
func IsAssignmentEntry(kind env.EntryKind) bool { return kind == entryAssign }

// IsReleaseEntry reports whether a log entry of kind is a release. It is valid after any earlier part
// of the log, because whichever ID holds its offset there was released before it.
func IsReleaseEntry(kind env.EntryKind) bool { return kind == entryRelease }

type storedAttributes struct {
	Attributes
	Boot Boot `cbor:"3,keyasint,omitempty"`
	// IsImported is what a daemon that stores no Kind reads and writes instead.
	IsImported bool `cbor:"4,keyasint,omitempty"`
	// RawPath replaces a Namespace.Path that is not UTF-8, which earlier releases refuse to replay.
	RawPath []byte `cbor:"15,keyasint,omitempty"`
}

func (a *Allocator) appendEntry(kind env.EntryKind, payload []byte) {
	a.buffer = payload
	a.lastSequence = a.log.Append(kind, payload)
	a.countAppendedEntry(kind)
}

func (a *Allocator) logAttributes(allocation *Allocation) {
	a.appendEntry(entryAttributes, encodeAttributes(a.buffer[:0], allocation))
}

// logPass leaves lastSequence alone, so that no request waits for its entry.
func (a *Allocator) logPass(offset block.Offset) (sequence uint64) {
	return a.log.Append(EntryPass, encodeOffset(a.buffer[:0], offset))
}

func encodeOffset(buffer []byte, offset block.Offset) []byte {
	return binary.LittleEndian.AppendUint32(buffer, offset)
}

func encodeAssignment(buffer []byte, id string, offset block.Offset) []byte {
	return append(encodeOffset(buffer, offset), id...)
}

func encodeSpan(buffer []byte, span block.Span) []byte {
	return encodeOffset(encodeOffset(buffer, span.First), span.End)
}

func encodeBoot(buffer []byte, boot Boot) []byte {
	return binary.LittleEndian.AppendUint64(buffer, uint64(boot))
}

func encodeAttributes(buffer []byte, allocation *Allocation) []byte {
	stored := storedAttributes{Attributes: allocation.Attributes, Boot: allocation.Boot}
	stored.IsImported = allocation.Kind.IsImported()
	stored.Name = strings.ToValidUTF8(stored.Name, string(utf8.RuneError))
	if !utf8.ValidString(stored.Namespace.Path) {
		stored.RawPath, stored.Namespace.Path = []byte(stored.Namespace.Path), ""
	}
	return append(encodeOffset(buffer, allocation.Offset), codec.Encode(stored)...)
}

// decodeAttributes is the inverse of encodeAttributes, after the offset.
func decodeAttributes(encoded []byte, allocation *Allocation) error {
	var stored storedAttributes
	if err := codec.Decode(encoded, &stored); err != nil {
		return err
	}
	if stored.Kind == 0 && stored.IsImported {
		stored.Kind = container.SelectAPIKind(allocation.ID, true)
	}
	stored.Kind = cmp.Or(stored.Kind, allocation.Kind)
	stored.Namespace.Path = cmp.Or(string(stored.RawPath), stored.Namespace.Path)
	allocation.Attributes, allocation.Boot = stored.Attributes, stored.Boot
	return nil
}
