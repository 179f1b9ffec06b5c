package epoch

import (
	"errors"
	"fmt"

	"ringlet/internal/core/hostid"
)

// MaxFieldBytes limits a site and each text field of a Member.
const MaxFieldBytes = 1024

// rowFixedBytes bounds the encoding of a Member without its text and its ChangeCount.
const rowFixedBytes = 48

// State is a member's state in one epoch.
type State uint8

// The member states. A retired member is absent from the table.
const (
	Active State = iota
	Suspended
	Fenced
)

// String returns the state in lower case.
func (s State) String() string {
	if s > Fenced {
		return fmt.Sprintf("State(%d)", uint8(s))
	}
	return [...]string{"active", "suspended", "fenced"}[s]
}

// Member is one row of the member table. It is immutable, so epochs share rows.
type Member struct {
	ID        hostid.ID `cbor:"1,keyasint"`
	Name      string    `cbor:"2,keyasint,omitempty"`
	Endpoint  string    `cbor:"3,keyasint,omitempty"`
	MachineID string    `cbor:"4,keyasint,omitempty"`
	State     State     `cbor:"5,keyasint,omitempty"`
	// LastAnswered and LastEligible are zero in an Active row, so that the row
	// does not change from epoch to epoch. Read them with Epoch.GetInterval.
	LastAnswered uint32 `cbor:"6,keyasint,omitempty"`
	LastEligible uint32 `cbor:"7,keyasint,omitempty"`
	// ChangeCount is the highest change count of an inactive member that a responder has reported.
	// An Active row has none, because the member's answer proves any earlier disk stale.
	ChangeCount uint64 `cbor:"8,keyasint,omitempty"`
}

// String returns "NAME (ID)", with the name quoted.
func (m *Member) String() string { return fmt.Sprintf("%q (%s)", m.Name, m.ID) }

// HasSameDescription reports whether both rows have the same identity and text fields.
func (m *Member) HasSameDescription(other *Member) bool {
	return m.ID == other.ID && m.Name == other.Name && m.Endpoint == other.Endpoint && m.MachineID == other.MachineID
}

// Validate returns an error if a decoded row, which may be nil, is malformed.
func (m *Member) Validate() error {
	switch {
	case m == nil:
		return errors.New("the member is null")
	case m.ID.Domain == 0 || m.ID.Node == 0:
		return fmt.Errorf("member %s: the domain and the node must be non-zero", m.ID)
	case max(len(m.Name), len(m.Endpoint), len(m.MachineID)) > MaxFieldBytes:
		return fmt.Errorf("member %s: the name, endpoint or machine ID exceeds %d bytes", m.ID, MaxFieldBytes)
	case m.State > Fenced || m.LastAnswered > m.LastEligible || (m.State == Active && (m.LastEligible != 0 || m.ChangeCount != 0)):
		return fmt.Errorf("member %s: state %s with interval [%d, %d] is invalid", m.ID, m.State, m.LastAnswered, m.LastEligible)
	}
	return nil
}

// copyWithState returns a row with the given state and interval: m itself if it has them.
func (m *Member) copyWithState(state State, interval Interval) *Member {
	if state == Active {
		interval = Interval{}
	}
	if m.State == state && m.LastAnswered == interval.LastAnswered && m.LastEligible == interval.LastEligible {
		return m
	}
	row := *m
	row.State, row.LastAnswered, row.LastEligible = state, interval.LastAnswered, interval.LastEligible
	if state == Active {
		row.ChangeCount = 0
	}
	return &row
}

// raiseChangeCount returns an inactive row with at least count: m itself if it has that, or is Active.
func (m *Member) raiseChangeCount(count uint64) *Member {
	if m.State == Active || count <= m.ChangeCount {
		return m
	}
	row := *m
	row.ChangeCount = count
	return &row
}

func compareMembers(first, second *Member) int { return first.ID.Compare(second.ID) }

// Interval holds the epochs in which a member may have sent or received a grant
// that no decided round has seen.
type Interval struct {
	// LastAnswered is the epoch of the last poll that the member answered in a decided round.
	LastAnswered uint32
	// LastEligible is the last epoch under which it may have granted or adopted inside the domain.
	LastEligible uint32
}

// Overlaps reports whether the intervals share an epoch, ends included.
func (i Interval) Overlaps(other Interval) bool {
	return i.LastAnswered <= other.LastEligible && other.LastAnswered <= i.LastEligible
}
