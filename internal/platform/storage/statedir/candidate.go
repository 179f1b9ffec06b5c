package statedir

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"ringlet/internal/core/provenance"
)

// SelectArchive returns the path of the archive name, or "" if its state was already adopted.
// For an empty name it returns the archive of the last state that was archived, if that was a moved one.
func (d *Directories) SelectArchive(name string) (string, error) {
	archives, err := d.listArchives()
	if err != nil {
		return "", err
	}
	if name == "" {
		return d.findMovedArchive(archives)
	}
	index := slices.IndexFunc(archives, func(candidate archive) bool {
		return filepath.Base(candidate.path) == filepath.Base(name)
	})
	if index < 0 {
		return "", fmt.Errorf("%s has no set-aside directory %q", d.DataDirectory, name)
	}
	path, cause := archives[index].path, archives[index].cause
	if cause != provenance.CauseMoved && cause != provenance.CauseDisplaced {
		return "", fmt.Errorf("cannot adopt the state in %s: it was set aside as %s", path, cause)
	}
	names, err := d.FileSystem.ListDirectory(path)
	if slices.Contains(names, supersededFileName) {
		// If this adoption fails, one without a name must still not select the archive.
		if err := d.RemoveIfPresent(filepath.Join(path, bootFileName)); err != nil {
			return "", err
		}
		return path, d.FileSystem.Rename(filepath.Join(path, supersededFileName), filepath.Join(path, StateFileName))
	}
	if !slices.Contains(names, StateFileName) {
		return "", err
	}
	return path, nil
}

func (d *Directories) findMovedArchive(archives []archive) (string, error) {
	for _, candidate := range slices.Backward(archives) {
		names, err := d.FileSystem.ListDirectory(candidate.path)
		if err != nil {
			return "", err
		}
		hasState := slices.Contains(names, StateFileName)
		switch {
		case candidate.cause == provenance.CauseMoved && hasState:
			return candidate.path, nil
		case candidate.cause == provenance.CauseMoved && len(names) > 0:
			return "", nil // It was already adopted or superseded.
		case candidate.cause != provenance.CauseDisplaced && hasState:
			return "", nil
		}
		// Any other archive may be what an interrupted operation left.
	}
	return "", nil
}

// IsFromCurrentBoot reports whether the archive at archivePath was created during this boot.
func (d *Directories) IsFromCurrentBoot(archivePath string) bool {
	bootID, err := d.FileSystem.ReadFile(filepath.Join(archivePath, bootFileName))
	return err == nil && string(bootID) == d.Machine.BootID
}

// ListStateDirectories returns dataDirectory and its archives. Unreadable archives are omitted.
func (d *Directories) ListStateDirectories(dataDirectory string) []string {
	archives, _ := d.listArchivesIn(dataDirectory)
	paths := []string{dataDirectory}
	for _, candidate := range archives {
		paths = append(paths, candidate.path)
	}
	return paths
}

// SupersedeArchive keeps SelectArchive from returning archivePath for an empty name.
func (d *Directories) SupersedeArchive(archivePath string) error {
	return d.renameDurably(filepath.Join(archivePath, StateFileName), filepath.Join(archivePath, supersededFileName))
}

// TakeFromArchive archives the current state, and moves the state file at archivePath to the data directory.
// Moving the file, and not copying it, prevents a second adoption of what is by then an outdated state.
func (d *Directories) TakeFromArchive(archivePath string) error {
	_, err := d.AbandonState(provenance.CauseDisplaced, "the operator adopted the state in "+archivePath)
	if err != nil {
		return err
	}
	return d.moveFile(filepath.Join(archivePath, StateFileName), d.DataDirectory)
}

// SyncMove makes the operator's move durable at both ends, so that a power loss cannot bring back the previous
// directory.
func (d *Directories) SyncMove(o provenance.Observations) {
	for _, path := range []string{o.Location.ResolvedPath, o.Location.Path, o.Usage.ResolvedPath, o.Usage.Path} {
		if path == "" {
			continue
		}
		// The previous disk may have failed.
		if err := d.FileSystem.SyncDirectory(filepath.Dir(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.Logger.Warn("cannot sync the parent of a data directory; run `sync`", "path", path, "error", err)
		}
	}
}
