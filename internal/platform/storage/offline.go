package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"ringlet/internal/platform/storage/logformat"
)

// ErrAmbiguousAdoption reports that AdoptState needs Options.ArchiveName.
var ErrAmbiguousAdoption = errors.New("nothing was changed, because the data directory holds two states")

// Reset archives the state and removes the mirror, so that the next Open
// reports Fresh. It fails with ErrLocked while the daemon runs, and with
// ErrUnmounted while a recorded disk, whose state it would miss, is not mounted, unless Options.IsDiskLost.
func Reset(options Options) error {
	return runOffline(options, func(w *writer) error {
		directory, err := w.readLocation()
		if err == nil && !options.IsDiskLost {
			err = w.checkMountRecords(directory)
		}
		if err != nil {
			return err
		}
		if options.IsDefaultDirectory && !options.IsDiskLost && w.isUnused(directory) {
			return fmt.Errorf("nothing was reset, because no daemon has used %s; pass the daemon's --data-dir", w.dataDirectory)
		}
		data, _ := w.inspectState(w.dataDirectory) // An unreadable state can be reset.
		if err := w.checkRecordedCopy(data, directory); err != nil && !options.IsDiskLost {
			return err
		}
		if _, err := w.abandonState(causeReplaced, resetReason); err != nil {
			return err
		}
		return errors.Join(w.removeIfPresent(filepath.Join(w.mirrorDirectory, locationFileName)), w.removeMountRecords())
	})
}

// isUnused reports whether the data directory is empty, and the runtime directory has no state of it.
func (w *writer) isUnused(directory location) bool {
	if names, err := w.fileSystem.ListDirectory(w.dataDirectory); err != nil || len(names) > 0 || w.location.Path == directory.Path {
		return false
	}
	_, isOwnMirror, err := w.readMirror(directory)
	return err == nil && !isOwnMirror
}

// AdoptState declares that the state was moved here deliberately and that no
// other copy of it will run. If Open has already archived the state as moved,
// AdoptState brings it back, subject to Options.CheckAbandon; if the declaration
// could also concern the current state, that takes Options.ArchiveName. It refuses a
// state that is corrupt or provably stale, does nothing to a state that needs no
// adoption, and fails with ErrLocked while the daemon runs.
func AdoptState(options Options) error {
	return runOffline(options, func(w *writer) error {
		directory, err := w.readLocation()
		if err != nil {
			return err
		}
		w.syncMove(directory)
		mirror, isOwnMirror, err := w.readMirror(directory)
		if err != nil {
			return err
		}
		mountErr := w.checkMounted(directory)
		if mountErr != nil {
			w.isUnmountAccepted = true
			if isOwnMirror {
				// The declaration concerns the running state, not one that the unmount has uncovered.
				w.checkDisplacement = func(_, _ ReplayFunc, _ bool) error { return errors.New("the operator adopted it") }
				recovered, err := w.recoverState()
				return errors.Join(err, recovered.writeError)
			}
		}
		current, err := w.inspectState(w.dataDirectory)
		if err != nil {
			return err
		}
		archivePath, err := w.selectArchive(options.ArchiveName)
		if err != nil {
			return err
		}
		isEmpty := current.isFileMissing || ((current.cause == "" || current.cause == CauseMoved) && current.contents.State.Sequence == 0)
		switch {
		case archivePath == "":
		case options.ArchiveName != "" || isEmpty:
			return w.adoptArchive(archivePath, current, options)
		case (current.cause == "" || w.isMoveUndone(current, archivePath)) && w.isFromCurrentBoot(archivePath) && !mayHaveAllocated(current.contents, options):
			return w.adoptArchive(archivePath, current, options)
		case current.cause == "":
			return fmt.Errorf("%w: the current state needs no adoption, so start the daemon to keep it; only if the state in %s "+
				"is the one that you moved, and is no clone of another host, add `--set-aside %s`", ErrAmbiguousAdoption, archivePath, filepath.Base(archivePath))
		}
		if current.cause == "" && mountErr != nil {
			return fmt.Errorf("cannot adopt the state in %s, which may be an old one from under the mount point: %w", w.dataDirectory, mountErr)
		}
		if current.cause == "" {
			err := errors.Join(w.checkRecordedCopy(current, directory), w.checkContinuedElsewhere(current, mirror, isOwnMirror))
			if err != nil || isOwnMirror || w.checkAdoptedElsewhere(current, directory) == nil {
				return err
			}
			if err := w.checkAdoptedCopyUnchanged(current); err != nil {
				return err
			}
			// This undoes the adoption of another copy, which can have more replicated entries.
			current.contents.State.Sequence += displacementSequenceGap
		}
		if err := w.checkAdoptable(current); err != nil {
			return err
		}
		if err := w.checkPreviousDirectory(current, options.DefaultDirectory); err != nil {
			return err
		}
		if err := w.abandonServedState(current); err != nil {
			return err
		}
		// A repeated call must not go on to adopt an older archive.
		if archivePath != "" {
			statePath := filepath.Join(archivePath, stateFileName)
			if err := errors.Join(w.fileSystem.Rename(statePath, filepath.Join(archivePath, supersededFileName)), w.fileSystem.SyncDirectory(archivePath)); err != nil {
				return err
			}
		}
		return w.rebindState(current.contents)
	})
}

