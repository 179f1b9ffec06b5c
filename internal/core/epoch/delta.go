package epoch

import (
	"errors"
	"fmt"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// ErrChecksumMismatch means that a delta was computed from a different base.
var ErrChecksumMismatch = errors.New("the delta's checksum does not match the resulting table")

// Delta turns epoch Number-1 of a domain into epoch Number. Its size is
// proportional to the number of changed rows.
type Delta struct {
	Domain     hostid.Domain `cbor:"1,keyasint"`
	Number     uint32        `cbor:"2,keyasint"`
	Generation uint32        `cbor:"3,keyasint"`
	Checksum   uint32        `cbor:"4,keyasint"`
	// Transitions and Removed refer to indexes of the base's Members.
	Transitions []Transition `cbor:"5,keyasint,omitempty"`
	Removed     []uint32     `cbor:"6,keyasint,omitempty"`
	// Added is sorted by ID. A row whose text fields change is removed and added.
	Added   []*Member    `cbor:"7,keyasint,omitempty"`
	Records ring.Records `cbor:"8,keyasint,omitzero"`
	// Voters is empty if they do not change.
	Voters           Voters          `cbor:"9,keyasint,omitempty"`
	NeedsFollowUp    bool            `cbor:"10,keyasint,omitempty"`
	Refuted          []hostid.ID     `cbor:"11,keyasint,omitempty"`
	Absence          Absence         `cbor:"12,keyasint,omitzero"`
	SharedMachineIDs []string        `cbor:"13,keyasint,omitempty"`
	Plan             *block.Plan     `cbor:"20,keyasint,omitempty"`
	Closure          ClosureProgress `cbor:"21,keyasint,omitzero"`
	Boots            []VoterBoot     `cbor:"22,keyasint,omitempty"`
	Gaps             []Gap           `cbor:"23,keyasint,omitempty"`
	// KeepsBoots replaces Boots if they are those of the base.
	KeepsBoots bool `cbor:"24,keyasint,omitempty"`
	// ChangeCounts holds the Member.ChangeCount that each transition raises, by Transition.Index.
	ChangeCounts map[uint32]uint64 `cbor:"25,keyasint,omitempty"`
	// Extensions holds the fields of later releases that change.
	Extensions codec.Extensions `cbor:"-"`
}

// Transition changes the state or the interval of one row.
type Transition struct {
	_                          struct{} `cbor:",toarray"`
	Index                      uint32
	State                      State
	LastAnswered, LastEligible uint32
}

// ChangesNothing reports whether the delta, which may be nil, changes no member, voter, range or plan.
func (d *Delta) ChangesNothing() bool {
	return d != nil && len(d.Transitions)+len(d.Removed)+len(d.Added)+len(d.Records)+len(d.Voters) == 0 && d.Plan == nil
}

// HasOnlyJoins reports whether the delta, which may be nil, adds active members, and changes no other member and no voter.
func (d *Delta) HasOnlyJoins() bool {
	return d != nil && len(d.Added) > 0 && len(d.Transitions)+len(d.Removed)+len(d.Voters)+len(d.Gaps) == 0 &&
		(d.KeepsBoots || len(d.Boots) == 0) && !slices.ContainsFunc(d.Added, func(row *Member) bool { return row.State != Active })
}

// ComputeDelta returns the delta from e to its successor next.
func (e *Epoch) ComputeDelta(next *Epoch) *Delta {
	delta := &Delta{
		Domain: next.Domain, Number: next.Number, Generation: next.Generation,
		Checksum: next.computeChecksum(hashTable(next.Members)),
		Records:  next.Records, NeedsFollowUp: next.NeedsFollowUp, Refuted: next.Refuted, Plan: next.Plan,
		Closure: next.Closure, Absence: next.Absence, SharedMachineIDs: next.SharedMachineIDs, Boots: next.Boots, Gaps: next.Gaps,
		ChangeCounts: map[uint32]uint64{},
	}
	if len(e.Boots) > 0 && slices.Equal(e.Boots, next.Boots) {
		delta.Boots, delta.KeepsBoots = nil, true
	}
	delta.Extensions = e.listChangedExtensions(next)
	if !slices.Equal(e.Voters, next.Voters) {
		delta.Voters = next.Voters
	}
	rows := next.Members
	for index, base := range e.Members {
		for len(rows) > 0 && compareMembers(rows[0], base) < 0 {
			delta.Added, rows = append(delta.Added, rows[0]), rows[1:]
		}
		if len(rows) == 0 || !rows[0].HasSameDescription(base) {
			delta.Removed = append(delta.Removed, uint32(index))
			continue
		}
		if row := rows[0]; *row != *base {
			delta.Transitions = append(delta.Transitions,
				Transition{Index: uint32(index), State: row.State, LastAnswered: row.LastAnswered, LastEligible: row.LastEligible})
		}
		if rows[0].ChangeCount > base.ChangeCount {
			delta.ChangeCounts[uint32(index)] = rows[0].ChangeCount
		}
		rows = rows[1:]
	}
	delta.Added = append(delta.Added, rows...)
	return delta
}

// ApplyDelta returns the validated successor of e.
func (e *Epoch) ApplyDelta(delta *Delta, blockSize uint32) (*Epoch, error) {
	if delta == nil || delta.Domain != e.Domain || delta.Number != e.Number+1 {
		return nil, e.wrapError(errors.New("the delta is not for the next epoch of this domain"))
	}
	next := &Epoch{
		Domain: e.Domain, Site: e.Site, Number: delta.Number, Generation: delta.Generation,
		Members: e.Members, Records: delta.Records, NeedsFollowUp: delta.NeedsFollowUp, Refuted: delta.Refuted, Plan: delta.Plan,
		Closure: delta.Closure, Absence: delta.Absence, SharedMachineIDs: delta.SharedMachineIDs, Boots: delta.Boots, Gaps: delta.Gaps,
		Voters: e.Voters, Recovery: e.Recovery, tableHash: e.tableHash,
	}
	next.Extensions = e.Extensions.Merge(delta.Extensions)
	if delta.KeepsBoots {
		next.Boots = e.Boots
	}
	if next.tableHash == 0 {
		next.tableHash = hashTable(e.Members)
	}
	if len(delta.Voters) > 0 {
		next.replaceVoters(delta.Voters)
	}
	if err := next.validateHeader(blockSize); err != nil {
		return nil, err
	}
	if len(delta.Transitions)+len(delta.Removed)+len(delta.Added) > 0 {
		if err := next.applyRowChanges(delta); err != nil {
			return nil, err
		}
	}
	if next.computeChecksum(next.tableHash) != delta.Checksum {
		return nil, next.wrapError(ErrChecksumMismatch)
	}
	return next, nil
}

// applyRowChanges replaces Members, which e still shares with its base.
func (e *Epoch) applyRowChanges(delta *Delta) error {
	rows := append(make([]*Member, 0, len(e.Members)+len(delta.Added)), e.Members...)
	for _, transition := range delta.Transitions {
		if transition.Index >= uint32(len(rows)) {
			return e.wrapError(fmt.Errorf("transition index %d exceeds the %d members", transition.Index, len(rows)))
		}
		base := rows[transition.Index]
		row := base.copyWithState(transition.State, Interval{transition.LastAnswered, transition.LastEligible})
		row = row.raiseChangeCount(delta.ChangeCounts[transition.Index])
		if err := e.validateRows([]*Member{row}); err != nil {
			return err
		}
		e.tableHash += hashMember(row) - hashMember(base)
		rows[transition.Index] = row
	}
	for _, index := range delta.Removed {
		if index >= uint32(len(rows)) || rows[index] == nil {
			return e.wrapError(fmt.Errorf("removed index %d is duplicated or exceeds the %d members", index, len(rows)))
		}
		e.tableHash -= hashMember(rows[index])
		rows[index] = nil
	}
	if len(delta.Removed) > 0 {
		rows = slices.DeleteFunc(rows, func(row *Member) bool { return row == nil })
	}
	return e.insertRows(rows, delta.Added)
}

// insertRows sets Members to the merge of two sorted lists. It fills the spare
// capacity of rows from the end, so that each row moves once.
func (e *Epoch) insertRows(rows, added []*Member) error {
	if err := e.validateRows(added); err != nil {
		return err
	}
	e.tableHash += hashTable(added)
	e.Members = rows[:len(rows)+len(added)]
	for addedIndex, row := range slices.Backward(added) {
		index, found := searchMembers(rows, row.ID)
		if found {
			return e.wrapError(fmt.Errorf("added member %s is already in the table", row.ID))
		}
		copy(e.Members[index+addedIndex+1:], rows[index:])
		e.Members[index+addedIndex] = row
		rows = rows[:index]
	}
	return nil
}
