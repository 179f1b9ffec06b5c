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
	"ringlet/internal/platform/wakeup"
)

const (
	// A free address keeps its flows for one to two times flowRetention, which batches their deletion.
	// That is less than the default reuse delay, so that a request rarely has flows to delete.
	flowRetention = 10 * time.Second
	// shortFlowRetention replaces flowRetention while released addresses are about to be reused.
	// It must exceed the time between the DEL and the ADD of a network reload.
	shortFlowRetention = 2 * time.Second
	// flowCheckInterval limits how long flows remain after the host has lost their address without a transfer.
	flowCheckInterval = 100 * time.Millisecond
	// listingPauseFactor times a dump's duration is the pause before the next listing on a host with
	// space, whose listings thus take at most a tenth of one processor.
	listingPauseFactor = 9
	// FlowDeletionTimeout limits the wait for a deletion, from a request's arrival or the stop of the daemon.
	FlowDeletionTimeout = time.Second
)

// staleFlows holds the released addresses whose conntrack entries would lead to their next holder.
// The release itself must not delete those: `podman network reload` sends DEL and ADD for a
// running container. Finding them reads the whole table, so they are listed in the background,
// and the request that reuses an address only deletes its list. It is safe for concurrent use.
type staleFlows struct {
	// local has a hold of hold.Flows on each offset of byOffset.
	local      *allocator.Allocator
	table      flowTable
	logger     *slog.Logger
	failureLog rate.Sometimes

	mutex sync.Mutex
	// indexMutex is never held during I/O or a walk, because every request takes it. A change of byOffset needs both.
	indexMutex sync.Mutex
	byOffset   map[block.Offset]*flowOwner
	wakeups    chan struct{}
	// directory, unless empty, has a file for each element of byOffset, so that a crash loses none.
	directory string
}

// flowTable is the kernel's conntrack table.
type flowTable struct {
	listFlows   func([]netip.Addr) (map[netip.Addr][]conntrack.Flow, error)
	deleteFlows func([]conntrack.Flow) error
}

// flowOwner describes the last holder of an address.
type flowOwner struct {
	id        string
	scannedAt time.Time
	// removed is closed when its address leaves staleFlows.
	removed chan struct{}
	// flows is the result of the latest dump, if isListed. Both require the mutex of staleFlows.
	flows    []conntrack.Flow
	isListed bool
	// isLeaving means that a transfer of the address waits for the deletion. It requires that mutex too.
	isLeaving bool
}

func (f *staleFlows) addOwner(offset block.Offset, id string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	added := &flowOwner{id: id, scannedAt: time.Now(), removed: make(chan struct{})}
	if replaced := f.byOffset[offset]; replaced != nil {
		// A waiter needs the deletion of the newer list.
		added.removed, added.isLeaving = replaced.removed, replaced.isLeaving
	}
	f.setOwner(offset, added)
	if f.directory != "" && os.MkdirAll(f.directory, 0o700) == nil {
		// A full runtime directory must not keep the address gated.
		_ = os.WriteFile(f.getPath(offset), []byte(id), 0o600)
	}
}

