package provenance

import (
	"cmp"
	"fmt"

	"ringlet/internal/advice"
)

// sequenceGap is added to the sequence of a copy that comes back into use. It exceeds the number of replicated
// entries that the copy in between can have received, so that sequences order the two from then on.
const sequenceGap = 1 << 32

// Record is the location record: it names the copy of the state that is in use.
//
// A *local entry* is one that peers cannot supply again, such as an allocation or a vote. The record is durable
// before a copy acknowledges its first local entry, and no other copy is opened afterwards. So two copies never
// both hold local entries that the other lacks.
type Record struct {
	// StateID, MarkerBirth and ResolvedPath identify the copy. None of them changes at a reboot.
	// After a reset, StateID is 0.
	StateID      uint64 `json:"state_id"`
	MarkerBirth  uint64 `json:"marker_birth"`
	ResolvedPath string `json:"resolved_path"`
	// MountPoint and DirectoryBirth are those of the copy's Location.
	MountPoint     string `json:"mount_point"`
	DirectoryBirth uint64 `json:"directory_birth"`
	// DiskHash is the Observations.DiskHash with which the copy came into use. It is 0 if that is unknown.
	DiskHash uint64 `json:"disk_hash,omitempty"`
	// StartSequence is the sequence at which the copy came into use.
	StartSequence uint64 `json:"start_sequence"`
	// MinSequence is that of a local entry, so any other copy that ends before it is outdated. A copy that reaches
	// it was made later, and was adopted by a process that did not update the record, such as an older release.
	MinSequence uint64 `json:"min_sequence"`
	// IsPending means that the copy has had no local entry, so MinSequence is still that of its predecessor,
	// and the host can return to that one, as after a temporary mount.
	IsPending bool `json:"is_pending"`
	// IsAdopted means that the operator chose the pending copy, so a return takes another adoption.
	IsAdopted bool `json:"is_adopted"`
}

// NameCopy returns the record after the state stateID has come into use at location, beside a marker with
// markerBirth, from sequence. It outdates no copy that r accepts.
func (r Record) NameCopy(location Location, diskHash, stateID, markerBirth, sequence uint64) Record {
	switch {
	case r.StateID != stateID:
		// A new state has no predecessor to return to.
		r = Record{DiskHash: diskHash, StartSequence: sequence, MinSequence: max(sequence, 1), IsPending: sequence > 0}
	case !r.namesCopy(location, stateID, markerBirth):
		r = Record{DiskHash: diskHash, StartSequence: sequence, MinSequence: r.MinSequence, IsPending: true}
	}
	r.StateID, r.MarkerBirth, r.ResolvedPath = stateID, markerBirth, location.ResolvedPath
	r.MountPoint, r.DirectoryBirth = location.MountPoint, location.Birth
	return r
}

// MarkAdopted returns the record after the operator has adopted the copy that it names, at sequence.
func (r Record) MarkAdopted(sequence uint64) Record {
	r.StartSequence, r.IsPending, r.IsAdopted = sequence, true, true
	return r
}

// OutdateOtherCopies returns the record that must be durable before the first local entry after sequence.
func (r Record) OutdateOtherCopies(sequence uint64) Record {
	r.MinSequence, r.IsPending, r.IsAdopted = sequence+1, false, false
	return r
}

// FindStartSequence returns the sequence from which to continue data, if that comes into use.
func (r Record) FindStartSequence(data Copy) uint64 {
	if !r.IsPending || r.StateID != data.StateID {
		return data.Sequence
	}
	if !r.isReturnTo(data) {
		// A crash can have interrupted the write of StartSequence.
		return max(data.Sequence, r.StartSequence)
	}
	return max(data.Sequence, r.StartSequence) + sequenceGap
}

func (r Record) isReturnTo(data Copy) bool {
	return r.IsPending && r.StateID == data.StateID && data.SourceMarkerBirth != r.MarkerBirth
}

func (r Record) namesCopy(location Location, stateID, markerBirth uint64) bool {
	return r.StateID == stateID && r.MarkerBirth == markerBirth && r.ResolvedPath == location.ResolvedPath
}

