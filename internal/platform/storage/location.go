package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"ringlet/internal/platform/storage/filesystem"
)

const (
	// locationFileName names the file beside the mirror that holds directories.location.
	locationFileName = "location"
	locationFormat   = "%q %q %q %q %d %d %d %d %d %t\n"
)

// ErrUnmounted reports that the filesystem of the data directory is no longer mounted.
var ErrUnmounted = errors.New("the data directory's disk is not mounted")

// location describes where the path of the data directory leads during one boot.
type location struct {
	Path, ResolvedPath, MountPoint string
	// FileID is zero if the directory is missing.
	FileID filesystem.FileID
	// FirstSequence is the sequence at which the state with MirrorSalt began to be saved in this directory.
	// No other directory has received a later entry of it. Both are zero in a result of readLocation.
	FirstSequence, MirrorSalt uint64
	IsTmpfs                   bool
}

func (d *directories) readLocation() (current location, err error) {
	current.Path = d.dataDirectory
	if current.ResolvedPath, err = d.fileSystem.ResolvePath(current.Path); err == nil {
		current.FileID, err = d.fileSystem.ReadFileID(current.ResolvedPath)
	}
	if errors.Is(err, fs.ErrNotExist) && d.location.Path == current.Path {
		current.ResolvedPath = d.location.ResolvedPath
	} else if err != nil {
		return current, err
	}
	current.MountPoint, err = d.fileSystem.FindMountPoint(current.ResolvedPath)
	current.IsTmpfs = filesystem.IsTmpfs(current.MountPoint)
	return current, err
}

// isUncovered reports whether current is the directory that an unmount has uncovered at l's path.
// The next boot would mount the disk over whatever is saved there.
func (l location) isUncovered(current location) bool {
	return current.ResolvedPath == l.ResolvedPath && current.FileID != l.FileID && len(current.MountPoint) < len(l.MountPoint)
}

// isCoveredByTmpfs reports whether l's path led to a disk, and now leads to a filesystem that the next boot discards.
func (l location) isCoveredByTmpfs(current location) bool {
	return current.Path == l.Path && current.IsTmpfs && !l.IsTmpfs
}

// isOtherDirectory reports whether current is known to be another directory than l.
func (l location) isOtherDirectory(current location) bool {
	return l != location{} && l.FileID != current.FileID
}

// loadLocation returns zero unless saveLocation has run during this boot.
func (d *directories) loadLocation() (saved location) {
	var bootID string
	content, err := d.readFile(filepath.Join(d.mirrorDirectory, locationFileName))
	if err == nil {
		_, err = fmt.Sscanf(string(content), locationFormat,
			&bootID, &saved.Path, &saved.ResolvedPath, &saved.MountPoint, &saved.FileID.Device, &saved.FileID.Inode, &saved.FileID.Birth,
			&saved.FirstSequence, &saved.MirrorSalt, &saved.IsTmpfs)
	}
	if err != nil || bootID != d.machine.BootID {
		return location{}
	}
	return saved
}

func (d *directories) saveLocation() error {
	current := d.location
	if d.loadLocation() == current {
		return nil
	}
	return d.writeFile(d.mirrorDirectory, locationFileName, fmt.Appendf(nil, locationFormat,
		d.machine.BootID, current.Path, current.ResolvedPath, current.MountPoint, current.FileID.Device, current.FileID.Inode, current.FileID.Birth,
		current.FirstSequence, current.MirrorSalt, current.IsTmpfs))
}
