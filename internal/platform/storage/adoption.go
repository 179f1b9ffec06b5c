package storage

import (
	"errors"
	"fmt"
	"path/filepath"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
)

// ErrAmbiguousAdoption reports that PrepareAdoption needs Options.ArchiveName.
var ErrAmbiguousAdoption = errors.New("nothing was changed, because the data directory holds two states")

// Adoption is the declaration that a state was moved here deliberately, and that no other copy of it will run.
// It holds the locks of the directories until Close. The caller examines its states before Commit.
type Adoption struct {
	// Adopted is the state that comes into use. It is nil if Commit changes no identity.
	Adopted ReplayFunc
	// Replaced holds the other states that have been in use, and that no daemon opens after Commit.
	Replaced []ReplacedState
	// Others holds every other state that the host can find: in the mirror, and in the data directory,
	// the recorded directory and their archives.
	Others []ReplayFunc

	writer *writer
	// steps are the changes that Commit makes, in order.
	steps []func() error
}

// ReplacedState is a state that an Adoption takes out of use.
type ReplacedState struct {
	Replay ReplayFunc
	// DataDirectory is the data-dir with which a daemon runs the state.
	DataDirectory string
}

// PrepareAdoption selects the state to adopt. If Open has already archived the state as moved, it selects
// that archive; if the declaration could also concern the current state, that takes Options.ArchiveName.
// It refuses a state that is corrupt or provably stale, and fails with ErrLocked while the daemon runs.
func PrepareAdoption(options Options) (*Adoption, error) {
	w, err := newWriter(options)
	if err != nil {
		return nil, fmt.Errorf("storage: %w", err)
	}
	adoption := &Adoption{writer: w}
	if err := adoption.planSteps(options); err != nil {
		adoption.Close()
		return nil, fmt.Errorf("storage: %w", err)
	}
	return adoption, nil
}

// Commit carries out the adoption. It does nothing to a state that needs none.
func (a *Adoption) Commit() error {
	for _, step := range a.steps {
		if err := step(); err != nil {
			return fmt.Errorf("storage: %w", err)
		}
	}
	return nil
}

// WriteFile durably creates the file name in the data directory.
func (a *Adoption) WriteFile(name string, content []byte) error {
	return a.writer.WriteFile(filepath.Join(a.writer.DataDirectory, name), content)
}

// Close releases the directories.
func (a *Adoption) Close() { a.writer.closeFiles() }

func (a *Adoption) planSteps(options Options) error {
	w := a.writer
	found, err := w.Observe()
	if err != nil {
		return err
	}
	w.SyncMove(found.Observations)
	if found.Mirror.IsOwn() && provenance.CheckMounted(found.Usage, found.Location) != nil {
		// The declaration concerns the running state, not one that the unmount has uncovered.
		a.steps = append(a.steps, w.adoptMirror)
		return nil
	}
	archivePath, err := w.SelectArchive(options.ArchiveName)
	if err != nil {
		return err
	}
	current := found.DataFiles
	isReadable := current.IsUsable() || current.Cause == provenance.CauseMoved
	isEmpty := current.IsFileMissing || (isReadable && current.Sequence == 0)
	switch {
	case archivePath == "" && current.Cause == provenance.CauseMissing && found.Mirror.IsOwn():
		// In a pod, only the daemon sees that the node's disk is unmounted.
		a.steps = append(a.steps, w.adoptMirror)
		return nil
	case archivePath == "":
	case options.ArchiveName != "" || isEmpty,
		w.hasServedInPlaceOf(current, archivePath) && !mayHaveAllocated(current.Contents, options):
		return a.planArchive(found, archivePath)
	case current.IsUsable():
		return fmt.Errorf("%w: the current state needs no adoption, so start the daemon to keep it; only if the "+
			"state in %s is the one that you moved, and is no clone of another host, add `--set-aside %s`",
			ErrAmbiguousAdoption, archivePath, filepath.Base(archivePath))
	default:
		// A repeated call must not go on to adopt an older archive.
		a.steps = append(a.steps, func() error { return w.SupersedeArchive(archivePath) })
	}
	if current.IsUsable() && provenance.Decide(found.Observations).Err == nil {
		return nil
	}
	if err := a.selectState(found, current, w.DataDirectory); err != nil {
		return err
	}
	a.steps = append(a.steps, func() error { return w.rebindState(current, found.Record) })
	return nil
}

