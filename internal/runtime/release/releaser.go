// Package release applies the releases that the CNI plugin leaves in the spool.
package release

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/cni/spool"
)

// pollInterval limits the delay of an entry whose plugin could not notify the daemon.
const pollInterval = 5 * time.Second

// Host is the part of request.Service that a Releaser uses.
type Host interface {
	ReleaseAttachments([]request.Attachment) error
}

// Releaser applies the spool. It is safe for concurrent use.
type Releaser struct {
	host             Host
	logger           *slog.Logger
	mutex            sync.Mutex
	pending, durable spool.Spool
}

// Open returns a Releaser that has not applied anything yet. The daemon calls
// ApplyPending before it serves.
func Open(host Host, runtimeDirectory, dataDirectory string, logger *slog.Logger) *Releaser {
	releaser := &Releaser{host: host, logger: logger, pending: spool.Locate(runtimeDirectory)}
	_, linkErr := os.Lstat(string(spool.LocateDurable(runtimeDirectory)))
	if err := releaser.openDurableSpool(runtimeDirectory, dataDirectory, errors.Is(linkErr, fs.ErrNotExist)); err != nil {
		logger.Error("cannot open the durable spool; releases made while the daemon is down may not survive a reboot", "error", err)
	}
	return releaser
}

// ApplyPending applies the spool, and returns once the results are durable.
func (r *Releaser) ApplyPending() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var attachments []request.Attachment
	paths, spoolErr := r.visitEntries(r.pending, func(entry spool.Entry) error {
		attachments = append(attachments, request.Attachment{ID: entry.ID, NamespaceInode: entry.Namespace.Inode})
		return nil
	})
	if len(attachments) > 0 {
		if err := r.host.ReleaseAttachments(attachments); err != nil {
			return err
		}
	}
	return errors.Join(spoolErr, r.removeEntries(paths))
}

// Run calls ApplyPending repeatedly until ctx is done.
func (r *Releaser) Run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pollInterval):
		}
		if err := r.ApplyPending(); err != nil {
			r.logger.Error("cannot apply pending releases", "error", err)
		}
	}
}
