// Package release applies the releases that container runtimes request.
//
// A runtime may release an address that is still on an interface: ptp and
// macvlan do so on every DEL, and a late release from Docker names the address
// of a later container. Such an address moves to a hold, a durable allocation
// that lasts until the address has left the network namespace.
package release

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/runtime/cni/spool"
)

const (
	// The polling interval is a tenth of the time since the latest hold began,
	// within these limits.
	minPollInterval = 2 * time.Millisecond
	maxPollInterval = 5 * time.Second
)

// Host is the daemon, as a Releaser uses it. Its methods are safe for concurrent use.
type Host interface {
	Allocator() *allocator.Allocator
	Block() block.Block
	// Now returns the time on the allocator's clock.
	Now() time.Duration
	// RecordRelease reports that a runtime has released id, which may hold no address.
	RecordRelease(id string)
	// Sync returns once the log is durable up to sequence.
	Sync(sequence uint64) error
}

// Releaser applies the spool and ends holds. It is safe for concurrent use.
type Releaser struct {
	host             Host
	logger           *slog.Logger
	pending, durable spool.Spool
	holdAdded        chan struct{}

	mutex sync.Mutex
	holds map[string]*hold
	// isNewBoot is true in a boot's first daemon, until its first ApplyPending.
	isNewBoot bool
}

// Open returns a Releaser that has not applied anything yet. The daemon calls
// ApplyPending before it serves.
func Open(host Host, runtimeDirectory, dataDirectory string, logger *slog.Logger) *Releaser {
	_, linkErr := os.Lstat(string(spool.LocateDurable(runtimeDirectory)))
	releaser := &Releaser{
		isNewBoot: errors.Is(linkErr, fs.ErrNotExist),
		host:      host,
		logger:    logger,
		pending:   spool.Locate(runtimeDirectory),
		holdAdded: make(chan struct{}, 1),
		holds:     make(map[string]*hold),
	}
	releaser.indexHolds()
	if err := releaser.openDurableSpool(runtimeDirectory, dataDirectory); err != nil {
		logger.Error("cannot open the durable spool; releases made while the daemon is down may not survive a reboot", "error", err)
	}
	return releaser
}

// ApplyPending applies the spool and ends the holds whose address has left its
// namespace. It returns once the results are durable.
func (r *Releaser) ApplyPending() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	paths, spoolSequence, spoolErr := r.applySpool()
	r.isNewBoot = false
	if sequence := max(spoolSequence, r.endHolds()); sequence > 0 {
		if err := r.host.Sync(sequence); err != nil {
			return err
		}
	}
	return errors.Join(spoolErr, r.removeEntries(paths))
}

// Run calls ApplyPending repeatedly until ctx is done.
func (r *Releaser) Run(ctx context.Context) {
	latestHoldTime := time.Now()
	for {
		interval := maxPollInterval
		if r.CountHolds() > 0 {
			interval = min(max(time.Since(latestHoldTime)/10, minPollInterval), maxPollInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-r.holdAdded:
			latestHoldTime = time.Now()
		case <-time.After(interval):
		}
		if err := r.ApplyPending(); err != nil {
			r.logger.Error("cannot apply pending releases", "error", err)
		}
	}
}
