// Package epoch defines a domain's member table and the pure functions on it.
package epoch

import (
	"errors"

	"ringlet/internal/hostid"
	"ringlet/internal/ring"
)

// State is a member's state in one epoch.
type State uint8

// The member states. A retired member is absent from the table.
const (
	Active State = iota
	Suspended
	Fenced
)

// Member is one row of the member table. It is immutable, so epochs share rows.
type Member struct {
	ID        hostid.ID `cbor:"1,keyasint"`
	Name      string    `cbor:"2,keyasint,omitempty"`
	Endpoint  string    `cbor:"3,keyasint,omitempty"`
	MachineID string    `cbor:"4,keyasint,omitempty"`
	State     State     `cbor:"5,keyasint,omitempty"`
}

// Epoch is one decided member table of a domain. It is immutable.
type Epoch struct {
	Domain     hostid.Domain `cbor:"1,keyasint"`
	Site       string        `cbor:"2,keyasint"`
	Number     uint32        `cbor:"3,keyasint"`
	Generation uint32        `cbor:"4,keyasint"`
	// Members is sorted by ID.
	Members []*Member `cbor:"5,keyasint,omitempty"`
	// Records holds the exports and takeovers that were decided with the epoch.
	Records ring.Records `cbor:"6,keyasint,omitempty"`
}

// FindMember returns the member with the given identity, or nil.
func (e *Epoch) FindMember(id hostid.ID) *Member {
	for _, member := range e.Members {
		if member.ID == id {
			return member
		}
	}
	return nil
}

// IsEligible reports whether the host id, whose highest eligible epoch is
// eligibleEpoch, is eligible under e.
func (e *Epoch) IsEligible(id hostid.ID, eligibleEpoch uint32) bool {
	member := e.FindMember(id)
	return eligibleEpoch >= e.Number || member != nil && member.State == Active
}

// IsRetired reports whether id, an identity of e's domain, is retired in e.
func (e *Epoch) IsRetired(id hostid.ID) bool { return e.Number >= id.Epoch+2 && e.FindMember(id) == nil }

// Validate returns an error if a decoded epoch is malformed.
func (e *Epoch) Validate(blockSize uint32) error { return e.Records.Validate(blockSize) }

// Delta turns epoch Number-1 of a domain into epoch Number.
type Delta struct {
	Domain hostid.Domain `cbor:"1,keyasint"`
	Number uint32        `cbor:"2,keyasint"`
	Next   *Epoch        `cbor:"3,keyasint"`
}

// ComputeDelta returns the delta from e to its successor next.
func (e *Epoch) ComputeDelta(next *Epoch) *Delta { return &Delta{next.Domain, next.Number, next} }

// ApplyDelta returns the validated successor of e.
func (e *Epoch) ApplyDelta(delta *Delta, blockSize uint32) (*Epoch, error) {
	if delta.Next == nil {
		return nil, errors.New("epoch: empty delta")
	}
	return delta.Next, delta.Next.Validate(blockSize)
}
