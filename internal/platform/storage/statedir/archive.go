package statedir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"ringlet/internal/core/provenance"
)

const (
	archiveNameFormat = "set-aside-%06d-%s"
	reasonFileName    = "reason.txt"
	// ResetReason is the reason that a reset records, in every release.
	ResetReason = "the operator reset the state"
	// supersededFileName is the name of a state file that is adopted only by the name of its archive.
	supersededFileName = StateFileName + ".superseded"
	// bootFileName holds the ID of the boot in which the state was archived.
	bootFileName = "boot-id"
)

// archive is a subdirectory of the data directory that holds a state that was
// archived. The store never deletes one.
type archive struct {
	number int
	cause  provenance.Cause
	path   string
}

// listArchives returns the archives, oldest first.
func (d *Directories) listArchives() ([]archive, error) { return d.listArchivesIn(d.DataDirectory) }

func (d *Directories) listArchivesIn(dataDirectory string) ([]archive, error) {
	names, err := d.FileSystem.ListDirectory(dataDirectory)
	var archives []archive
	for _, name := range names {
		found := archive{path: filepath.Join(dataDirectory, name)}
		if _, err := fmt.Sscanf(name, archiveNameFormat, &found.number, &found.cause); err == nil {
			archives = append(archives, found)
		}
	}
	return archives, err
}

// wasReset reports whether an archive shows that a reset has ended the state stateID.
func (d *Directories) wasReset(stateID uint64) bool {
	archives, _ := d.listArchives() // An unreadable archive shows nothing.
	return slices.ContainsFunc(archives, func(candidate archive) bool {
		if candidate.cause != provenance.CauseReplaced {
			return false
		}
		archived, _ := d.InspectState(candidate.path)
		return archived.StateID == stateID
	})
}

// FindLatestReset returns the number of the newest archive that a reset has created, or 0.
// It is safe for concurrent use.
func (d *Directories) FindLatestReset() int {
	archives, _ := d.listArchives() // An unreadable archive shows nothing.
	for _, candidate := range slices.Backward(archives) {
		reason, _ := d.FileSystem.ReadFile(filepath.Join(candidate.path, reasonFileName))
		if string(reason) == ResetReason+"\n" {
			return candidate.number
		}
	}
	return 0
}

// AbandonState removes the mirror, so that it cannot restore the state, and
// archives the state. It returns the archive's path.
func (d *Directories) AbandonState(cause provenance.Cause, reason string) (string, error) {
	if err := d.RemoveIfPresent(d.MirrorPath); err != nil {
		return "", err
	}
	if err := d.FileSystem.CreateDirectory(d.DataDirectory); err != nil {
		return "", err
	}
	return d.ArchiveState(cause, reason)
}

// createArchive creates an empty archive and returns its path.
func (d *Directories) createArchive(cause provenance.Cause) (string, error) {
	archives, err := d.listArchives()
	if err != nil {
		return "", err
	}
	number := 1
	if len(archives) > 0 {
		number = archives[len(archives)-1].number + 1
	}
	path := filepath.Join(d.DataDirectory, fmt.Sprintf(archiveNameFormat, number, cause))
	return path, d.FileSystem.CreateDirectory(path)
}

// ArchiveMirror moves the synced state file at sourcePath, which holds the mirror's state,
// to a new archive, and removes the mirror.
func (d *Directories) ArchiveMirror(sourcePath string, cause provenance.Cause, reason string) error {
	path, err := d.createArchive(cause)
	if err != nil {
		return err
	}
	if err := d.renameDurably(sourcePath, filepath.Join(path, StateFileName)); err != nil {
		return err
	}
	d.describeArchive(path, cause, reason)
	return d.RemoveIfPresent(d.MirrorPath)
}

// ArchiveState moves the state to a new archive and returns its path.
func (d *Directories) ArchiveState(cause provenance.Cause, reason string) (string, error) {
	path, err := d.createArchive(cause)
	if err != nil {
		return "", err
	}
	// The state file moves first. Without its markers, a stale state would look
	// like a moved one, which can be adopted.
	if err := d.moveFile(d.StatePath, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	markers, err := d.ListMarkers(d.DataDirectory)
	if err != nil {
		return "", err
	}
	for _, found := range markers {
		if err := d.moveFile(found.Path, path); err != nil {
			return "", err
		}
	}
	d.describeArchive(path, cause, reason)
	return path, nil
}

// moveFile durably moves the file at path into directory.
func (d *Directories) moveFile(path, directory string) error {
	return d.renameDurably(path, filepath.Join(directory, filepath.Base(path)))
}

func (d *Directories) renameDurably(oldPath, newPath string) error {
	if err := d.FileSystem.Rename(oldPath, newPath); err != nil {
		return err
	}
	return errors.Join(d.FileSystem.SyncDirectory(filepath.Dir(newPath)),
		d.FileSystem.SyncDirectory(filepath.Dir(oldPath)))
}

func (d *Directories) describeArchive(path string, cause provenance.Cause, reason string) {
	d.Logger.Warn("set the saved state aside", "path", path, "cause", cause, "reason", reason)
	err := errors.Join(d.WriteFile(filepath.Join(path, reasonFileName), []byte(reason+"\n")),
		d.WriteFile(filepath.Join(path, bootFileName), []byte(d.Machine.BootID)))
	if err != nil {
		d.Logger.Warn("cannot save the reason beside the state", "error", err)
	}
}
