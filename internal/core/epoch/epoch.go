// Package epoch defines a domain's member table and the pure functions on it:
// eligibility, the computation of the next table from a poll, retirement,
// takeover, voter selection and deltas. Package membership runs the protocol
// that feeds and decides them.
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

// A domain refuses first admissions at either limit, so that an epoch fits in one frame.
const (
	MaxMemberCount = 16384
	MaxTableBytes  = 2 << 20
)

// Epoch is one decided member table of a domain. It is immutable.
type Epoch struct {
	Domain     hostid.Domain `cbor:"1,keyasint"`
	Site       string        `cbor:"2,keyasint"`
	Number     uint32        `cbor:"3,keyasint"`
	Generation uint32        `cbor:"4,keyasint"`
	// Members is sorted by ID.
	Members []*Member `cbor:"5,keyasint,omitempty"`
	// Records holds the exports and takeovers that were decided with the epoch.
	Records ring.Records `cbor:"6,keyasint,omitzero"`
	// Voters decide the next epoch and store the quorum writes under this one.
	Voters Voters `cbor:"7,keyasint,omitempty"`
	// PreviousVoters are the voters of the preceding epoch. It is empty if they
	// equal Voters, and in a first or recovered epoch.
	PreviousVoters Voters `cbor:"8,keyasint,omitempty"`
	// NeedsFollowUp means that the round added, suspended or fenced a member,
	// changed the voters, found one rebooted or omitted an export, so that one more must run.
	NeedsFollowUp bool `cbor:"9,keyasint,omitempty"`
	// Refuted lists the members that gave a proof of life although the coordinator held
	// evidence against them before it polled.
	Refuted []hostid.ID `cbor:"10,keyasint,omitempty"`
	// Recovery identifies the domain's latest recovery, if any.
	Recovery Recovery `cbor:"11,keyasint,omitzero"`
	// Plan is set only in the epoch that changes the address plan.
	Plan *block.Plan `cbor:"20,keyasint,omitempty"`
	// Absence and SharedMachineIDs are set only from cluster version 2.
	Absence Absence `cbor:"12,keyasint,omitzero"`
	// SharedMachineIDs lists the members' machine IDs that another host has or has had.
	// Earlier releases also listed those of the members whose reports are void.
	SharedMachineIDs []string `cbor:"13,keyasint,omitempty"`
	// Closure is set only from cluster version 3.
	Closure ClosureProgress `cbor:"21,keyasint,omitzero"`
	// Boots and Gaps are set only from cluster version 4. The newest gap is first.
	Boots []VoterBoot `cbor:"22,keyasint,omitempty"`
	Gaps  []Gap       `cbor:"23,keyasint,omitempty"`
	// Extensions holds the fields of later releases.
	Extensions codec.Extensions `cbor:"-"`

	// tableHash caches hashTable(Members). Zero means that it is not computed.
	tableHash uint64
}

// FindMember returns the member with the given identity, or nil.
func (e *Epoch) FindMember(id hostid.ID) *Member {
	if index, found := searchMembers(e.Members, id); found {
		return e.Members[index]
	}
	return nil
}

// ListNodeMembers returns the rows of all identities of node, oldest first.
func (e *Epoch) ListNodeMembers(node hostid.Node) []*Member {
	first, _ := searchMembers(e.Members, hostid.ID{Domain: e.Domain, Node: node})
	end := first
	for end < len(e.Members) && e.Members[end].ID.Node == node {
		end++
	}
	return e.Members[first:end:end]
}

func searchMembers(members []*Member, id hostid.ID) (int, bool) {
	return slices.BinarySearchFunc(members, id, func(member *Member, id hostid.ID) int { return member.ID.Compare(id) })
}

// IsFull reports whether the table has reached MaxMemberCount or MaxTableBytes.
func (e *Epoch) IsFull() bool {
	byteCount := 0
	for _, member := range e.Members {
		byteCount += rowFixedBytes + len(member.Name) + len(member.Endpoint) + len(member.MachineID)
	}
	return len(e.Members) >= MaxMemberCount || byteCount >= MaxTableBytes
}

