// Package provenance decides which copy of a host's saved state to trust. It performs no I/O:
// storage/statedir or the simulator collects Observations, and the caller carries out the Decision.
//
// Three sources describe the state:
//
//   - The data directory holds a Copy.
//   - The runtime directory holds a Mirror and the Usage of this boot. Both end at a reboot.
//   - The location Record names the copy in use, and is stored outside both directories.
//
// Decide is the entry point. docs/internals/storage.md has its rules as a table.
package provenance

import "strings"

// Cause is the category of reason for which a state is not used. The names of archives contain it.
type Cause string

const (
	// CauseMissing means that the directory holds no state.
	CauseMissing Cause = "missing"
	// CauseCorrupt means that the state file is damaged or was deleted.
	CauseCorrupt Cause = "corrupt"
	// CauseStale means that the state lacks entries that were acknowledged.
	CauseStale Cause = "stale"
	// CauseMoved means that the state is readable, but was copied or moved. The operator can adopt it.
	CauseMoved Cause = "moved"
	// CauseReplaced means that a reset or the mirror replaced the state.
	CauseReplaced Cause = "replaced"
	// CauseDisplaced means that an adopted state, or that of another data directory, replaced the state.
	CauseDisplaced Cause = "displaced"
)

// Observations is all that is known before the state is opened.
type Observations struct {
	// Location is where the path of the data directory leads now.
	Location Location
	// Data is the state file at Location.
	Data   Copy
	Mirror Mirror
	// Usage is zero if no daemon has opened a state during this boot.
	Usage Usage
	// Record is zero if the host has no location record.
	Record Record
	// Recorded is the state file at Record.ResolvedPath. It is zero if that is the path of Data.
	Recorded Copy
	// RecordedLocation is where Record.ResolvedPath leads now. It is zero if that is the path of Data.
	RecordedLocation Location
	// DiskHash identifies the disks that hold Location. It is 0 if they have no serial.
	DiskHash uint64
	// RecordPath is the path of the location record, for messages.
	RecordPath string
	// RecordError is the reason why an existing location record is unusable, or nil.
	RecordError error
}

// Location describes where the path of the data directory leads.
type Location struct {
	// Path is the configured path, and ResolvedPath the same without symbolic links.
	Path         string `json:"path"`
	ResolvedPath string `json:"resolved_path"`
	MountPoint   string `json:"mount_point"`
	IsTmpfs      bool   `json:"is_tmpfs"`
	// Device, Inode and Birth are zero if the directory is missing. Only Birth is comparable across boots.
	Device uint64 `json:"device"`
	Inode  uint64 `json:"inode"`
	Birth  uint64 `json:"birth"`
}

// IsSameDirectory reports whether two locations of one boot lead to the same inode.
func (l Location) IsSameDirectory(other Location) bool {
	return l.Device == other.Device && l.Inode == other.Inode && l.Birth == other.Birth
}

// lacksMount reports whether l differs from the directory at resolvedPath because nothing is mounted at mountPoint.
// Any path under mountPoint counts, because the missing disk can hold a symbolic link. In a pod, mount points
// are paths of the node, and need not contain resolvedPath.
func (l Location) lacksMount(resolvedPath, mountPoint string) bool {
	return l.MountPoint != mountPoint && containsPath(l.MountPoint, mountPoint) &&
		(l.ResolvedPath == resolvedPath || containsPath(mountPoint, l.ResolvedPath))
}

// containsPath reports whether path is directory or lies under it.
func containsPath(directory, path string) bool {
	return path != "" && directory != "" && strings.HasPrefix(path+"/", strings.TrimSuffix(directory, "/")+"/")
}

// Usage is where the daemon last saved its state during this boot.
type Usage struct {
	Location
	// FirstSequence is the sequence at which the daemon began to save the state at Location.
	// No other directory has received a later entry during this boot.
	FirstSequence uint64 `json:"first_sequence"`
}

// Copy describes one state file, and the marker beside it.
type Copy struct {
	// Cause is empty if the copy is intact and was written in this directory, on this machine.
	// Reason gives the details.
	Cause  Cause
	Reason string
	// StateID is the same in all copies of one identity's state. It is 0 if the header is unreadable.
	StateID uint64
	// Sequence is that of the last entry. AcknowledgedSequence is a lower bound of the last acknowledged one.
	Sequence, AcknowledgedSequence uint64
	// MarkerBirth is the birth time of the marker, which no copy of the files preserves. A block-level copy
	// does, and gets a new marker when it comes into use.
	MarkerBirth uint64
	// SourceMarkerBirth is the MarkerBirth of the directory in which the state file was written.
	SourceMarkerBirth uint64
	// HasReplacedDisk means that the filesystem has moved itself to disks that no daemon has recorded.
	HasReplacedDisk bool
}

// IsUsable reports whether the copy itself shows no reason against its use.
func (c Copy) IsUsable() bool { return c.Cause == "" }

// MirrorOrigin says who wrote a mirror, and so what it proves.
type MirrorOrigin int

const (
	// NoMirror means that the mirror is missing, unreadable or from an earlier boot.
	NoMirror MirrorOrigin = iota
	// UnknownOrigin means that the mirror fails its checksum for every known path. It can only outdate a copy.
	UnknownOrigin
	// OtherDirectory means that a daemon with another data-dir wrote the mirror during this boot.
	OtherDirectory
	// OwnDirectory means that a daemon with this data-dir wrote the mirror during this boot.
	OwnDirectory
	// RunningStore means that the mirror is the state of the running daemon, whose files have changed.
	RunningStore
)

// Mirror describes the copy of the state in the runtime directory.
type Mirror struct {
	Origin            MirrorOrigin
	StateID, Sequence uint64
	// MarkerSequence is the last acknowledged sequence of StateID according to the data directory, or 0.
	MarkerSequence uint64
	// EqualsData means that the mirror has the same entries as Observations.Data.
	EqualsData bool
}

// IsOwn reports whether the mirror holds the state that was last used at this data-dir.
func (m Mirror) IsOwn() bool { return m.Origin == OwnDirectory || m.Origin == RunningStore }

// IsValid reports whether the mirror is known to be complete.
func (m Mirror) IsValid() bool { return m.IsOwn() || m.Origin == OtherDirectory }

// isAheadOf reports whether the mirror has later entries of the state in data. A mirror has only synced entries.
func (m Mirror) isAheadOf(data Copy) bool {
	return m.Origin != NoMirror && m.StateID == data.StateID && m.Sequence > data.Sequence
}
