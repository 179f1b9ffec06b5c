package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"ringlet/internal/platform/storage/logformat"
)

const (
	archiveNameFormat = "set-aside-%06d-%s"
	reasonFileName    = "reason.txt"
	// resetReason is the reason that Reset records, in every release.
	resetReason = "the operator reset the state"
	// supersededFileName is the name of a state file that AdoptState takes only with Options.ArchiveName.
	supersededFileName = stateFileName + ".superseded"
	// bootFileName holds the ID of the boot in which the state was archived.
	bootFileName = "boot-id"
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

// wasReset reports whether an archive shows that Reset has ended the state stateID.
func (d *directories) wasReset(stateID uint64) bool {
	archives, _ := d.listArchives() // An unreadable archive shows nothing.
	return slices.ContainsFunc(archives, func(candidate archive) bool {
		if candidate.cause != causeReplaced {
			return false
		}
		archived, _ := d.inspectState(candidate.path)
		return archived.contents.Header.StateID == stateID
	})
}

// FindLatestReset returns the number of the newest archive that Reset has created, or 0.
func (s *Store) FindLatestReset() int {
	archives, _ := s.writer.listArchives() // An unreadable archive shows nothing.
	for _, candidate := range slices.Backward(archives) {
		if reason, _ := s.writer.readFile(filepath.Join(candidate.path, reasonFileName)); string(reason) == resetReason+"\n" {
			return candidate.number
		}
	}
	return 0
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

// createArchive creates an empty archive and returns its path.
func (d *directories) createArchive(cause Cause) (string, error) {
	archives, err := d.listArchives()
	if err != nil {
		return "", err
	}
	number := 1
	if len(archives) > 0 {
		number = archives[len(archives)-1].number + 1
	}
	path := filepath.Join(d.dataDirectory, fmt.Sprintf(archiveNameFormat, number, cause))
	return path, d.fileSystem.CreateDirectory(path)
}

// archiveMirror moves the state in mirror to a new archive.
func (d *directories) archiveMirror(mirror *logformat.Contents, cause Cause, reason string) error {
	log, err := d.createLogFile(mirror.Header, mirror.State, logformat.Frame{})
	if err != nil {
		return err
	}
	defer d.discardFile(log.frameFile)
	path, err := d.createArchive(cause)
	if err != nil {
		return err
	}
	if err := errors.Join(d.fileSystem.Rename(log.temporaryPath, filepath.Join(path, stateFileName)), d.fileSystem.SyncDirectory(path)); err != nil {
		return err
	}
	d.describeArchive(path, cause, reason)
	return d.removeIfPresent(d.mirrorPath)
}

// archiveState moves the state to a new archive and returns its path.
func (d *directories) archiveState(cause Cause, reason string) (string, error) {
	path, err := d.createArchive(cause)
	if err != nil {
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
	d.describeArchive(path, cause, reason)
	return path, nil
}

// moveFile durably moves the file at path into directory.
func (d *directories) moveFile(path, directory string) error {
	if err := d.fileSystem.Rename(path, filepath.Join(directory, filepath.Base(path))); err != nil {
		return err
	}
	return errors.Join(d.fileSystem.SyncDirectory(directory), d.fileSystem.SyncDirectory(filepath.Dir(path)))
}

func (d *directories) describeArchive(path string, cause Cause, reason string) {
	d.logger.Warn("set the saved state aside", "path", path, "cause", cause, "reason", reason)
	err := errors.Join(d.writeFile(path, reasonFileName, []byte(reason+"\n")), d.writeFile(path, bootFileName, []byte(d.machine.BootID)))
	if err != nil {
		d.logger.Warn("cannot save the reason beside the state", "error", err)
	}
}
