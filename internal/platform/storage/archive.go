package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
)

const (
	archiveNameFormat = "set-aside-%06d-%s"
	reasonFileName    = "reason.txt"
)

// archive is a subdirectory of the data directory that holds a state that was
// archived. The store never deletes one.
type archive struct {
	number int
	cause  Cause
	path   string
}

// listArchives returns the archives, oldest first.
func (d *directories) listArchives() ([]archive, error) {
	names, err := d.fileSystem.ListDirectory(d.dataDirectory)
	var archives []archive
	for _, name := range names {
		found := archive{path: filepath.Join(d.dataDirectory, name)}
		if _, err := fmt.Sscanf(name, archiveNameFormat, &found.number, &found.cause); err == nil {
			archives = append(archives, found)
		}
	}
	return archives, err
}

// abandonState removes the mirror, so that it cannot restore the state, and
// archives the state. It returns the archive's path.
func (d *directories) abandonState(cause Cause, reason string) (string, error) {
	if err := d.removeIfPresent(d.mirrorPath); err != nil {
		return "", err
	}
	if err := d.fileSystem.CreateDirectory(d.dataDirectory); err != nil {
		return "", err
	}
	return d.archiveState(cause, reason)
}

// archiveState moves the state to a new archive and returns its path.
func (d *directories) archiveState(cause Cause, reason string) (string, error) {
	archives, err := d.listArchives()
	if err != nil {
		return "", err
	}
	number := 1
	if len(archives) > 0 {
		number = archives[len(archives)-1].number + 1
	}
	path := filepath.Join(d.dataDirectory, fmt.Sprintf(archiveNameFormat, number, cause))
	if err := d.fileSystem.CreateDirectory(path); err != nil {
		return "", err
	}
	// The state file moves first. Without its markers, a stale state would look
	// like a moved one, which AdoptState accepts.
	if err := d.moveFile(d.statePath, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	markers, err := d.listMarkers(d.dataDirectory)
	if err != nil {
		return "", err
	}
	for _, found := range markers {
		if err := d.moveFile(found.path, path); err != nil {
			return "", err
		}
	}
	d.logger.Warn("set the saved state aside", "path", path, "cause", cause, "reason", reason)
	if err := d.writeReason(path, reason); err != nil {
		d.logger.Warn("cannot save the reason beside the state", "error", err)
	}
	return path, nil
}

// moveFile durably moves the file at path into directory.
func (d *directories) moveFile(path, directory string) error {
	if err := d.fileSystem.Rename(path, filepath.Join(directory, filepath.Base(path))); err != nil {
		return err
	}
	return errors.Join(d.fileSystem.SyncDirectory(directory), d.fileSystem.SyncDirectory(filepath.Dir(path)))
}

func (d *directories) writeReason(directory, reason string) error {
	file, err := d.fileSystem.CreateFile(filepath.Join(directory, reasonFileName))
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(reason+"\n"), 0)
	return errors.Join(err, file.Close())
}
