package release

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"ringlet/internal/core/allocator"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/cni/spool"
)

// openDurableSpool recovers the durable entries if their link is missing, as it is after a reboot.
// The pending spool is otherwise complete. Every release uses the same directory, so that a
// DEL survives an upgrade and a rollback.
func (r *Releaser) openDurableSpool(dataDirectory string) error {
	directory, err := filepath.Abs(filepath.Join(dataDirectory, "releases"))
	if err != nil {
		return err
	}
	r.durable, r.isRecovering = spool.Spool(directory), true
	if target, _ := os.Readlink(string(spool.LocateDurable(r.runtimeDirectory))); target != directory {
		_, err = r.visitEntries(r.durable, func(entry spool.Entry) {
			origin := request.Origin{Boot: allocator.Boot(entry.Boot), Uptime: entry.Uptime}
			r.recovered = append(r.recovered, request.Attachment{ID: entry.ID, Namespace: allocator.Namespace(entry.Namespace), Origin: &origin})
		})
	}
	return err
}

// finishRecovery runs once the releases of the recovered entries are durable.
func (r *Releaser) finishRecovery() {
	r.recovered, r.isRecovering = nil, false
	r.logDurableSpoolError(errors.Join(os.MkdirAll(string(r.durable), 0o700), r.pruneDurableSpool(nil), spool.LinkDurable(r.runtimeDirectory, r.durable, uint64(r.boot))))
}

// discardRestoredEntries removes the durable entries that have no pending entry, as after the restore
// of a backup. It reads the disk without the mutex, so that no request waits for that.
func (r *Releaser) discardRestoredEntries() {
	r.mutex.Lock()
	isRecovering := r.isRecovering
	r.mutex.Unlock()
	if isRecovering {
		return
	}
	if err := r.pruneDurableSpool(nil); err != nil {
		r.logger.Debug("cannot prune the durable spool", "error", err)
	}
}

func (r *Releaser) logDurableSpoolError(err error) {
	if err != nil {
		r.logger.Error("cannot open the durable spool; releases made while the daemon is down may not survive a reboot", "error", err)
	}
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
