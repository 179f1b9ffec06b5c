// Package release applies the releases that the CNI plugin leaves in the spool.
package release

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/platform/wakeup"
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
	runtimeDirectory string
	boot             allocator.Boot
	// While isRecovering, recovered holds the durable entries that have lost their pending ones.
	isRecovering bool
	recovered    []request.Attachment

	// nextPass, which nextPassMutex guards, has not listed the spool yet. It is nil if no caller waits for one.
	nextPassMutex sync.Mutex
	nextPass      func() error
}

// Open returns a Releaser that has not applied anything yet. The daemon calls
// ApplyPending before it serves.
func Open(host Host, runtimeDirectory, dataDirectory string, boot allocator.Boot, logger *slog.Logger) *Releaser {
	releaser := &Releaser{host: host, logger: logger, pending: spool.Locate(runtimeDirectory), runtimeDirectory: runtimeDirectory, boot: boot}
	releaser.logDurableSpoolError(releaser.openDurableSpool(dataDirectory))
	return releaser
}

// ApplyPending applies the spool, and returns once the results are durable.
// The callers that arrive during one pass share the next, so none waits for more than two syncs.
func (r *Releaser) ApplyPending() error {
	r.nextPassMutex.Lock()
	if r.nextPass == nil {
		r.nextPass = sync.OnceValue(r.runPass)
	}
	awaitPass := r.nextPass
	r.nextPassMutex.Unlock()
	return awaitPass()
}

func (r *Releaser) runPass() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.nextPassMutex.Lock()
	r.nextPass = nil
	r.nextPassMutex.Unlock()
	attachments := slices.Clone(r.recovered)
	paths, spoolErr := r.visitEntries(r.pending, func(entry spool.Entry) {
		attachments = append(attachments, request.Attachment{ID: entry.ID, Namespace: allocator.Namespace(entry.Namespace)})
	})
	if len(attachments) > 0 {
		if err := r.host.ReleaseAttachments(attachments); err != nil {
			return err
		}
	}
	if r.isRecovering {
		r.finishRecovery()
	}
	return errors.Join(spoolErr, r.removeEntries(paths))
}

// Run calls ApplyPending repeatedly until ctx is done. It discards restored entries each time, and before it returns.
func (r *Releaser) Run(ctx context.Context) {
	defer r.discardRestoredEntries()
	for wakeup.AwaitTick(ctx, pollInterval) {
		if err := r.ApplyPending(); err != nil {
			r.logger.Error("cannot apply pending releases", "error", err)
		}
		r.discardRestoredEntries()
	}
}
