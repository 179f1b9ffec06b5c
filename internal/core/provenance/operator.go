package provenance

import (
	"errors"
	"fmt"

	"ringlet/internal/advice"
)

// CheckReset refuses a reset that would miss the state in use, which a later mount would then bring back.
func CheckReset(o Observations) error {
	if o.isRecordedDiskMissing() {
		return o.explainMissingDisk()
	}
	if err := o.checkRecord(); !errors.Is(err, ErrOtherState) {
		return err
	}
	return nil
}

// CheckAdoption refuses to make candidate the state in use if it is unreadable or known to be outdated.
func CheckAdoption(o Observations, candidate Copy) error {
	record, recorded := o.Record, o.Recorded
	isSameState := candidate.StateID == record.StateID
	isFromRecordedCopy := isSameState && candidate.SourceMarkerBirth == record.MarkerBirth
	mountErr := CheckMounted(o.Usage, o.Location)
	switch {
	case !candidate.IsUsable() && candidate.Cause != CauseMoved:
		return errors.New(candidate.Reason)
	case o.RecordError != nil:
		return o.RecordError
	case mountErr != nil && (candidate.IsUsable() || o.Location.IsTmpfs && !o.Usage.IsTmpfs):
		return fmt.Errorf("it may be an old one from under the mount point: %w", mountErr)
	case o.Location.lacksMount(record.ResolvedPath, record.MountPoint) && record.MarkerBirth != 0 && !isFromRecordedCopy:
		return fmt.Errorf("it is no copy of the recorded disk: %w", o.explainMissingDisk())
	case o.Mirror.isAheadOf(candidate) && o.Mirror.IsOwn():
		return errors.New("it is older than the mirror; start the daemon to restore it")
	case o.Mirror.isAheadOf(candidate):
		return fmt.Errorf("it is older than the mirror; move %s here again, now that the daemon is stopped",
			o.describeMirrorDirectory())
	case isSameState && !isFromRecordedCopy && candidate.Sequence < record.MinSequence,
		recorded.StateID == candidate.StateID && recorded.Sequence > max(candidate.Sequence, record.StartSequence):
		return fmt.Errorf("the copy that the host last used in %s has later changes; use that one, or move it here. "+
			"If it is lost, run %s", record.ResolvedPath, advice.ResetLostDiskCommand)
	}
	return nil
}
