package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"ringlet/internal/platform/storage/logformat"
)

// Reset archives the state and removes the mirror, so that the next Open
// reports Fresh. It fails with ErrLocked while the daemon runs.
func Reset(options Options) error {
	return runOffline(options, func(w *writer) error {
		_, err := w.abandonState(causeReplaced, "the operator reset the state")
		return err
	})
}

// AdoptState declares that the state was moved here deliberately and that no
// other copy of it will run. If Open has already archived the state as moved,
// AdoptState brings it back, subject to Options.CheckAbandon. It refuses a state
// that is corrupt or provably stale, does nothing to a state that needs no
// adoption, and fails with ErrLocked while the daemon runs.
func AdoptState(options Options) error {
	return runOffline(options, func(w *writer) error {
		current, err := w.inspectState(w.dataDirectory)
		if err != nil {
			return err
		}
		archivePath, err := w.findMovedArchive()
		if err != nil {
			return err
		}
		if archivePath != "" && (current.cause == "" || current.isFileMissing) {
			return w.adoptArchive(archivePath, current, options)
		}
		if current.cause == "" {
			return nil
		}
		if err := w.checkAdoptable(current); err != nil {
			return err
		}
		// A repeated call must not go on to adopt an older archive.
		if archivePath != "" {
			statePath := filepath.Join(archivePath, stateFileName)
			if err := errors.Join(w.fileSystem.Rename(statePath, statePath+".superseded"), w.fileSystem.SyncDirectory(archivePath)); err != nil {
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
	mirror, err := w.readMirror()
	if mirror != nil && mirror.Header.StateID == candidate.contents.Header.StateID &&
		mirror.State.Sequence > candidate.contents.State.Sequence {
		return fmt.Errorf("cannot adopt the state in %s: it is older than the mirror; start the daemon to restore it", w.dataDirectory)
	}
	return err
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
	if entries := current.contents.State.Entries; len(entries) > 0 {
		err := errors.New("it is not empty")
		if options.CheckAbandon != nil {
			err = options.CheckAbandon(func(visit func(uint8, []byte) error) error {
				return logformat.VisitEntries(entries, visit)
			})
		}
		if err != nil {
			return fmt.Errorf("cannot replace the current state with the one in %s: %w", directory, err)
		}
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
	if err := w.rewriteState(contents.Header.StateID, contents.State); err != nil {
		return err
	}
	return errors.Join(w.recordDiskSerial(), w.removeMirror())
}
