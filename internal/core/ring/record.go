package ring

import (
	"cmp"
	"fmt"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
)

// Version orders the writes to one address. A takeover starts a Generation with
// Counter 0; every other write increments Counter.
type Version struct {
	Generation uint32
	Counter    uint32
}

// Compare orders versions by Generation, then Counter.
func (v Version) Compare(other Version) int {
	return cmp.Compare(v.packFields(), other.packFields())
}

// Next returns the version of an owner's write over v.
func (v Version) Next() Version { return Version{v.Generation, v.Counter + 1} }

func (v Version) packFields() uint64 { return uint64(v.Generation)<<32 | uint64(v.Counter) }

// Register is the replicated state of one address.
type Register struct {
	Version Version
	Owner   hostid.ID
	// Author wrote the register. For a takeover it is the pool of the domain
	// that decided it.
	Author hostid.ID
	// AuthorEpoch is, for a grant, the author's highest eligible epoch. It is 0
	// for every other kind.
	AuthorEpoch uint32
	// Incarnation identifies the author's process, and Sequence numbers the writes of that
	// process from 1. Both are 0 for a takeover, and for a write below cluster version 3.
	Incarnation, Sequence uint32
	// IsPinned makes the owner pin the address as it adopts it, from cluster version 6. No safety rule depends on it.
	IsPinned bool `cbor:",omitempty"`
}

// pinnedBit is above every epoch number.
const pinnedBit = 1 << 31

// PackEpochAndPin returns AuthorEpoch and IsPinned as the one word that encodings and hashes have for them.
func (r Register) PackEpochAndPin() uint32 {
	if r.IsPinned {
		return r.AuthorEpoch | pinnedBit
	}
	return r.AuthorEpoch
}

// UnpackEpochAndPin is the inverse of Register.PackEpochAndPin.
func UnpackEpochAndPin(word uint32) (authorEpoch uint32, isPinned bool) {
	return word &^ pinnedBit, word&pinnedBit != 0
}

// Kind classifies a write.
type Kind uint8

// The kinds of write.
const (
	// Takeover is decided in an epoch. The founders' shares are takeovers.
	Takeover Kind = iota
	// Grant moves addresses to an eligible host of the author's domain.
	Grant
	// Export moves addresses to any other host. The author's voters store it before it enters a ring.
	Export
	// Coalesce rewrites adjacent ranges of the author as one.
	Coalesce
	// Pool moves a refused grant to the pool of the author's domain.
	Pool
)

// Kind returns the kind of the write that produced the register.
func (r Register) Kind() Kind {
	switch {
	case r.Version.Counter == 0:
		return Takeover
	case r.Owner.IsPool():
		return Pool
	case r.Owner == r.Author:
		return Coalesce
	case r.Owner.Domain != r.Author.Domain, r.AuthorEpoch == 0:
		return Export
	default:
		return Grant
	}
}

// Compare is the total order of the merge. The fields after Version only break
// ties, which occur only after a violated assumption.
func (r Register) Compare(other Register) int {
	return cmp.Or(
		r.Version.Compare(other.Version),
		r.Owner.Compare(other.Owner),
		r.Author.Compare(other.Author),
		cmp.Compare(r.PackEpochAndPin(), other.PackEpochAndPin()),
		cmp.Compare(r.Incarnation, other.Incarnation),
		cmp.Compare(r.Sequence, other.Sequence),
	)
}

// Record assigns one Register to every address of a Span.
type Record struct {
	block.Span
	Register
}

// Records is a list of records with a compact binary encoding, which package
// codec uses. Use this type, not []Record, in messages and log entries.
type Records []Record

// Validate returns an error unless every record can be merged into a ring of
// blockSize addresses.
func (records Records) Validate(blockSize uint32) error {
	for index, record := range records {
		if err := record.Validate(blockSize); err != nil {
			return fmt.Errorf("record %d: %w", index, err)
		}
		if record.Version.Generation == 0 || record.Owner.Domain == 0 || record.Author.Domain == 0 {
			return fmt.Errorf("record %d: generation %d, owner %s and author %s must all be non-zero",
				index, record.Version.Generation, record.Owner, record.Author)
		}
	}
	return nil
}

// appendJoined appends record, extending the last record instead if the two are
// adjacent and have equal registers.
func (records Records) appendJoined(record Record) Records {
	if last := len(records) - 1; last >= 0 && records[last].End == record.First && records[last].Register == record.Register {
		records[last].End = record.End
		return records
	}
	return append(records, record)
}
