package provenance

import (
	"errors"
	"fmt"

	"ringlet/internal/advice"
)

var (
	// ErrUnmounted reports that the path of the data directory does not lead to the disk that is in use.
	ErrUnmounted = errors.New("the data directory's disk is not mounted")
	// ErrOtherState reports that the data directory holds a usable state, but not the one that is in use.
	ErrOtherState = errors.New("the data directory holds another state than the one in use")
)

// Action is what the daemon does with its saved state.
type Action string

const (
	// Use continues the state in the data directory. The mirror confirms it up to the mirror's last entry.
	Use Action = "use"
	// Verify continues the state in the data directory, but peers must confirm it: it may be a restored image.
	Verify Action = "verify"
	// Restore rewrites the data directory from the mirror.
	Restore Action = "restore"
	// Suspend continues the state in the mirror without writing, so changes fail until the cause ends.
	Suspend Action = "suspend"
	// Create starts an empty state, so the host joins under a new identity.
	Create Action = "create"
	// Refuse opens nothing and changes nothing.
	Refuse Action = "refuse"
)

// Decision is the result of Decide.
type Decision struct {
	Action Action
	// Cause and Reason say why the data directory is not continued, for Restore, Suspend and Create.
	Cause  Cause
	Reason string
	// ArchiveData and ArchiveMirror, unless empty, are the causes under which to archive these states first.
	ArchiveData, ArchiveMirror Cause
	// Sequence is the one from which to continue the state, for Verify. It can exceed the last entry's.
	Sequence uint64
	// NeedsConfirmation means, for Verify, that the host must return no address until its peers have confirmed it. The state is
	// on unrecorded disks, or has since been in use in another copy, where commit 6a547762 may have saved unrecorded local entries.
	NeedsConfirmation bool
	// Err explains Suspend and Refuse, and names the operator's next step.
	Err error
}

// DiscardsVerification reports whether the peers' earlier confirmation during this boot concerned another copy.
func (d Decision) DiscardsVerification() bool { return d.Action == Verify || d.Action == Create }

// Decide chooses the state that the daemon runs. Within a boot the mirror decides, because running containers
// depend on its state. Without a mirror the location record decides, and what passes that is verified by peers.
func Decide(o Observations) Decision {
	if o.Mirror.IsOwn() {
		if decision, isDecided := o.decideWithMirror(); isDecided {
			return decision
		}
		// The daemon has since run with another runtime directory, so the mirror is outdated.
		return o.decideWithoutMirror()
	}
	for _, err := range []error{CheckMounted(o.Usage, o.Location), o.checkMirrorNotAhead(), o.checkRecord()} {
		if err != nil {
			return Decision{Action: Refuse, Err: err}
		}
	}
	return o.decideWithoutMirror()
}

// CheckMounted returns ErrUnmounted if the next boot would not find at current what is saved there now.
func CheckMounted(usage Usage, current Location) error {
	if current.lacksMount(usage.ResolvedPath, usage.MountPoint) && !current.IsSameDirectory(usage.Location) {
		return fmt.Errorf("%w; mount a working disk at %s. If no boot will mount one there again, stop the daemon "+
			"and run %s, or %s if the state is lost",
			ErrUnmounted, usage.MountPoint, advice.AdoptStateCommand, advice.ResetLostDiskCommand)
	}
	if current.Path == usage.Path && current.IsTmpfs && !usage.IsTmpfs {
		return fmt.Errorf("%w; %s is now on the tmpfs %s, which a reboot would erase, "+
			"so unmount that or mount a working disk there", ErrUnmounted, current.Path, current.MountPoint)
	}
	return nil
}

