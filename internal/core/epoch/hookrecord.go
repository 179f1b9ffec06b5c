package epoch

import (
	"slices"

	"ringlet/internal/core/codec"
	"ringlet/internal/core/hostid"
)

// hookRecordKey is the extension that holds a HookRecord. A daemon that does not know
// an extension copies it to the next epoch, so the record needs no cluster version.
const hookRecordKey = codec.FirstExtensionKey

// HookStatus says whether the fence hook's reports about a member are evidence.
type HookStatus uint8

// The hook statuses. A change of the member's machine ID resets its status to HookUnverified.
const (
	// HookUnverified means that a report may be about an earlier installation of the machine.
	HookUnverified HookStatus = iota
	// HookVerified means that the hook said that the machine exists after the identity was created.
	HookVerified
	// HookVoid means that the member gave a proof of life after the hook had reported it
	// as destroyed, or that the hook reported it together with several such members.
	HookVoid
)

// String returns the status in lower case.
func (s HookStatus) String() string { return [...]string{"unverified", "verified", "void"}[s] }

// HookAnswer is what the fence hook has said about one identity on one machine.
type HookAnswer struct {
	ID          hostid.ID `cbor:"1,keyasint"`
	MachineID   string    `cbor:"2,keyasint,omitempty"`
	IsDestroyed bool      `cbor:"3,keyasint,omitempty"`
	// IsDisproved means that the same run of the hook has reported several hosts that are known to run.
	IsDisproved bool `cbor:"4,keyasint,omitempty"`
}

// HookRecord holds the HookStatus of every member. Each delta that changes it carries all
// of it, so it lists only exceptions. In the zero value every member is HookUnverified.
type HookRecord struct {
	// An identity is verified if its Epoch is below VerifiedBefore. Exceptions, which is sorted, inverts that.
	VerifiedBefore uint32      `cbor:"1,keyasint,omitempty"`
	Exceptions     []hostid.ID `cbor:"2,keyasint,omitempty"`
	// Void is sorted.
	Void []hostid.ID `cbor:"3,keyasint,omitempty"`
}

// DecodeHookRecord returns the record of e, or the zero value if it is absent or malformed.
func (e *Epoch) DecodeHookRecord() HookRecord {
	return decodeExtension[HookRecord](e.Extensions, hookRecordKey)
}

// GetStatus returns the status of the member id.
func (r HookRecord) GetStatus(id hostid.ID) HookStatus {
	_, isVoid := slices.BinarySearchFunc(r.Void, id, hostid.ID.Compare)
	_, isException := slices.BinarySearchFunc(r.Exceptions, id, hostid.ID.Compare)
	switch {
	case isVoid:
		return HookVoid
	case (id.Epoch < r.VerifiedBefore) != isException:
		return HookVerified
	default:
		return HookUnverified
	}
}

// recordHookAnswers updates the HookRecord that e has inherited from polled.
func (e *Epoch) recordHookAnswers(polled *Epoch, poll *PollResult) {
	if len(poll.HookAnswers) == 0 && e.Extensions[hookRecordKey] == nil {
		return
	}
	// Every identity of an epoch below polled.Number is in e or retired.
	previous, next, hasChanged := polled.DecodeHookRecord(), HookRecord{VerifiedBefore: polled.Number}, false
	for _, member := range e.Members {
		status := previous.GetStatus(member.ID)
		if row := polled.FindMember(member.ID); row == nil || row.MachineID != member.MachineID {
			status = HookUnverified
		}
		hasAnswer := func(isDestroyed, isDisproved bool) bool {
			return poll.HookAnswers[HookAnswer{member.ID, member.MachineID, isDestroyed, isDisproved}]
		}
		switch isRunning := member.State == Active || slices.Contains(poll.Running, member.ID); {
		case isRunning && hasAnswer(true, false), hasAnswer(true, true):
			status = HookVoid
		case status == HookUnverified && hasAnswer(false, false):
			status = HookVerified
		}
		hasChanged = hasChanged || status != previous.GetStatus(member.ID)
		if status == HookVoid {
			next.Void = append(next.Void, member.ID)
		} else if status != next.GetStatus(member.ID) {
			next.Exceptions = append(next.Exceptions, member.ID)
		}
	}
	if hasChanged {
		e.Extensions = e.Extensions.Merge(codec.Extensions{hookRecordKey: codec.Encode(next)})
	}
}
