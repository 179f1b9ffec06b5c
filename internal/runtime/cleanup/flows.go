package cleanup

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/platform/conntrack"
)

const (
	// A free address keeps its flows for one to two times flowRetention, which batches their deletion.
	// That is less than the default reuse delay, so that a request rarely waits for it.
	flowRetention = 10 * time.Second
	// shortFlowRetention replaces flowRetention while released addresses are about to be reused.
	// It must exceed the time between the DEL and the ADD of a network reload.
	shortFlowRetention = 2 * time.Second
	// flowCheckInterval limits how long flows remain after their address has moved to another host.
	flowCheckInterval = 100 * time.Millisecond
	// FlowDeletionTimeout limits the wait for a deletion, from a request's arrival or the stop of the daemon.
	FlowDeletionTimeout = time.Second
)

// staleFlows holds the released addresses whose conntrack entries would lead to their next holder.
// The release itself must not delete those: `podman network reload` sends DEL and ADD for a
// running container, and each deletion reads the whole table. It is safe for concurrent use.
type staleFlows struct {
	mutex    sync.Mutex
	byOffset map[block.Offset]*flowOwner
	wakeups  chan struct{}
	// directory, unless empty, has a file for each element of byOffset, so that a crash loses none.
	directory string
}

// flowOwner describes the last holder of an address.
type flowOwner struct {
	id        string
	scannedAt time.Time
	// removed is closed when it leaves staleFlows.
	removed chan struct{}
}

func (f *staleFlows) addOwner(offset block.Offset, id string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.byOffset) == 0 {
		f.byOffset = map[block.Offset]*flowOwner{}
		f.requestCheck()
	}
	f.byOffset[offset] = &flowOwner{id, time.Now(), make(chan struct{})}
	if f.directory != "" && os.MkdirAll(f.directory, 0o700) == nil {
		// A full runtime directory must not keep the address gated.
		_ = os.WriteFile(f.getPath(offset), []byte(id), 0o600)
	}
}

func (f *staleFlows) cancelDeletion(offset block.Offset) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if owner := f.byOffset[offset]; owner != nil {
		f.removeOwner(offset, owner)
	}
}

// removeOwner requires the mutex. A repeated call does nothing.
func (f *staleFlows) removeOwner(offset block.Offset, owner *flowOwner) {
	if !isClosed(owner.removed) {
		close(owner.removed)
	}
	if f.byOffset[offset] == owner {
		if delete(f.byOffset, offset); f.directory != "" {
			_ = os.Remove(f.getPath(offset))
		}
	}
}

func (f *staleFlows) getPath(offset block.Offset) string {
	return filepath.Join(f.directory, strconv.FormatUint(uint64(offset), 10))
}

// loadOwners restores the owners that an earlier instance has left in directory. It precedes every other call.
func (f *staleFlows) loadOwners(directory string) {
	f.wakeups = make(chan struct{}, 1)
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		if offset, err := strconv.ParseUint(file.Name(), 10, 32); err == nil {
			id, _ := os.ReadFile(filepath.Join(directory, file.Name()))
			f.addOwner(block.Offset(offset), string(id))
		}
	}
	f.directory = directory
}

func (f *staleFlows) requestCheck() {
	select {
	case f.wakeups <- struct{}{}:
	default:
	}
}

// AwaitFlowDeletion returns once the address of allocation has no flows of another ID, or at deadline.
func (q *Queue) AwaitFlowDeletion(allocation allocator.Allocation, deadline time.Time) {
	f := &q.flows
	f.mutex.Lock()
	owner := f.byOffset[allocation.Offset]
	f.mutex.Unlock()
	if owner == nil || owner.id == allocation.ID {
		return
	}
	f.requestCheck()
	select {
	case <-owner.removed:
	case <-time.After(time.Until(deadline)):
	}
}

// selectDueOwners returns the owners whose flows must end now, and removes those that have their address again.
func (f *staleFlows) selectDueOwners(local *allocator.Allocator) map[block.Offset]*flowOwner {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	due, now := map[block.Offset]*flowOwner{}, time.Now()
	retention := flowRetention
	if local.Counts().Ready <= len(f.byOffset) {
		retention = shortFlowRetention
	}
	for offset, owner := range f.byOffset {
		if holder, isHeld := local.LookupOffset(offset); isHeld && holder.ID == owner.id {
			f.removeOwner(offset, owner)
		} else if isHeld || now.After(owner.scannedAt.Truncate(retention).Add(2*retention)) || !ownsOffset(local, offset) {
			due[offset] = owner
		}
	}
	return due
}

// deleteFlows repeats no deletion that fails, because a kernel without ctnetlink would fail each one.
func (f *staleFlows) deleteFlows(owners map[block.Offset]*flowOwner, plan *block.Plan) (remainingCount int, _ error) {
	err := conntrack.DeleteFlows(listAddresses(maps.Keys(owners), plan))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for offset, owner := range owners {
		f.removeOwner(offset, owner)
	}
	return len(f.byOffset), err
}

// DeleteAllFlows runs when the daemon stops. No daemon follows a leave.
func (q *Queue) DeleteAllFlows() error {
	f, local := &q.flows, q.local
	// This spares the flows of each ID that has its address again.
	f.selectDueOwners(local)
	f.mutex.Lock()
	owners := maps.Clone(f.byOffset)
	f.mutex.Unlock()
	result := make(chan error, 1)
	go func() {
		_, err := f.deleteFlows(owners, local.Plan())
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(FlowDeletionTimeout):
		return fmt.Errorf("timeout after %s", FlowDeletionTimeout)
	}
}

// listAddresses returns the addresses of offsets in each family of plan.
func listAddresses(offsets iter.Seq[block.Offset], plan *block.Plan) (addresses []netip.Addr) {
	for offset := range offsets {
		// A loaded offset may be of another cluster's plan.
		if offset >= plan.Size() {
			continue
		}
		addresses = append(addresses, plan.ToAddress(offset))
		if plan.IPv6Prefix.IsValid() {
			addresses = append(addresses, plan.ToIPv6Address(offset))
		}
	}
	return addresses
}

func (f *staleFlows) runDeletions(ctx context.Context, local *allocator.Allocator, logger *slog.Logger) {
	failureLog := rate.Sometimes{Interval: time.Hour}
	var nextCheck <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.wakeups:
		case <-nextCheck:
		}
		remainingCount, err := f.deleteFlows(f.selectDueOwners(local), local.Plan())
		if err != nil {
			failureLog.Do(func() { logger.Warn("cannot delete the conntrack entries of released addresses", "error", err) })
		}
		nextCheck = nil
		if remainingCount > 0 {
			nextCheck = time.After(flowCheckInterval)
		}
	}
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}
