package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"ringlet/internal/platform/storage/logformat"
)

// checkContinuedElsewhere refuses data if mirror, which may be nil, shows that its state was continued at another path.
func (d *directories) checkContinuedElsewhere(data inspection, mirror *logformat.Contents, isOwnMirror bool) error {
	if mirror == nil && data.cause == "" {
		return d.checkUnlocatedMirror(data)
	}
	if mirror == nil || isOwnMirror || data.cause != "" ||
		mirror.Header.StateID != data.contents.Header.StateID || mirror.State.Sequence <= data.contents.State.Sequence {
		return nil
	}
	return fmt.Errorf("the state in %s is older than the mirror, because it was continued in %s; set data-dir to that directory. "+
		"If it is lost, rename the older one, start and stop the daemon, and run `ringlet adopt-state`", d.dataDirectory, d.location.Path)
}

// checkUnlocatedMirror refuses data if a mirror that readMirror has rejected holds later entries of its state. An older
// release records no location, so its mirror of another path cannot be validated. But a mirror only has entries that were synced.
func (d *directories) checkUnlocatedMirror(data inspection) error {
	if _, err := d.fileSystem.ReadFileID(filepath.Join(d.mirrorDirectory, locationFileName)); err == nil && d.location == (location{}) {
		return nil // The runtime directory has survived a reboot, after which the peers verify the state.
	}
	content, _ := d.readFile(d.mirrorPath) // readMirror has reported any error.
	if len(content) < mirrorPreambleSize {
		return nil
	}
	mirror, err := logformat.ParsePrefix(content[mirrorPreambleSize:])
	if isNewer := err == nil && mirror.Header.StateID == data.contents.Header.StateID && mirror.State.Sequence > data.contents.State.Sequence; !isNewer {
		return nil
	}
	return fmt.Errorf("the state in %s is older than the mirror %s, because it was continued in another copy; set data-dir to the directory "+
		"that the daemon used last. If that is lost, run `ringlet reset`", d.dataDirectory, d.mirrorPath)
}

// abandonServedState archives the mirror if it holds none of the states of known, subject to Options.CheckAbandon.
func (d *directories) abandonServedState(known ...inspection) error {
	current, err := d.readLocation()
	if err != nil {
		return err
	}
	mirror, isOwnMirror, err := d.readMirror(current)
	for _, state := range known {
		if mirror == nil || mirror.Header.StateID == state.contents.Header.StateID {
			return err
		}
	}
	if err := d.checkAbandon(splitState(mirror).visitEntries); err != nil && isOwnMirror {
		return fmt.Errorf("another state has served during this boot, and the next start sets this one aside for a later adoption: %w", err)
	} else if err != nil {
		return fmt.Errorf("another state has served during this boot: %w. Do that with data-dir set to %s, and then repeat this command unchanged", err, d.location.Path)
	}
	return d.archiveMirror(mirror, causeDisplaced, "the operator adopted the state in "+d.dataDirectory)
}

// checkPreviousDirectory applies Options.CheckAbandon to another state in candidatePath, if moved was written there.
// A state records only a hash of its path, so the caller has to supply the candidate.
func (d *directories) checkPreviousDirectory(moved inspection, candidatePath string) error {
	resolvedPath, _ := filepath.EvalSymlinks(candidatePath) // A missing directory has no state.
	if candidatePath == "" || resolvedPath == "" || hashIdentifier(resolvedPath) != moved.contents.Header.Binding.PathHash {
		return nil
	}
	later, _ := d.inspectState(resolvedPath) // An unreadable state has no entries.
	if later.contents.State.Sequence == 0 || later.contents.Header.StateID == moved.contents.Header.StateID {
		return nil
	}
	if err := d.checkAbandon(stateFrames{snapshot: later.contents.State}.visitEntries); err != nil {
		return fmt.Errorf("another state has served since the move: %w. Do that with data-dir set to %s, and then repeat this command unchanged", err, candidatePath)
	}
	return nil
}

// syncMove makes the operator's move durable at both ends, so that a power loss cannot bring back the previous directory.
func (d *directories) syncMove(current location) {
	for _, path := range []string{current.ResolvedPath, current.Path, d.location.ResolvedPath, d.location.Path} {
		if path == "" {
			continue
		}
		// The previous disk may have failed.
		if err := d.fileSystem.SyncDirectory(filepath.Dir(path)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.logger.Warn("cannot sync the parent of a data directory; run `sync`", "path", path, "error", err)
		}
	}
}
