package epoch

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
)

// An epoch keeps the machine IDs of its former members in a ring buffer, because a report about one may
// arrive after the machine's reinstallation. Each chunk is an extension, so a delta carries only the changed one.
const (
	// FormerMachineCount is the least number of former members whose machine IDs a domain keeps.
	FormerMachineCount = 8192

	formerChunkSize  = 32
	formerChunkCount = FormerMachineCount/formerChunkSize + 1
	// formerCursorKey holds the index of the next entry. The formerChunkCount keys after it hold the chunks.
	formerCursorKey = 1024
)

// formerMachine is a hash of a machine ID, followed by the low formerNodeBits of the node that had it.
// It is part of the wire and disk formats.
type formerMachine uint64

const formerNodeBits = 24

func hashMachine(member *Member) formerMachine {
	return formerMachine(xxh3.HashString(hostid.NormalizeMachineID(member.MachineID))<<formerNodeBits | uint64(member.ID.Node)&(1<<formerNodeBits-1))
}

// decodeExtension returns the zero value if the extension is absent or malformed.
func decodeExtension[T any](extensions codec.Extensions, key int) (value T) {
	if encoded := extensions[key]; encoded == nil || codec.Decode(encoded, &value) != nil {
		return *new(T)
	}
	return value
}

func (e *Epoch) listFormerMachines() (machines []formerMachine) {
	for key := formerCursorKey + 1; key <= formerCursorKey+formerChunkCount && e.Extensions[key] != nil; key++ {
		machines = append(machines, decodeExtension[[]formerMachine](e.Extensions, key)...)
	}
	return machines
}

// recordFormerMachines adds each machine ID that a node has in polled, but not in its successor e.
func (e *Epoch) recordFormerMachines(polled *Epoch) {
	for _, former := range polled.Members {
		hasMachineID := func(member *Member) bool { return member.MachineID == former.MachineID }
		if former.MachineID == "" || slices.ContainsFunc(e.ListNodeMembers(former.ID.Node), hasMachineID) {
			continue
		}
		cursor := int(decodeExtension[uint16](e.Extensions, formerCursorKey)) % (formerChunkCount * formerChunkSize)
		key := formerCursorKey + 1 + cursor/formerChunkSize
		chunk := decodeExtension[[]formerMachine](e.Extensions, key)
		chunk = append(chunk[:min(len(chunk), cursor%formerChunkSize)], hashMachine(former))
		e.Extensions = e.Extensions.Merge(codec.Extensions{formerCursorKey: codec.Encode(cursor + 1), key: codec.Encode(chunk)})
	}
}
