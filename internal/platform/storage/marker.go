package storage

import (
	"fmt"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

const markerNameFormat = "marker-%016x-%020d"

// marker is an empty file in the data directory that detects stale state.
//
// The state file records the marker's FileID, which no copy preserves. The
// marker's name holds the last acknowledged sequence, so a restore that
// overwrites files in place either leaves a marker that is ahead of the log, or
// deletes it and creates a file with another FileID. The marker is renamed only
// after the log is durable, so a crash can leave it behind but never ahead.
type marker struct {
	stateID  uint64
	sequence uint64
	path     string
	fileID   filesystem.FileID
}

func (d *directories) formatMarkerPath(stateID, sequence uint64) string {
	return fmt.Sprintf("%s/"+markerNameFormat, d.dataDirectory, stateID, sequence)
}

// listMarkers returns the markers in directory, by state ID and then sequence.
func (d *directories) listMarkers(directory string) ([]marker, error) {
	names, err := d.fileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	var markers []marker
	for _, name := range names {
		found := marker{path: filepath.Join(directory, name)}
		if _, err := fmt.Sscanf(name, markerNameFormat, &found.stateID, &found.sequence); err != nil {
			continue
		}
		if found.fileID, err = d.fileSystem.ReadFileID(found.path); err != nil {
			return nil, err
		}
		markers = append(markers, found)
	}
	return markers, nil
}

// findNewestMarker returns the marker of stateID with the highest sequence.
func findNewestMarker(markers []marker, stateID uint64) (newest marker, found bool) {
	for _, candidate := range markers {
		if candidate.stateID == stateID {
			newest, found = candidate, true
		}
	}
	return newest, found
}

// advanceMarker renames current to hold sequence, without syncing the rename.
func (d *directories) advanceMarker(current *marker, sequence uint64) error {
	path := d.formatMarkerPath(current.stateID, sequence)
	if err := d.fileSystem.Rename(current.path, path); err != nil {
		return err
	}
	current.sequence, current.path = sequence, path
	return nil
}

// ensureMarker returns the newest marker of stateID, and creates one if there
// is none. Reuse keeps the old state file valid until a new one replaces it.
func (d *directories) ensureMarker(markers []marker, stateID uint64) (marker, error) {
	if newest, found := findNewestMarker(markers, stateID); found {
		return newest, nil
	}
	created := marker{stateID: stateID, path: d.formatMarkerPath(stateID, 0)}
	file, err := d.fileSystem.CreateFile(created.path)
	if err != nil {
		return marker{}, err
	}
	closeHandle(file)
	created.fileID, err = d.fileSystem.ReadFileID(created.path)
	return created, err
}

// syncMarker makes the inode and the name of current durable. It must precede
// the installation of a state file that refers to current.
func (d *directories) syncMarker(current marker) error {
	file, err := d.fileSystem.OpenFile(current.path)
	if err != nil {
		return err
	}
	defer closeHandle(file)
	if err := file.SyncData(); err != nil {
		return err
	}
	return d.fileSystem.SyncDirectory(d.dataDirectory)
}

// removeOtherMarkers deletes those of markers that are not current, which a restored copy added.
func (d *directories) removeOtherMarkers(markers []marker, current marker) (err error) {
	for _, other := range markers {
		if err == nil && other.path != current.path {
			err = d.removeIfPresent(other.path)
		}
	}
	return err
}

// readBinding returns the binding of a state file written here with current.
func (d *directories) readBinding(current marker) (logformat.Binding, error) {
	directory, err := d.readLocation()
	return logformat.Binding{
		HardwareUUIDHash: hashIdentifier(d.machine.HardwareUUID),
		MachineIDHash:    hashIdentifier(d.machine.MachineID),
		PathHash:         hashIdentifier(directory.ResolvedPath),
		DirectoryBirth:   directory.FileID.Birth,
		MarkerInode:      current.fileID.Inode,
		MarkerBirth:      current.fileID.Birth,
	}, err
}

func hashIdentifier(identifier string) uint64 {
	if identifier == "" {
		return 0
	}
	return xxh3.HashString(identifier)
}

// describeMove returns the difference between two bindings that shows a copy or
// a move, or "" if there is none. A machine identifier counts only if both
// bindings have it, because its readability depends on the daemon's user.
func describeMove(recorded, actual logformat.Binding) string {
	isConflict := func(first, second uint64) bool { return first != 0 && second != 0 && first != second }
	switch {
	case isConflict(recorded.HardwareUUIDHash, actual.HardwareUUIDHash):
		return "the state was written on a machine with another DMI UUID"
	case isConflict(recorded.MachineIDHash, actual.MachineIDHash):
		return "the state was written on a machine with another machine ID"
	case recorded.PathHash != actual.PathHash:
		return "the state was written in a data directory with another path"
	// Shrinking a filesystem renumbers inodes, and keeps their birth times.
	case recorded.MarkerBirth != actual.MarkerBirth || (actual.MarkerBirth == 0 && recorded.MarkerInode != actual.MarkerInode):
		return "the marker file is missing or is a copy"
	case recorded.DirectoryBirth != actual.DirectoryBirth:
		return "the data directory is a copy"
	}
	return ""
}
