package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
)

// Several daemons may keep their states on one disk, and each needs its own mount record. The name
// of each record after the first ends with recordSuffixSeparator and a hash of its data directory's path.
const recordSuffixSeparator = "@"

func formatMountRecordPath(mountPoint string) string {
	return filepath.Join(filepath.Dir(mountPoint), ".ringlet-mount-"+filepath.Base(mountPoint))
}

func formatAdditionalRecordPath(mountPoint, resolvedPath string) string {
	return fmt.Sprintf("%s%s%.8x", formatMountRecordPath(mountPoint), recordSuffixSeparator, sha256.Sum256([]byte(resolvedPath)))
}

// locateMountRecord returns the path of the only record of mountPoint that can name resolvedPath.
func (d *directories) locateMountRecord(mountPoint, resolvedPath string) string {
	additionalPath := formatAdditionalRecordPath(mountPoint, resolvedPath)
	if _, err := d.fileSystem.ReadFileID(additionalPath); err == nil {
		return additionalPath
	}
	return formatMountRecordPath(mountPoint)
}

// selectMountRecordPath returns the path at which to record the state stateID at d.location.
func (d *directories) selectMountRecordPath(stateID uint64) string {
	path := d.locateMountRecord(d.location.MountPoint, d.location.ResolvedPath)
	if directory, recordedID := d.readRecordOwner(path); directory != "" && directory != d.location.ResolvedPath && recordedID != stateID {
		if _, err := d.fileSystem.ReadFileID(directory); !errors.Is(err, fs.ErrNotExist) {
			return formatAdditionalRecordPath(d.location.MountPoint, d.location.ResolvedPath)
		}
	}
	return path
}

// readRecordOwner returns zero values if the record at path is missing or unreadable.
func (d *directories) readRecordOwner(path string) (dataDirectory string, stateID uint64) {
	content, err := d.readFile(path)
	if err != nil {
		return "", 0
	}
	dataDirectory, fields, _ := strings.Cut(string(content), "\n")
	_, _ = fmt.Sscan(fields, &stateID) // A record may hold only the path.
	return dataDirectory, stateID
}

// removeFormerRecords durably removes the records that the state stateID has left by moving within its disk. currentPath is its present record.
func (d *directories) removeFormerRecords(currentPath string, stateID uint64) error {
	firstPath := formatMountRecordPath(d.location.MountPoint)
	directory := filepath.Dir(firstPath)
	names, err := d.fileSystem.ListDirectory(directory)
	for _, name := range names {
		path := filepath.Join(directory, name)
		if path == currentPath || (path != firstPath && !strings.HasPrefix(path, firstPath+recordSuffixSeparator)) {
			continue
		}
		if _, recordedID := d.readRecordOwner(path); recordedID == stateID {
			err = errors.Join(err, d.removeIfPresent(path), d.fileSystem.SyncDirectory(directory))
		}
	}
	return err
}