// HasState reports whether id is a member in the given state.
func (e *Epoch) HasState(id hostid.ID, state State) bool {
	member := e.FindMember(id)
	return member != nil && member.State == state
}

// GetInterval returns the interval of one of e's members. An active member
// answered the poll that built e.
func (e *Epoch) GetInterval(member *Member) Interval {
	if member.State == Active {
		return Interval{e.Number - 1, e.Number}
	}
	return Interval{member.LastAnswered, member.LastEligible}
}

// IsEligible reports whether the host id, whose highest eligible epoch is
// eligibleEpoch, is eligible under e.
func (e *Epoch) IsEligible(id hostid.ID, eligibleEpoch uint32) bool {
	return eligibleEpoch >= e.Number || e.HasState(id, Active)
}

// IsRetired reports whether id, an identity of e's domain, is retired in e. A
// completed first admission is in the table two epochs later at the latest, unless its epoch has a Gap.
func (e *Epoch) IsRetired(id hostid.ID) bool {
	return uint64(e.Number) >= uint64(id.Epoch)+2 && e.FindMember(id) == nil && !e.mayHaveLostAdmission(id)
}

// IsFencedOrRetired reports whether id, an identity of e's domain, has ended.
func (e *Epoch) IsFencedOrRetired(id hostid.ID) bool {
	return e.HasState(id, Fenced) || e.IsRetired(id)
}

// Validate returns an error if a decoded epoch is malformed. It also caches the
// table's hash, so it must first run before the epoch is shared between goroutines.
func (e *Epoch) Validate(blockSize uint32) error {
	if err := e.validateHeader(blockSize); err != nil {
		return err
	}
	if err := e.validateRows(e.Members); err != nil {
		return err
	}
	if hash := hashTable(e.Members); e.tableHash != hash {
		e.tableHash = hash
	}
	return nil
}

func (e *Epoch) validateHeader(blockSize uint32) error {
	if e == nil || e.Domain == 0 || e.Number == 0 || len(e.Site) > MaxFieldBytes {
		return fmt.Errorf("epoch: the domain and the number must be non-zero, and the site at most %d bytes", MaxFieldBytes)
	}
	blockSize, err := e.validatePlan(blockSize)
	if err != nil {
		return err
	}
	if err := errors.Join(e.Voters.checkFields(), e.PreviousVoters.checkFields(), e.Records.Validate(blockSize)); err != nil {
		return e.wrapError(err)
	}
	return nil
}

func (e *Epoch) validateRows(rows []*Member) error {
	for index, row := range rows {
		if err := row.Validate(); err != nil {
			return e.wrapError(err)
		}
		if row.ID.Domain != e.Domain || row.LastEligible > e.Number {
			return e.wrapError(fmt.Errorf("member %s belongs to another domain or a later epoch", row.ID))
		}
		if index > 0 && compareMembers(rows[index-1], row) >= 0 {
			return e.wrapError(fmt.Errorf("member %s is duplicated or not sorted by identity", row.ID))
		}
	}
	return nil
}

func (e *Epoch) wrapError(err error) error {
	return fmt.Errorf("epoch %d of domain %s: %w", e.Number, e.Domain, err)
}

// FindActiveMember returns the active identity of node, or nil.
func (e *Epoch) FindActiveMember(node hostid.Node) *Member {
	for _, member := range e.ListNodeMembers(node) {
		if member.State == Active {
			return member
		}
	}
	return nil
}

// ListActiveNodes returns the nodes of the active members, sorted.
func (e *Epoch) ListActiveNodes() (nodes []hostid.Node) {
	for _, member := range e.Members {
		if member.State == Active {
			nodes = append(nodes, member.ID.Node)
		}
	}
	return nodes
}