func runOffline(options Options, operation func(*writer) error) error {
	locked, err := lockDirectories(options)
	if err == nil {
		w := &writer{directories: locked}
		defer w.closeFiles()
		err = operation(w)
	}
	if err != nil {
		return fmt.Errorf("storage: %w", err)
	}
	return nil
}

// selectArchive returns the path of the archive name, or "" if it was already adopted.
// For an empty name it returns the result of findMovedArchive.
func (w *writer) selectArchive(name string) (string, error) {
	if name == "" {
		return w.findMovedArchive()
	}
	archives, err := w.listArchives()
	if err != nil {
		return "", err
	}
	index := slices.IndexFunc(archives, func(candidate archive) bool { return filepath.Base(candidate.path) == filepath.Base(name) })
	if index < 0 {
		return "", fmt.Errorf("%s has no set-aside directory %q", w.dataDirectory, name)
	}
	selected := archives[index]
	if selected.cause != CauseMoved && selected.cause != causeDisplaced {
		return "", fmt.Errorf("cannot adopt the state in %s: it was set aside as %s", selected.path, selected.cause)
	}
	names, err := w.fileSystem.ListDirectory(selected.path)
	if slices.Contains(names, supersededFileName) {
		// If this adoption fails, one without a name must still not select the archive.
		if err := w.removeIfPresent(filepath.Join(selected.path, bootFileName)); err != nil {
			return "", err
		}
		return selected.path, w.fileSystem.Rename(filepath.Join(selected.path, supersededFileName), filepath.Join(selected.path, stateFileName))
	}
	if !slices.Contains(names, stateFileName) {
		return "", err
	}
	return selected.path, nil
}

// isMoveUndone reports whether the data directory is back where the archived state was written.
func (w *writer) isMoveUndone(current inspection, archivePath string) bool {
	archived, err := w.inspectState(archivePath)
	return current.cause == CauseMoved && err == nil && archived.cause == ""
}

func (w *writer) isFromCurrentBoot(archivePath string) bool {
	bootID, err := w.readFile(filepath.Join(archivePath, bootFileName))
	return err == nil && string(bootID) == w.machine.BootID
}

// mayHaveAllocated is false only if contents holds the state's whole history, and no allocation is in it.
func mayHaveAllocated(contents logformat.Contents, options Options) bool {
	hasAllocated := contents.SnapshotSequence > 0
	err := logformat.VisitEntries(contents.State.Entries, func(kind uint8, _ []byte) error {
		hasAllocated = hasAllocated || (options.IsAllocationEntry != nil && options.IsAllocationEntry(kind))
		return nil
	})
	return hasAllocated || err != nil
}

