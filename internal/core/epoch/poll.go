package epoch

import (
	"fmt"
	"maps"
	"slices"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
)

// Admission is the quorum write by which a new or suspended host becomes
// eligible under Epoch.
type Admission struct {
	Member *Member `cbor:"1,keyasint"`
	Epoch  uint32  `cbor:"2,keyasint"`
}

// Validate returns an error if a decoded admission is malformed.
func (a Admission) Validate() error {
	if err := a.Member.Validate(); err != nil {
		return fmt.Errorf("admission: %w", err)
	}
	if a.Epoch < a.Member.ID.Epoch {
		return fmt.Errorf("admission of %s: epoch %d precedes the identity", a.Member.ID, a.Epoch)
	}
	return nil
}

// HasRecorded reports whether e already reflects admission, or has no use for it.
func (e *Epoch) HasRecorded(admission Admission) bool {
	member := e.FindMember(admission.Member.ID)
	if member == nil {
		return e.IsRetired(admission.Member.ID)
	}
	return e.GetInterval(member).LastEligible >= admission.Epoch
}

// Responder is what a host says about itself in its answer to a poll.
type Responder struct {
	// Description is set if the host's row is absent or out of date. For an
	// absent row it counts as a reported first admission.
	Description *Member `cbor:"1,keyasint,omitempty"`
	// IsLeaving asks not to be selected as a voter or as the owner of a takeover.
	IsLeaving bool `cbor:"2,keyasint,omitempty"`
	// IsDrained means that the host is drained, and runs no leave. IsLeaving is then set from cluster version 6.
	IsDrained bool `cbor:"18,keyasint,omitempty"`
	// NeedsInspection means that a closure is unreleased, and that an interface of the host may have an address that it does not own.
	NeedsInspection bool `cbor:"16,keyasint,omitempty"`
	// Unowned lists the addresses that the host has allocated or gated, and does not own.
	Unowned []block.Offset `cbor:"17,keyasint,omitempty"`
}

// PollResult is the input to the computation of the next epoch.
type PollResult struct {
	// Responders holds the hosts, of any domain, that answered.
	Responders map[hostid.ID]Responder
	// BootTokens holds the boot token, which may be 0, of every host that answered.
	BootTokens map[hostid.Node]uint64
	// ChangeCounts holds the highest change count that any responder has reported of each suspended member.
	ChangeCounts map[hostid.Node]uint64
	// Evidence holds the hosts against which the coordinator held evidence before it polled.
	Evidence map[hostid.ID]bool
	// Running lists the hosts that have refuted such evidence without an answer to the poll. Evidence omits them.
	Running []hostid.ID
	// HookAnswers holds the answers of the fence hook that the coordinator held before it polled.
	HookAnswers map[HookAnswer]bool
	// MaxVoterCount, if not zero, replaces the constant of that name.
	MaxVoterCount int
	// Lenders lists, best first, the hosts of other sites that the coordinator prefers as borrowed voters.
	Lenders []hostid.ID
	// MaySeal means that every host obeys a seal.
	MaySeal bool
	// Admissions and Exports are the reported quorum writes.
	Admissions []Admission
	Exports    ring.Records
	// WithheldExports are the other exports that are not known to have ended, reported or inherited from the polled epoch.
	WithheldExports []WithheldExport
	// HasOmittedExport means that a voter holds an export that neither Exports nor Checkpoint has.
	// It expires after a follow-up round.
	HasOmittedExport bool
	// Checkpoint includes the ring of every responder. It is not modified.
	Checkpoint *ring.Ring
	// Epochs holds the newest epoch of each open domain.
	Epochs []*Epoch
	// Closures are the coordinator's. HasRelease means that it holds a release for exactly these.
	Closures   *Closures
	HasRelease bool
	// MaxEpochGeneration is the highest generation of any known epoch, also of a closed domain.
	MaxEpochGeneration uint32
	// Plan is the coordinator's address plan, or nil at cluster version 1.
	// ProposedPlan, if not nil, is Plan with one change.
	Plan, ProposedPlan *block.Plan
	// OwnEvidence lists, sorted, the identities of Evidence that their own hosts have ended.
	OwnEvidence []hostid.ID
	// SharedMachineIDs is FindSharedMachineIDs of Epochs.
	SharedMachineIDs map[string]bool
	// EarlierHolders is the result of MachineArchive.ListEarlierHolders.
	EarlierHolders []FormerMachine
}

func (p *PollResult) listResponders() []hostid.ID {
	return slices.SortedFunc(maps.Keys(p.Responders), hostid.ID.Compare)
}
