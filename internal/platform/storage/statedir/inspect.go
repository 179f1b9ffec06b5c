package statedir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/logformat"
)

// Inspection is the result of validating the state in a directory without changing it.
type Inspection struct {
	provenance.Copy
	IsFileMissing bool
	// Contents is the valid part of the state file.
	Contents logformat.Contents
	// Marker is that of the state in Contents.
	Marker  Marker
	markers []Marker
}

// InspectState validates the state in directory as if it were in the data
// directory. An I/O error or an unknown version is an error and not a cause,
// because it does not show that anything is wrong with the state.
func (d *Directories) InspectState(directory string) (result Inspection, err error) {
	if result.markers, err = d.ListMarkers(directory); err != nil {
		return result, err
	}
	path := filepath.Join(directory, StateFileName)
	data, err := d.readStateFile(path)
	if err == nil {
		result.Contents, err = logformat.Parse(data)
	}
	header := result.Contents.Header
	newest, _ := findNewestMarker(result.markers, header.StateID)
	result.Marker = findBoundMarker(result.markers, header)
	result.Copy = provenance.Copy{
		StateID: header.StateID, Sequence: result.Contents.State.Sequence,
		// A power loss can leave the marker behind, but only the last frame can be unacknowledged.
		AcknowledgedSequence: max(newest.Sequence, result.Contents.PreviousSequence),
		MarkerBirth:          result.Marker.FileID.Birth, SourceMarkerBirth: header.Binding.MarkerBirth,
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		result.IsFileMissing = true
		result.Cause, result.Reason = provenance.CauseMissing, "the state file is missing"
		if slices.ContainsFunc(result.markers, func(found Marker) bool { return found.Sequence > 0 }) {
			result.Cause = provenance.CauseCorrupt
		}
	case errors.Is(err, logformat.ErrCorrupt):
		result.Cause, result.Reason = provenance.CauseCorrupt, err.Error()
	case err != nil:
		return result, fmt.Errorf("read %s: %w", path, err)
	case result.Sequence < newest.Sequence:
		result.Cause = provenance.CauseStale
		result.Reason = fmt.Sprintf("the state file ends at sequence %d but sequence %d was acknowledged: "+
			"it is an older copy or has lost its end", result.Sequence, newest.Sequence)
	case header.Binding == logformat.SupersededBinding:
		result.Cause = provenance.CauseStale
		result.Reason = "the state file is an older copy: the daemon has since replaced it with another file"
	default:
		binding, err := d.ReadBinding(result.Marker)
		result.Reason = describeMove(header.Binding, binding)
		if result.Reason == "" && err == nil {
			result.Reason, result.HasReplacedDisk, err = d.describeDiskChange(directory)
		}
		if result.Reason != "" {
			result.Cause = provenance.CauseMoved
		}
		return result, err
	}
	return result, nil
}