// isRecordedDiskMissing reports whether nothing is mounted at the recorded mount point, wherever the data directory is.
func (o Observations) isRecordedDiskMissing() bool {
	path, mountPoint := o.Record.ResolvedPath, o.Record.MountPoint
	return o.Location.lacksMount(path, mountPoint) || o.RecordedLocation.lacksMount(path, mountPoint)
}

// isRecordedDirectory reports whether the data directory is the recorded one, and no block-level copy of it.
func (o Observations) isRecordedDirectory() bool {
	isOtherDisk := o.DiskHash != 0 && o.Record.DiskHash != 0 && o.DiskHash != o.Record.DiskHash
	return o.Location.ResolvedPath == o.Record.ResolvedPath && o.Location.Birth == o.Record.DirectoryBirth && !isOtherDisk
}

// checkRecord refuses a data directory in place of which the recorded copy should run.
func (o Observations) checkRecord() error {
	record, data := o.Record, o.Data
	if o.RecordError != nil || record == (Record{}) {
		return o.RecordError
	}
	isSameState := data.StateID == record.StateID
	isOtherCopy := isSameState && !record.namesCopy(o.Location, data.StateID, data.MarkerBirth)
	isOutdated := isOtherCopy && data.AcknowledgedSequence < record.MinSequence
	// The named copy lacks the entry at MinSequence after a crash, but never an earlier one.
	isOutdated = isOutdated || (isSameState && data.IsUsable() && data.Sequence+1 < record.MinSequence)
	needsAdoption := isOtherCopy && record.IsAdopted && data.AcknowledgedSequence <= record.StartSequence
	switch {
	case o.isRecordedDiskMissing() && (!data.IsUsable() || !isSameState || isOutdated || needsAdoption):
		return o.explainMissingDisk()
	case isOutdated && (data.IsUsable() || data.Cause == CauseStale):
		return o.explainOtherCopy("an earlier copy of the state",
			"If that one is lost, run "+advice.ResetLostDiskCommand+
				"; or, only if no container has started since and the host reaches its peers, delete "+o.RecordPath)
	case needsAdoption && data.IsUsable():
		return o.explainOtherCopy("the state from before an adoption",
			"Only if no daemon has run on the adopted copy, undo the move with "+advice.AdoptStateCommand)
	case !isSameState && data.IsUsable() && !o.isRecordedDirectory():
		return o.explainOtherCopy("the state of another identity",
			"To change to this state, run "+advice.AdoptStateCommand)
	case data.Cause == CauseMissing && o.Recorded.StateID == record.StateID && record.StateID != 0:
		return o.explainOtherCopy("no state", "To join as a new host, run "+advice.ResetCommand)
	}
	// What remains is the copy in use, a successor of it, or a state that is lost, damaged or moved.
	return nil
}

func (o Observations) explainMissingDisk() error {
	return fmt.Errorf("%w; mount a working disk at %s. If no boot will mount one there again, copy its files to %s "+
		"and run %s; without those files, run %s. %s", ErrUnmounted, o.Record.MountPoint, o.Location.Path,
		advice.AdoptStateCommand, advice.ResetLostDiskCommand, o.describeRecord())
}

func (o Observations) explainOtherCopy(content, alternative string) error {
	if o.Location.ResolvedPath != o.Record.ResolvedPath {
		return fmt.Errorf("%w: %s holds %s, and the host last used %s; set data-dir to that directory. %s. %s",
			ErrOtherState, o.Location.Path, content, o.Record.ResolvedPath, alternative, o.describeRecord())
	}
	return fmt.Errorf("%w: %s holds %s; mount the disk that the host last used at %s. %s. %s",
		ErrUnmounted, o.Location.Path, content, cmp.Or(o.Record.MountPoint, o.Record.ResolvedPath), alternative,
		o.describeRecord())
}

func (o Observations) describeRecord() string {
	return "The location record is " + o.RecordPath + "; pass the daemon's path settings to these commands"
}
