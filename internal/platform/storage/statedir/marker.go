package statedir

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/zeebo/xxh3"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

const markerNameFormat = "marker-%016x-%020d"

// Marker is an empty file in the data directory that detects stale state.
//
// The state file records the marker's FileID, which no copy preserves. The
// marker's name holds the last acknowledged sequence, so a restore that
// overwrites files in place either leaves a marker that is ahead of the log, or
// deletes it and creates a file with another FileID. The marker is renamed only
// after the log is durable, so a crash can leave it behind but never ahead.
type Marker struct {
	StateID  uint64
	Sequence uint64
	Path     string
	FileID   filesystem.FileID
}

func (d *Directories) formatMarkerPath(stateID, sequence uint64) string {
	return fmt.Sprintf("%s/"+markerNameFormat, d.DataDirectory, stateID, sequence)
}

// ListMarkers returns the markers in directory, by state ID and then sequence.
func (d *Directories) ListMarkers(directory string) ([]Marker, error) {
	names, err := d.FileSystem.ListDirectory(directory)
	if err != nil {
		return nil, err
	}
	var markers []Marker
	for _, name := range names {
		found := Marker{Path: filepath.Join(directory, name)}
		if _, err := fmt.Sscanf(name, markerNameFormat, &found.StateID, &found.Sequence); err != nil {
			continue
		}
		if found.FileID, err = d.FileSystem.ReadFileID(found.Path); err != nil {
			return nil, err
		}
		markers = append(markers, found)
	}
	return markers, nil
}

// findNewestMarker returns the marker of stateID with the highest sequence.
func findNewestMarker(markers []Marker, stateID uint64) (newest Marker, found bool) {
	for _, candidate := range markers {
		if candidate.StateID == stateID {
			newest, found = candidate, true
		}
	}
	return newest, found
}

// AdvanceMarker renames current to hold sequence, without syncing the rename.
func (d *Directories) AdvanceMarker(current *Marker, sequence uint64) error {
	path := d.formatMarkerPath(current.StateID, sequence)
	if err := d.FileSystem.Rename(current.Path, path); err != nil {
		return err
	}
	current.Sequence, current.Path = sequence, path
	return nil
}

// findBoundMarker returns the marker to which header refers, or else the newest one of its state.
// The two differ between the installation of a state file with a new marker and the removal of the previous one.
func findBoundMarker(markers []Marker, header logformat.Header) Marker {
	for _, candidate := range markers {
		if candidate.StateID == header.StateID && candidate.FileID.Inode == header.Binding.MarkerInode &&
			candidate.FileID.Birth == header.Binding.MarkerBirth {
			return candidate
		}
	}
	newest, _ := findNewestMarker(markers, header.StateID)
	return newest
}

// EnsureMarker returns the marker for a new state file of stateID, and creates one if necessary. If isNewCopy,
// it takes only one that has never advanced, so that the location record tells the copy from its block-level copies.
// The other markers stay, and keep the old state file valid until the new one replaces it.
func (d *Directories) EnsureMarker(markers []Marker, stateID uint64, isNewCopy bool) (Marker, error) {
	candidates := slices.DeleteFunc(slices.Clone(markers), func(candidate Marker) bool {
		return candidate.StateID != stateID || (isNewCopy && candidate.Sequence > 0)
	})
	for _, candidate := range candidates {
		if d.IsRecordedCopy(candidate) && candidate.FileID.Birth != 0 {
			return candidate, nil
		}
	}
	if newest, found := findNewestMarker(candidates, stateID); found {
		return newest, nil
	}
	created := Marker{StateID: stateID, Path: d.formatMarkerPath(stateID, 0)}
	file, err := d.FileSystem.CreateFile(created.Path)
	if err != nil {
		return Marker{}, err
	}
	filesystem.Close(file)
	created.FileID, err = d.FileSystem.ReadFileID(created.Path)
	return created, err
}

// SyncMarker makes the inode and the name of current durable. It must precede
// the installation of a state file that refers to current.
func (d *Directories) SyncMarker(current Marker) error {
	file, err := d.FileSystem.OpenFile(current.Path)
	if err != nil {
		return err
	}
	defer filesystem.Close(file)
	if err := file.SyncData(); err != nil {
		return err
	}
	return d.FileSystem.SyncDirectory(d.DataDirectory)
}

// RemoveOtherMarkers deletes those of markers that are not current, which a restored copy added.
func (d *Directories) RemoveOtherMarkers(markers []Marker, current Marker) (err error) {
	for _, other := range markers {
		if err == nil && other.Path != current.Path {
			err = d.RemoveIfPresent(other.Path)
		}
	}
	return err
}

// ReadBinding returns the binding of a state file written here with current.
func (d *Directories) ReadBinding(current Marker) (logformat.Binding, error) {
	directory, err := d.readLocation()
	return logformat.Binding{
		HardwareUUIDHash: hashIdentifier(d.Machine.HardwareUUID),
		MachineIDHash:    hashIdentifier(d.Machine.MachineID),
		PathHash:         hashIdentifier(directory.ResolvedPath),
		DirectoryBirth:   directory.Birth,
		MarkerInode:      current.FileID.Inode,
		MarkerBirth:      current.FileID.Birth,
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
	case recorded.MarkerBirth != actual.MarkerBirth ||
		(actual.MarkerBirth == 0 && recorded.MarkerInode != actual.MarkerInode):
		return "the marker file is missing or is a copy"
	case recorded.DirectoryBirth != actual.DirectoryBirth:
		return "the data directory is a copy"
	}
	return ""
}