// decideWithMirror decides nothing if the data directory shows that the mirror is outdated.
func (o Observations) decideWithMirror() (_ Decision, isDecided bool) {
	if err := CheckMounted(o.Usage, o.Location); err != nil {
		return Decision{Action: Suspend, Cause: CauseMissing, Reason: "its disk was unmounted", Err: err}, true
	}
	data, isRunning := o.Data, o.Mirror.Origin == RunningStore
	isSameState := data.StateID == o.Mirror.StateID
	switch {
	case data.IsUsable() && o.hasOtherEntries():
		return o.decideBetweenTwoStates(), isRunning || o.isOtherDirectory()
	case o.Mirror.MarkerSequence > o.Mirror.Sequence && !isRunning:
		return Decision{}, false
	case data.IsUsable() && data.Sequence >= o.Mirror.Sequence && !isRunning:
		return Decision{Action: Use}, true
	}

	decision := Decision{Action: Restore, Cause: data.Cause, Reason: data.Reason}
	if data.IsUsable() {
		decision.Cause = CauseStale
		decision.Reason = fmt.Sprintf("the state file ends at sequence %d but the mirror ends at sequence %d",
			data.Sequence, o.Mirror.Sequence)
	}
	// The mirror contains everything in a file of the same state. Any other file may be the only copy of its data.
	// A file without a header is the running daemon's own.
	if data.Cause != CauseMissing && !isSameState && (data.StateID != 0 || !isRunning) {
		decision.ArchiveData = CauseReplaced
		if data.Cause == CauseMoved {
			decision.ArchiveData = CauseMoved
		}
	}
	return decision, true
}

// decideBetweenTwoStates handles a usable state that has replaced the mirror's in the data directory. If both can
// have acknowledged entries that the other lacks, either choice loses some, so the operator makes it.
func (o Observations) decideBetweenTwoStates() Decision {
	if o.Data.StateID == o.Mirror.StateID && o.Data.AcknowledgedSequence <= o.Usage.FirstSequence {
		return Decision{Action: Restore, Cause: CauseMoved, ArchiveData: CauseMoved,
			Reason: "an older copy of the running state appeared in the data directory"}
	}
	return Decision{Action: Suspend, Cause: CauseMoved, Reason: "another state appeared in the data directory",
		Err: fmt.Errorf("%w, as after a late mount; to keep the running state, unmount that disk or move its files "+
			"out of %s; to change to the other one, stop the daemon and run %s",
			ErrOtherState, o.Location.Path, advice.AdoptStateCommand)}
}

func (o Observations) decideWithoutMirror() Decision {
	data, mirror := o.Data, o.Mirror
	decision := Decision{Action: Verify, Sequence: o.Record.FindStartSequence(data)}
	decision.NeedsConfirmation = data.HasReplacedDisk || o.Record.isReturnTo(data)
	if !data.IsUsable() {
		decision = Decision{Action: Create}
	}
	if !data.IsUsable() && data.Cause != CauseMissing {
		decision.Cause, decision.Reason, decision.ArchiveData = data.Cause, data.Reason, data.Cause
	}
	hasUniqueEntries := o.hasOtherEntries() || data.Cause == CauseMissing ||
		(!mirror.IsOwn() && data.Sequence < mirror.Sequence)
	if mirror.IsValid() && hasUniqueEntries {
		decision.ArchiveMirror = CauseDisplaced
		if data.Cause == CauseMissing || (!data.IsUsable() && data.StateID == mirror.StateID) {
			decision.ArchiveMirror = CauseMoved // The operator can adopt it at this path.
		}
	}
	return decision
}

// isOtherDirectory reports whether the data directory is known to differ from the one that this boot has used.
func (o Observations) isOtherDirectory() bool {
	return o.Usage.Location != Location{} && !o.Location.IsSameDirectory(o.Usage.Location)
}

// hasOtherEntries reports whether the data directory may hold acknowledged entries that the mirror lacks.
func (o Observations) hasOtherEntries() bool {
	if o.Data.StateID != o.Mirror.StateID {
		return o.Data.StateID != 0
	}
	// A state that is usable in another directory has been continued there, unless that is an older block-level copy.
	isOlderBlockCopy := o.Location.Birth == o.Usage.Birth && o.Mirror.MarkerSequence <= o.Mirror.Sequence
	return o.Data.IsUsable() && o.isOtherDirectory() && !o.Mirror.EqualsData && !isOlderBlockCopy
}

// checkMirrorNotAhead refuses a state that was continued in another data directory during this boot.
func (o Observations) checkMirrorNotAhead() error {
	if !o.Data.IsUsable() || !o.Mirror.isAheadOf(o.Data) {
		return nil
	}
	return fmt.Errorf("the state in %s is older than the mirror, because it was continued in %s; set data-dir to "+
		"that directory. If it is lost, run %s", o.Location.Path, o.describeMirrorDirectory(), advice.ResetCommand)
}

func (o Observations) describeMirrorDirectory() string {
	if o.Mirror.Origin == UnknownOrigin {
		return "the directory that the daemon used last"
	}
	return o.Usage.Path
}
