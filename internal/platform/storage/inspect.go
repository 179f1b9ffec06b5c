package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"ringlet/internal/platform/storage/logformat"
)

// Cause is the category of reason for which a state cannot be used.
type Cause string

const (
	// CauseMissing means that the directory holds no state.
	CauseMissing Cause = "missing"
	// CauseCorrupt means that the state file is damaged or was deleted.
	CauseCorrupt Cause = "corrupt"
	// CauseStale means that the state lacks entries that were acknowledged.
	CauseStale Cause = "stale"
	// CauseMoved means that the state is readable, but was copied or moved.
	// AdoptState accepts only this cause.
	CauseMoved Cause = "moved"
	// causeReplaced means that Reset or the mirror replaced the state.
	causeReplaced Cause = "replaced"
	// causeDisplaced means that an archived state, or one on a newly mounted disk, replaced the state.
	causeDisplaced Cause = "displaced"
)

// inspection is the result of validating a directory without changing it.
type inspection struct {
	isFileMissing bool
	// contents is the valid part of the state file.
	contents logformat.Contents
	markers  []marker
	// marker is the newest marker of the state in contents.
	marker marker
	// cause is empty if the state is usable. reason gives the details.
	cause  Cause
	reason string
}

// inspectState validates the state in directory as if it were in the data
// directory. An I/O error or an unknown version is an error and not a cause,
// because it does not show that anything is wrong with the state.
func (d *directories) inspectState(directory string) (result inspection, err error) {
	if result.markers, err = d.listMarkers(directory); err != nil {
		return result, err
	}
	path := filepath.Join(directory, stateFileName)
	data, err := d.readFile(path)
	if err == nil {
		result.contents, err = logformat.Parse(data)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		result.isFileMissing = true
		result.cause, result.reason = CauseMissing, "the state file is missing"
		for _, found := range result.markers {
			if found.sequence > 0 {
				result.cause = CauseCorrupt
			}
		}
		return result, nil
	case errors.Is(err, logformat.ErrCorrupt):
		result.cause, result.reason = CauseCorrupt, err.Error()
		return result, nil
	case err != nil:
		return result, fmt.Errorf("read %s: %w", path, err)
	}

	result.marker, _ = findNewestMarker(result.markers, result.contents.Header.StateID)
	if sequence := result.contents.State.Sequence; sequence < result.marker.sequence {
		result.cause = CauseStale
		result.reason = fmt.Sprintf("the state file ends at sequence %d but sequence %d was acknowledged: "+
			"it is an older copy or has lost its end", sequence, result.marker.sequence)
		return result, nil
	}
	if result.contents.Header.Binding == logformat.SupersededBinding {
		result.cause, result.reason = CauseStale, "the state file is an older copy: the daemon has since replaced it with another file"
		return result, nil
	}
	binding, err := d.readBinding(result.marker)
	if result.reason = describeMove(result.contents.Header.Binding, binding); result.reason == "" && err == nil {
		result.reason, err = d.describeDiskChange(directory)
	}
	if result.reason != "" {
		result.cause = CauseMoved
	}
	return result, err
}

// isMirrorCurrent reports whether nothing in the inspected data directory shows
// that mirror is outdated. A mirror becomes outdated when the daemon runs with
// another runtime directory.
func (result *inspection) isMirrorCurrent(mirror *logformat.Contents) bool {
	isSameState := result.contents.Header.StateID == mirror.Header.StateID
	if result.cause == "" && !isSameState {
		return false
	}
	// A state file can be one unacknowledged frame ahead of a current mirror,
	// so the marker is the better evidence.
	if newest, found := findNewestMarker(result.markers, mirror.Header.StateID); found {
		return newest.sequence <= mirror.State.Sequence
	}
	return !isSameState || result.contents.State.Sequence <= mirror.State.Sequence
}
