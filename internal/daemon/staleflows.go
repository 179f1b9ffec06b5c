package daemon

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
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
	// flowDeletionTimeout limits the wait for a deletion, from a request's arrival or the end of a leave.
	flowDeletionTimeout = time.Second
)

// staleFlows holds the released addresses whose conntrack entries would lead to their next holder.
// The release itself must not delete those: `podman network reload` sends DEL and ADD for a
// running container, and each deletion reads the whole table. It is safe for concurrent use.
type staleFlows struct {
	mutex    sync.Mutex
	byOffset map[block.Offset]*flowOwner
	wakeups  chan struct{}
}

// flowOwner describes the last holder of an address.
type flowOwner struct {
	id        string
	scannedAt time.Time
	// removed is closed when it leaves staleFlows.
	removed chan struct{}
}

// recordScan takes those of gated that scan is about to pass through the gate.
func (f *staleFlows) recordScan(gated []allocator.GatedAddress, scan gate.Scan, local *allocator.Allocator) {
	for _, released := range gated {
		switch offset := released.Offset; {
		// An earlier scan may have missed the address, because its search was pending.
		case len(scan.Configured[offset]) > 0 || slices.Contains(scan.Attached, offset):
			f.mutex.Lock()
			delete(f.byOffset, offset)
			f.mutex.Unlock()
		// A restart gates addresses again that have long been in use on other hosts.
		case scan.Err == nil && ownsOffset(local, offset):
			f.addOwner(offset, released.ReleasedID)
		}
	}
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
}

// removeOwner requires the mutex.
func (f *staleFlows) removeOwner(offset block.Offset, owner *flowOwner) {
	if close(owner.removed); f.byOffset[offset] == owner {
		delete(f.byOffset, offset)
	}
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

// deleteDueFlows repeats no deletion that fails, because a kernel without ctnetlink would fail each one.
func (f *staleFlows) deleteDueFlows(local *allocator.Allocator) (remainingCount int, _ error) {
	due := f.selectDueOwners(local)
	err := conntrack.DeleteFlows(listFlowAddresses(due, local.Plan()))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for offset, owner := range due {
		f.removeOwner(offset, owner)
	}
	return len(f.byOffset), err
}

// deleteAllFlows follows a leave, after which no daemon on this host would delete them.
func (f *staleFlows) deleteAllFlows(plan *block.Plan) error {
	f.mutex.Lock()
	addresses := listFlowAddresses(f.byOffset, plan)
	f.mutex.Unlock()
	result := make(chan error, 1)
	go func() { result <- conntrack.DeleteFlows(addresses) }()
	select {
	case err := <-result:
		return err
	case <-time.After(flowDeletionTimeout):
		return fmt.Errorf("timeout after %s", flowDeletionTimeout)
	}
}

func listFlowAddresses(owners map[block.Offset]*flowOwner, plan *block.Plan) (addresses []netip.Addr) {
	for offset := range owners {
		if addresses = append(addresses, plan.ToAddress(offset)); plan.IPv6Prefix.IsValid() {
			addresses = append(addresses, plan.ToIPv6Address(offset))
		}
	}
	return addresses
}

// startFlowDeletion returns scanner, which may be nil, extended by recordScan.
func (i *instance) startFlowDeletion(scanner gate.Scanner) gate.Scanner {
	if scanner == nil {
		return nil
	}
	i.runtimes.flows.wakeups = make(chan struct{}, 1)
	// The instance does not wait for this goroutine, which the kernel can block.
	go i.runFlowDeletion()
	return func(ticket allocator.ScanTicket, done func(gate.Scan)) {
		scanner(ticket, func(scan gate.Scan) {
			gated := ticket.Located
			// With --scan peers, other daemons share the conntrack table, so only a namespace shows that a flow is this host's.
			if strings.EqualFold(i.config.Runtimes.Scan, "all") {
				gated = append(listUnlocatedAddresses(ticket, i.node.Allocator), gated...)
			}
			i.runtimes.flows.recordScan(gated, scan, i.node.Allocator)
			done(scan)
		})
	}
}

func (i *instance) runFlowDeletion() {
	flows, failureLog := &i.runtimes.flows, rate.Sometimes{Interval: time.Hour}
	timer := time.AfterFunc(time.Hour, flows.requestCheck)
	timer.Stop()
	consumeQueue(i.lifetime.Done(), flows.wakeups, func(struct{}) {
		remainingCount, err := flows.deleteDueFlows(i.node.Allocator)
		if err != nil {
			failureLog.Do(func() { i.logger.Warn("cannot delete the conntrack entries of released addresses", "error", err) })
		}
		if remainingCount > 0 {
			timer.Reset(flowCheckInterval)
		}
	})
}