// findMovedArchive returns the archive of the last state that was archived if
// its cause was CauseMoved, and "" otherwise.
func (w *writer) findMovedArchive() (string, error) {
	archives, err := w.listArchives()
	if err != nil {
		return "", err
	}
	for _, candidate := range slices.Backward(archives) {
		names, err := w.fileSystem.ListDirectory(candidate.path)
		if err != nil {
			return "", err
		}
		hasState := slices.Contains(names, stateFileName)
		switch {
		case candidate.cause == CauseMoved && hasState:
			return candidate.path, nil
		case candidate.cause == CauseMoved && len(names) > 0:
			return "", nil // It was already adopted or superseded.
		case candidate.cause != causeDisplaced && hasState:
			return "", nil
		}
		// Any other archive may be what an interrupted operation left.
	}
	return "", nil
}

// checkAdoptable refuses a state that is unreadable or known to be outdated.
func (w *writer) checkAdoptable(candidate inspection) error {
	if candidate.cause != "" && candidate.cause != CauseMoved {
		return fmt.Errorf("cannot adopt the state in %s: %s", w.dataDirectory, candidate.reason)
	}
	current, err := w.readLocation()
	if err == nil && w.isUnmountAccepted {
		err = w.checkCopiedFromRecordedDisk(candidate, current)
	}
	if err != nil {
		return err
	}
	mirror, isOwnMirror, err := w.readMirror(current)
	if mirror == nil && err == nil {
		return w.checkUnlocatedMirror(candidate)
	}
	if mirror != nil && mirror.Header.StateID == candidate.contents.Header.StateID &&
		mirror.State.Sequence > candidate.contents.State.Sequence {
		if !isOwnMirror {
			return fmt.Errorf("cannot adopt the state in %s: it is older than the mirror; move %s here again, now that the daemon is stopped",
				w.dataDirectory, w.location.Path)
		}
		return fmt.Errorf("cannot adopt the state in %s: it is older than the mirror; start the daemon to restore it", w.dataDirectory)
	}
	return err
}

// checkLaterStates runs Options.CheckAdoption with the current state, and each readable one that was archived after directory.
func (w *writer) checkLaterStates(directory string, archived inspection, options Options) error {
	archives, err := w.listArchives()
	if err != nil || options.CheckAdoption == nil {
		return err
	}
	for _, candidate := range slices.Backward(append(archives, archive{path: w.dataDirectory})) {
		if candidate.path == directory {
			break
		}
		later, _ := w.inspectState(candidate.path) // An unreadable state has no entries.
		if err := options.CheckAdoption(stateFrames{snapshot: archived.contents.State}.visitEntries, stateFrames{snapshot: later.contents.State}.visitEntries); err != nil {
			return err
		}
	}
	return nil
}

// adoptArchive replaces current with the archived state in directory.
func (w *writer) adoptArchive(directory string, current inspection, options Options) error {
	archived, err := w.inspectState(directory)
	if err != nil {
		return err
	}
	if err := w.checkAdoptable(archived); err != nil {
		return err
	}
	if err := w.checkLaterStates(directory, archived, options); err != nil {
		return fmt.Errorf("cannot adopt the state in %s: %w", directory, err)
	}
	if err := w.checkAbandon(stateFrames{snapshot: current.contents.State}.visitEntries); err != nil {
		return fmt.Errorf("cannot replace the current state with the one in %s: %w", directory, err)
	}
	if err := w.checkPreviousDirectory(archived, options.DefaultDirectory); err != nil {
		return err
	}
	if err := w.abandonServedState(current, archived); err != nil {
		return err
	}
	if _, err := w.abandonState(causeDisplaced, "the operator adopted the state in "+directory); err != nil {
		return err
	}
	// Moving the file, and not copying it, prevents a second adoption of what is
	// by then an outdated state.
	if err := w.moveFile(filepath.Join(directory, stateFileName), w.dataDirectory); err != nil {
		return err
	}
	return w.rebindState(archived.contents)
}

// rebindState binds contents to this machine and directory. It leaves no mirror,
// so the next Open reports IntactWithoutMirror and the daemon asks its peers.
func (w *writer) rebindState(contents logformat.Contents) error {
	if err := w.removeVerification(); err != nil {
		return err
	}
	previous := w.location
	if err := w.rewriteState(splitState(&contents)); err != nil {
		return err
	}
	return errors.Join(w.removeMirror(), w.recordAdoption(previous))
}
