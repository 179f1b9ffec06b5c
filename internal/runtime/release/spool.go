package release

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"ringlet/internal/runtime/cni/spool"
)

// openDurableSpool links the durable spool into the runtime directory. Its
// entries count only if that link is missing, as it is after a reboot. Within one
// boot the pending spool is authoritative, so an old copy of the data directory
// cannot release the address of a running container.
func (r *Releaser) openDurableSpool(runtimeDirectory, dataDirectory string, isNewBoot bool) error {
	directory, err := filepath.Abs(filepath.Join(dataDirectory, "releases"))
	if err != nil {
		return err
	}
	r.durable = spool.Spool(directory)
	link := string(spool.LocateDurable(runtimeDirectory))
	if isNewBoot {
		if _, err := r.visitEntries(r.durable, r.pending.Write); err != nil {
			return err
		}
	}
	if target, _ := os.Readlink(link); target != directory {
		if err := errors.Join(os.RemoveAll(link), os.Symlink(directory, link)); err != nil {
			return err
		}
	}
	return errors.Join(os.MkdirAll(directory, 0o700), r.pruneDurableSpool(nil))
}

// visitEntries returns the paths of the entries that visit accepted or that are malformed.
func (r *Releaser) visitEntries(directory spool.Spool, visit func(spool.Entry) error) (visited []string, err error) {
	paths, err := directory.ListPaths()
	for _, path := range paths {
		entry, entryErr := directory.ReadEntry(path)
		if entryErr == nil {
			entryErr = visit(entry)
		}
		if errors.Is(entryErr, spool.ErrMalformed) {
			r.logger.Error("discarding a pending release; garbage collection recovers its address", "error", entryErr)
		} else if entryErr != nil {
			err = entryErr
			continue
		}
		visited = append(visited, path)
	}
	return visited, err
}

// removeEntries removes the durable copies first. Once a pending entry is gone,
// the plugin may allocate its ID again, and a reboot must not release that.
func (r *Releaser) removeEntries(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	if err := r.pruneDurableSpool(paths); err != nil {
		return err
	}
	for _, path := range paths {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	// A plugin that has just timed out may have written another copy.
	return r.pruneDurableSpool(nil)
}

// pruneDurableSpool removes each durable entry whose pending entry is gone or is
// in appliedPaths, which is sorted.
func (r *Releaser) pruneDurableSpool(appliedPaths []string) error {
	paths, err := r.durable.ListPaths()
	if err != nil || len(paths) == 0 {
		return err
	}
	for _, path := range paths {
		pendingPath := filepath.Join(string(r.pending), filepath.Base(path))
		_, isApplied := slices.BinarySearch(appliedPaths, pendingPath)
		if _, err := os.Lstat(pendingPath); isApplied || errors.Is(err, fs.ErrNotExist) {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	return r.durable.Sync()
}
