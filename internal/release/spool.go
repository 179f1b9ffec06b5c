package release

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"ringlet/internal/cni/spool"
)

// openDurableSpool links the durable spool into the runtime directory. Its
// entries count only if that link is missing, as it is after a reboot. Within one
// boot the pending spool is authoritative, so an old copy of the data directory
// cannot release the address of a running container.
func (r *Releaser) openDurableSpool(runtimeDirectory, dataDirectory string) error {
	directory, err := filepath.Abs(filepath.Join(dataDirectory, "releases"))
	if err != nil {
		return err
	}
	r.durable = spool.Spool(directory)
	link := string(spool.LocateDurable(runtimeDirectory))
	if _, err := os.Lstat(link); errors.Is(err, fs.ErrNotExist) {
		if _, err := r.visitEntries(r.durable, r.pending.Write); err != nil {
			return err
		}
	}
	if target, _ := os.Readlink(link); target != directory {
		if err := errors.Join(os.RemoveAll(link), os.Symlink(directory, link)); err != nil {
			return err
		}
	}
	return errors.Join(os.MkdirAll(directory, 0o700), r.pruneDurableSpool())
}

// applySpool returns the paths of the entries that it has applied, and the
// sequence number that must be durable before they are removed.
func (r *Releaser) applySpool() (paths []string, sequence uint64, err error) {
	paths, err = r.visitEntries(r.pending, func(entry spool.Entry) error {
		r.host.RecordRelease(entry.ID)
		if allocation, found := r.host.Allocator().LookupID(entry.ID); found && entry.Namespace.Path != "" {
			holdSequence, err := r.beginHold(allocation, entry.Namespace, 0)
			sequence = max(sequence, holdSequence)
			return err
		}
		sequence, _ = r.host.Allocator().Release(entry.ID)
		return nil
	})
	return paths, sequence, err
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
			r.logger.Error("discarding a pending release; `ringlet gc` recovers its address", "error", entryErr)
		} else if entryErr != nil {
			err = entryErr
			continue
		}
		visited = append(visited, path)
	}
	return visited, err
}

func (r *Releaser) removeEntries(paths []string) error {
	if len(paths) == 0 {
		return nil
	}
	for _, path := range paths {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	return r.pruneDurableSpool()
}

// pruneDurableSpool removes the durable entries that are no longer pending.
func (r *Releaser) pruneDurableSpool() error {
	paths, err := r.durable.ListPaths()
	if err != nil || len(paths) == 0 {
		return err
	}
	for _, path := range paths {
		if _, err := os.Lstat(filepath.Join(string(r.pending), filepath.Base(path))); errors.Is(err, fs.ErrNotExist) {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	return r.durable.Sync()
}
