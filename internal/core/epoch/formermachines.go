package epoch

import (
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/core/hostid"
)

// machineHistory holds the machine IDs of former members, because a report about one may arrive after the machine's reinstallation.
const machineHistory history[FormerMachine] = 1024

// FormerMachine is a hash of a machine ID, followed by the low formerNodeBits of the node that had it.
// It is part of the wire and disk formats.
type FormerMachine uint64

const formerNodeBits = 24

func hashMachine(member *Member) FormerMachine {
	return FormerMachine(xxh3.HashString(hostid.NormalizeMachineID(member.MachineID))<<formerNodeBits | uint64(member.ID.Node)&(1<<formerNodeBits-1))
}

// recordFormerMachines adds each machine ID that a node has in polled, but not in its successor e.
func (e *Epoch) recordFormerMachines(polled *Epoch) {
	for _, former := range polled.Members {
		hasMachineID := func(member *Member) bool { return member.MachineID == former.MachineID }
		if former.MachineID != "" && !slices.ContainsFunc(e.ListNodeMembers(former.ID.Node), hasMachineID) {
			machineHistory.appendEntry(e, hashMachine(former))
		}
	}
}

// AppendFormerMachines adds entries to the history of e, which must not be published yet.
func (e *Epoch) AppendFormerMachines(entries []FormerMachine) {
	for _, entry := range entries {
		machineHistory.appendEntry(e, entry)
	}
}

// ListFormerMachines returns the entries of the history.
func (e *Epoch) ListFormerMachines() []FormerMachine { return machineHistory.listEntries(e) }

// HasManyFormerMachines reports whether the history is at least half full.
func (e *Epoch) HasManyFormerMachines() bool {
	return e.Extensions[int(machineHistory)+historyChunkCount/2] != nil
}