// planArchive replaces the current state with the one at archivePath.
func (a *Adoption) planArchive(found statedir.Findings, archivePath string) error {
	w := a.writer
	archived, err := w.InspectState(archivePath)
	if err != nil {
		return err
	}
	a.Replaced = append(a.Replaced, ReplacedState{found.DataFiles.Contents.VisitEntries, w.DataDirectory})
	if err := a.selectState(found, archived, archivePath); err != nil {
		return err
	}
	a.steps = append(a.steps,
		func() error { return w.TakeFromArchive(archivePath) },
		func() error { return w.rebindState(archived, found.Record) })
	return nil
}

// selectState checks candidate, which is in directory, and lists the states outside the data directory that it
// replaces.
func (a *Adoption) selectState(found statedir.Findings, candidate statedir.Inspection, directory string) error {
	w, recorded := a.writer, found.RecordedFiles
	if err := provenance.CheckAdoption(found.Observations, candidate.Copy); err != nil {
		return fmt.Errorf("cannot adopt the state in %s: %w", directory, err)
	}
	a.Adopted, a.Others = candidate.Contents.VisitEntries, w.listOtherStates(found, directory)
	if recorded.StateID != candidate.StateID && recorded.Sequence > 0 {
		a.Replaced = append(a.Replaced, ReplacedState{recorded.Contents.VisitEntries, found.Record.ResolvedPath})
	}
	mirror := found.Mirror
	isOtherIdentity := mirror.StateID != candidate.StateID && mirror.StateID != found.Data.StateID
	isFork := errors.Is(provenance.Decide(found.Observations).Err, provenance.ErrOtherState) && mirror.IsOwn()
	if mirror.IsValid() && (isOtherIdentity || isFork) {
		a.Replaced = append(a.Replaced, ReplacedState{found.MirrorContents.VisitEntries, found.Usage.Path})
		a.steps = append(a.steps, func() error {
			return w.archiveMirror(found.MirrorContents, provenance.CauseDisplaced,
				"the operator adopted the state in "+directory)
		})
	}
	return nil
}

// listOtherStates returns the value of Adoption.Others for the state in directory. It reads each state at its replay.
func (w *writer) listOtherStates(found statedir.Findings, directory string) []ReplayFunc {
	paths := w.ListStateDirectories(w.DataDirectory)
	if path := found.RecordedLocation.ResolvedPath; path != "" {
		paths = append(paths, w.ListStateDirectories(path)...)
	}
	states := []ReplayFunc{found.MirrorContents.VisitEntries}
	for _, path := range paths {
		if path != directory {
			states = append(states, func(visit func(uint8, []byte) error) error {
				other, _ := w.InspectState(path) // An unreadable state has no entries.
				return other.Contents.VisitEntries(visit)
			})
		}
	}
	return states
}

// hasServedInPlaceOf reports whether a start during this boot archived a state at archivePath, and created current.
// The data directory may since have returned to the path of the archived state.
func (w *writer) hasServedInPlaceOf(current statedir.Inspection, archivePath string) bool {
	archived, err := w.InspectState(archivePath)
	isMoveUndone := current.Cause == provenance.CauseMoved && err == nil && archived.IsUsable()
	return (current.IsUsable() || isMoveUndone) && w.IsFromCurrentBoot(archivePath)
}

// mayHaveAllocated is false only if contents holds the state's whole history, and no allocation is in it.
func mayHaveAllocated(contents logformat.Contents, options Options) bool {
	hasAllocated := contents.SnapshotSequence > 0
	err := contents.VisitEntries(func(kind uint8, _ []byte) error {
		hasAllocated = hasAllocated || (options.IsAllocationEntry != nil && options.IsAllocationEntry(kind))
		return nil
	})
	return hasAllocated || err != nil
}

// adoptMirror restores the running state in the directory under the mount point.
func (w *writer) adoptMirror() error {
	w.AcceptUnmount()
	found, err := w.Observe()
	if err != nil {
		return err
	}
	decision := provenance.Decide(found.Observations)
	if errors.Is(decision.Err, provenance.ErrOtherState) {
		decision.Action, decision.ArchiveData = provenance.Restore, provenance.CauseMoved
	}
	w.isAdopting = true
	recovered, err := w.applyDecision(found, decision)
	return errors.Join(err, recovered.writeError)
}

// rebindState binds adopted to this machine and directory. It leaves no mirror,
// so the next Open reports IntactWithoutMirror and the daemon asks its peers.
func (w *writer) rebindState(adopted statedir.Inspection, record provenance.Record) error {
	w.AcceptUnmount()
	w.isAdopting = true
	if err := w.DiscardVerification(); err != nil {
		return err
	}
	state := splitState(adopted.Contents).continueAt(record.FindStartSequence(adopted.Copy))
	if err := w.rewriteState(state); err != nil {
		return err
	}
	return w.removeMirror()
}
