package membership

import (
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/env"
)

// Log entries, all CBOR. Values are part of the on-disk format.
const (
	entryIdentity = env.MembershipEntries + iota
	entryExport
	entryExportEnd
	entryStoredWrite
	entryVote
	_ // bootstrap.EntryInitVote
	entryRecoveryPromise
	entryUnreported
	// EntryFormerMachines holds entries of the machine archive as little-endian integers instead, which a snapshot encodes faster.
	EntryFormerMachines
)

// Restore replays one log entry, before Start.
func (m *Membership) Restore(kind env.EntryKind, payload []byte) error {
	switch kind {
	case entryIdentity:
		return restoreEntry(payload, func(value identityRecord) { m.identity.identityRecord = value })
	case entryExport, entryStoredWrite:
		return m.restoreWrite(kind, payload)
	case entryExportEnd:
		return restoreEntry(payload, m.exports.removeExport)
	case entryUnreported:
		return restoreEntry(payload, m.unreported.restoreEntry)
	case EntryFormerMachines:
		return m.machineIDs.archiver.restoreEntries(payload)
	case entryVote:
		return restoreEntry(payload, func(value vote) { m.domains.getDomain(value.Header.Domain).voter.vote = value })
	case entryRecoveryPromise:
		return restoreEntry(payload, func(value recoveryPromise) { m.freezer.promise = value })
	default:
		return fmt.Errorf("membership: unknown entry kind %#x", kind)
	}
}

func restoreEntry[Value any](payload []byte, apply func(Value)) error {
	var value Value
	if err := codec.Decode(payload, &value); err != nil {
		return err
	}
	apply(value)
	return nil
}

func (m *Membership) restoreWrite(kind env.EntryKind, payload []byte) error {
	var stored storedWrite
	if err := codec.Decode(payload, &stored); err != nil {
		return err
	}
	// The plan may have dropped the block of an export since it was stored.
	if err := validateWrites([]storedWrite{stored}, block.MaxPlanSize); err != nil {
		return fmt.Errorf("membership: %w", err)
	}
	if kind == entryExport {
		m.exports.pending = append(m.exports.pending, &pendingExport{pendingWrite: pendingWrite{write: stored.Write}})
	} else {
		voter := m.domains.getDomain(stored.Header.Domain).voter
		voter.writes = append(voter.writes, stored)
	}
	return nil
}

// EmitSnapshot emits the durable state.
func (m *Membership) EmitSnapshot(emit env.Emit) {
	emit(entryIdentity, codec.Encode(m.identity.identityRecord))
	emit(entryRecoveryPromise, codec.Encode(m.freezer.promise))
	m.unreported.emitSet(emit)
	emitArchiveEntries(m.machineIDs.archiver.archive.ListEntries(), emit)
	for _, export := range m.exports.pending {
		emit(entryExport, codec.Encode(storedWrite{Write: export.write}))
	}
	for _, newest := range m.replica.Epochs() {
		voter := m.domains.getDomain(newest.Domain).voter
		if voter.vote.Header == createHeader(newest) {
			emit(entryVote, codec.Encode(voter.vote))
		}
		for _, stored := range voter.writes {
			emit(entryStoredWrite, codec.Encode(stored))
		}
	}
}
