package release

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/cni/spool"
)

// openDurableSpool links the durable spool of boot into the runtime directory, and recovers
// the entries of the other spools. It recovers those of boot only if their link is missing,
// since the pending spool is otherwise complete.
func (r *Releaser) openDurableSpool(runtimeDirectory, dataDirectory string, boot allocator.Boot) error {
	parent, err := filepath.Abs(filepath.Join(dataDirectory, "releases"))
	if err != nil {
		return err
	}
	directory, link := filepath.Join(parent, strconv.FormatUint(uint64(boot), 16)), string(spool.LocateDurable(runtimeDirectory))
	r.durable = spool.Spool(directory)
	target, _ := os.Readlink(link)
	// Older releases have one spool for all boots.
	err = r.recoverEntries(spool.Spool(parent), 0)
	children, _ := os.ReadDir(parent) // recoverEntries has reported its error.
	for _, child := range children {
		path := filepath.Join(parent, child.Name())
		if childBoot, parseErr := strconv.ParseUint(child.Name(), 16, 64); parseErr == nil && path != directory {
			err = errors.Join(err, r.recoverEntries(spool.Spool(path), allocator.Boot(childBoot)))
			r.recoveredPaths = append(r.recoveredPaths, path)
		}
	}
	if target == directory {
		err = errors.Join(err, r.pruneDurableSpool(nil))
	} else {
		err = errors.Join(err, r.recoverEntries(r.durable, boot), os.RemoveAll(link), os.Symlink(directory, link))
	}
	return errors.Join(err, os.MkdirAll(directory, 0o700))
}

func (r *Releaser) recoverEntries(directory spool.Spool, boot allocator.Boot) error {
	paths, err := r.visitEntries(directory, func(entry spool.Entry) {
		r.recovered = append(r.recovered, request.Attachment{ID: entry.ID, Namespace: allocator.Namespace(entry.Namespace), Origin: &request.Origin{Boot: boot, Uptime: entry.Uptime}})
	})
	r.recoveredPaths = append(r.recoveredPaths, paths...)
	return err
}

func (r *Releaser) removeRecovered() {
	for _, path := range r.recoveredPaths {
		_ = os.Remove(path) // An entry that remains cannot release a later allocation.
	}
	r.recovered, r.recoveredPaths = nil, nil
}

// visitEntries returns the paths of the entries that it has visited or that are malformed.
func (r *Releaser) visitEntries(directory spool.Spool, visit func(spool.Entry)) (visited []string, err error) {
	paths, err := directory.ListPaths()
	for _, path := range paths {
		entry, entryErr := directory.ReadEntry(path)
		if entryErr == nil {
			visit(entry)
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
