package daemon

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/platform/conntrack"
	"ringlet/internal/protocol/gate"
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
	// flowDeletionTimeout limits the wait for a deletion, from a request's arrival or the stop of the instance.
	flowDeletionTimeout = time.Second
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
	// restoredAt is the loop time of the first scan. The addresses that were gated until then come from the log.
	restoredAt time.Duration
	holders    reservedHolders
}

// flowOwner describes the last holder of an address.
type flowOwner struct {
	id        string
	scannedAt time.Time
	// removed is closed when it leaves staleFlows.
	removed chan struct{}
}

// recordRestoration runs at the start of each scan, whose loop time is now.
func (f *staleFlows) recordRestoration(now time.Duration) { f.restoredAt = cmp.Or(f.restoredAt, now) }

// recordScan takes those of gated that scan is about to pass through the gate, and returns their offsets.
func (f *staleFlows) recordScan(gated []allocator.GatedAddress, scan gate.Scan, local *allocator.Allocator) (passed []block.Offset) {
	for _, released := range gated {
		switch offset := released.Offset; {
		// An earlier scan may have missed the address, because its search was pending.
		case isFoundInScan(offset, scan):
			f.mutex.Lock()
			if owner := f.byOffset[offset]; owner != nil {
				f.removeOwner(offset, owner)
			}
			f.mutex.Unlock()
		// A restart gates addresses again that have long been in use on other hosts, or on the machine that they are reserved for.
		case released.Since <= f.restoredAt && local.Plan().IsReserved(offset) && !f.holders.containsOffset(offset):
		case scan.Err == nil && ownsOffset(local, offset):
			f.addOwner(offset, released.ReleasedID)
			passed = append(passed, offset)
		}
	}
	return passed
}

func isFoundInScan(offset block.Offset, scan gate.Scan) bool {
	return len(scan.Configured[offset]) > 0 || slices.Contains(scan.Attached, offset)
}

// listUnlocatedAddresses returns the gated addresses without a recorded namespace, which include those of a restored snapshot.
func listUnlocatedAddresses(ticket allocator.ScanTicket, local *allocator.Allocator) (gated []allocator.GatedAddress) {
	for _, offset := range ticket.Unlocated {
		if entry, isGated := local.LookupGated(offset); isGated {
			gated = append(gated, entry)
		}
	}
	return gated
}

func ownsOffset(local *allocator.Allocator, offset block.Offset) bool {
	return local.CountOwned(block.NewSpan(offset, offset+1)) > 0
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

// awaitDeletion returns once the address of allocation has no flows of another ID, or at deadline.
func (f *staleFlows) awaitDeletion(allocation allocator.Allocation, deadline time.Time) {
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
	err := conntrack.DeleteFlows(listFlowAddresses(owners, plan))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for offset, owner := range owners {
		f.removeOwner(offset, owner)
	}
	return len(f.byOffset), err
}

// deleteAllFlows runs when the instance stops. No daemon follows a leave, and one of an older release
// would leave the files in place until they name the addresses of running containers.
func (f *staleFlows) deleteAllFlows(local *allocator.Allocator) error {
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
	case <-time.After(flowDeletionTimeout):
		return fmt.Errorf("timeout after %s", flowDeletionTimeout)
	}
}

func listFlowAddresses(owners map[block.Offset]*flowOwner, plan *block.Plan) (addresses []netip.Addr) {
	for offset := range owners {
		// A loaded offset may be of another cluster's plan.
		if offset >= plan.Size() {
			continue
		}
		if addresses = append(addresses, plan.ToAddress(offset)); plan.IPv6Prefix.IsValid() {
			addresses = append(addresses, plan.ToIPv6Address(offset))
		}
	}
	return addresses
}

// runFlowDeletion requires the restored state.
func (i *instance) runFlowDeletion() {
	flows, failureLog := &i.runtimes.flows, rate.Sometimes{Interval: time.Hour}
	timer := time.AfterFunc(time.Hour, flows.requestCheck)
	timer.Stop()
	consumeQueue(i.lifetime.Done(), flows.wakeups, func(struct{}) {
		remainingCount, err := flows.deleteFlows(flows.selectDueOwners(i.node.Allocator), i.node.Allocator.Plan())
		if err != nil {
			failureLog.Do(func() { i.logger.Warn("cannot delete the conntrack entries of released addresses", "error", err) })
		}
		if remainingCount > 0 {
			timer.Reset(flowCheckInterval)
		}
	})
}