// setOwner requires the mutex. It deletes the element if owner is nil.
func (f *staleFlows) setOwner(offset block.Offset, owner *flowOwner) {
	f.local.SetFlowHold(offset, owner != nil)
	f.indexMutex.Lock()
	defer f.indexMutex.Unlock()
	switch {
	case owner == nil:
		delete(f.byOffset, offset)
	case len(f.byOffset) == 0:
		f.byOffset = map[block.Offset]*flowOwner{offset: owner}
	default:
		f.byOffset[offset] = owner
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
	if f.byOffset[offset] == owner {
		f.setOwner(offset, nil)
		close(owner.removed)
		if f.directory != "" {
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
	f.requestCheck()
}

func (f *staleFlows) requestCheck() { wakeup.SendSignal(f.wakeups) }

// AwaitFlowDeletion returns once the address of allocation has no flows of another ID, or at deadline.
func (q *Queue) AwaitFlowDeletion(allocation allocator.Allocation, deadline time.Time) {
	f := &q.flows
	f.indexMutex.Lock()
	owner := f.byOffset[allocation.Offset]
	f.indexMutex.Unlock()
	if owner == nil || owner.id == allocation.ID {
		return
	}
	f.mutex.Lock()
	isListed := owner.isListed
	f.mutex.Unlock()
	if isListed {
		go f.deleteListedFlows(map[block.Offset]*flowOwner{allocation.Offset: owner})
	} else {
		f.requestCheck()
	}
	select {
	case <-owner.removed:
	case <-time.After(time.Until(deadline)):
	}
}

// deleteBeforeTransfer implements allocator.FlowDeleter.
func (f *staleFlows) deleteBeforeTransfer(offsets *block.Set, done func()) {
	go func() {
		listed, removals := map[block.Offset]*flowOwner{}, []chan struct{}{}
		f.mutex.Lock()
		for _, offset := range offsets.ToArray() {
			if owner := f.byOffset[offset]; owner != nil {
				owner.isLeaving, removals = true, append(removals, owner.removed)
				if owner.isListed {
					listed[offset] = owner
				}
			}
		}
		f.mutex.Unlock()
		f.deleteListedFlows(listed)
		f.requestCheck()
		for _, removed := range removals {
			<-removed
		}
		done()
	}()
}

// isNearlyFull reports whether released addresses are about to be reused. It requires the mutex.
func (f *staleFlows) isNearlyFull(local *allocator.Allocator) bool {
	return local.Counts().Ready <= len(f.byOffset)
}

// selectDueOwners returns the owners whose flows must end now, and removes those that have their address again.
func (f *staleFlows) selectDueOwners(local *allocator.Allocator) map[block.Offset]*flowOwner {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	due, now := map[block.Offset]*flowOwner{}, time.Now()
	retention := flowRetention
	if f.isNearlyFull(local) {
		retention = shortFlowRetention
	}
	for offset, owner := range f.byOffset {
		if holder, isHeld := local.LookupOffset(offset); isHeld && holder.ID == owner.id {
			f.removeOwner(offset, owner)
		} else if isHeld || owner.isLeaving || now.After(owner.scannedAt.Truncate(retention).Add(2*retention)) || !ownsOffset(local, offset) {
			due[offset] = owner
		}
	}
	return due
}

// needsListing reports whether an owner lacks its list. A host with space waits until pauseEnd.
func (f *staleFlows) needsListing(local *allocator.Allocator, pauseEnd time.Time) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, owner := range f.byOffset {
		if !owner.isListed {
			return f.isNearlyFull(local) || !time.Now().Before(pauseEnd)
		}
	}
	return false
}

func (f *staleFlows) copyOwners() map[block.Offset]*flowOwner {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return maps.Clone(f.byOffset)
}

// listFlows renews the list of every owner with one dump. It repeats none that
// fails, because a kernel without ctnetlink would fail each one.
func (f *staleFlows) listFlows(plan *block.Plan) {
	owners := f.copyOwners()
	flowsByAddress, err := f.table.listFlows(listAddresses(maps.Keys(owners), plan))
	f.logFailure(err)
	flowsByOffset := map[block.Offset][]conntrack.Flow{}
	for address, flows := range flowsByAddress {
		offset, _ := plan.ToOffset(address) // listAddresses has converted it from an offset.
		flowsByOffset[offset] = append(flowsByOffset[offset], flows...)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for offset, owner := range owners {
		owner.flows, owner.isListed = flowsByOffset[offset], true
	}
}

// deleteListedFlows skips an owner that has been removed, since its list may have the next holder's flows.
func (f *staleFlows) deleteListedFlows(owners map[block.Offset]*flowOwner) {
	var flows []conntrack.Flow
	f.mutex.Lock()
	for offset, owner := range owners {
		if f.byOffset[offset] == owner {
			flows = append(flows, owner.flows...)
		}
	}
	f.mutex.Unlock()
	f.logFailure(f.table.deleteFlows(flows))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for offset, owner := range owners {
		f.removeOwner(offset, owner)
	}
}

func (f *staleFlows) logFailure(err error) {
	if err != nil {
		f.failureLog.Do(func() { f.logger.Warn("cannot delete the conntrack entries of released addresses", "error", err) })
	}
}

// DeleteAllFlows runs when the daemon stops. No daemon follows a leave.
func (q *Queue) DeleteAllFlows() error {
	f, local := &q.flows, q.local
	// This spares the flows of each ID that has its address again.
	f.selectDueOwners(local)
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		owners := f.copyOwners()
		f.listFlows(local.Plan())
		f.deleteListedFlows(owners)
	}()
	select {
	case <-finished:
		return nil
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

func (f *staleFlows) runDeletions(ctx context.Context, local *allocator.Allocator) {
	var nextCheck <-chan time.Time
	var pauseEnd time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-f.wakeups:
		case <-nextCheck:
		}
		if due := f.selectDueOwners(local); len(due) > 0 || f.needsListing(local, pauseEnd) {
			startTime := time.Now()
			f.listFlows(local.Plan())
			pauseEnd = time.Now().Add(listingPauseFactor * time.Since(startTime))
			f.deleteListedFlows(due)
			// A request or a transfer may have taken an address during the dump.
			f.deleteListedFlows(f.selectReusedOwners(local))
		}
		nextCheck = nil
		if len(f.copyOwners()) > 0 {
			nextCheck = time.After(flowCheckInterval)
		}
	}
}

// selectReusedOwners returns the listed owners whose address another ID has, or another host awaits.
func (f *staleFlows) selectReusedOwners(local *allocator.Allocator) map[block.Offset]*flowOwner {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reused := map[block.Offset]*flowOwner{}
	for offset, owner := range f.byOffset {
		holder, isHeld := local.LookupOffset(offset)
		if owner.isListed && ((isHeld && holder.ID != owner.id) || (!isHeld && owner.isLeaving)) {
			reused[offset] = owner
		}
	}
	return reused
}
