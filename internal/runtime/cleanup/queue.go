// Package cleanup removes the kernel state that would lead to the next holder of a released address.
//
// Each released address takes two steps. The scan that would end its quarantine first removes its port
// mappings, and holds it while one remains. Its conntrack entries follow before another
// ID or host gets it. The log makes the first step survive a restart, and a file for each address the second.
// See journal/cleanup-queue.md.
package cleanup

import (
	"context"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/platform/conntrack"
	"ringlet/internal/protocol/gate"
)

// Config configures a Queue.
type Config struct {
	RuntimeDirectory string
	// OwnsNetworkNamespace means that no other daemon shares the firewall and the conntrack table.
	// Otherwise only a recorded namespace shows that the state of an address is this host's.
	OwnsNetworkNamespace bool
	Logger               *slog.Logger
}

// Queue holds the released addresses that await their clean-up. It is safe for concurrent use.
type Queue struct {
	config   Config
	local    *allocator.Allocator
	mappings staleMappings
	flows    staleFlows
	ports    changedPorts
	holders  reservedHolders
	audit    portmapAudit
	// restoredAt is the loop time of the first scan. The addresses that were gated until then come from the log.
	restoredAt time.Duration
}

// Open restores the queue of an earlier daemon. The end of ctx stops the programs that the queue has started.
func Open(ctx context.Context, local *allocator.Allocator, config Config) *Queue {
	queue := &Queue{config: config, local: local}
	queue.mappings.lifetime, queue.mappings.logger = ctx, config.Logger
	queue.ports.wakeups = make(chan struct{}, 1)
	queue.flows.local, queue.flows.table = local, flowTable{conntrack.ListFlows, conntrack.DeleteListedFlows}
	local.SetFlowDeleter(queue.flows.deleteBeforeTransfer)
	queue.flows.logger, queue.flows.failureLog.Interval = config.Logger, time.Hour
	queue.flows.loadOwners(filepath.Join(config.RuntimeDirectory, "stale-flows"))
	queue.holders.loadOffsets(filepath.Join(config.RuntimeDirectory, "reserved-holders"))
	return queue
}

// Run does the work that no scan starts, until ctx is done. The kernel can block it for longer.
func (q *Queue) Run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { q.flows.runDeletions(ctx, q.local) })
	workers.Go(func() { q.ports.runDeletions(ctx) })
	workers.Go(func() { q.runRepairs(ctx) })
	workers.Go(func() { q.followServiceAddresses(ctx) })
	workers.Wait()
}

// BeginScan runs on the event loop at the start of each scan, whose loop time is now.
// It reports whether RunScan may have work for ticket.
func (q *Queue) BeginScan(ticket quarantine.Ticket, now time.Duration) bool {
	if q.restoredAt == 0 {
		q.restoredAt = now
	}
	return q.config.OwnsNetworkNamespace || len(ticket.Located) > 0 || !q.mappings.held.IsEmpty()
}

// RunScan returns the result of readNamespaces, and gives each address that
// still has a port mapping a hold of hold.Cleanup. It runs off the event loop.
func (q *Queue) RunScan(ticket quarantine.Ticket, readNamespaces func() gate.Scan) gate.Scan {
	// A container gets its address before its mappings. So in this order,
	// the scan finds each container that has a listed mapping and still runs.
	mapped, finishAuditScan := q.listMappedOffsets(ticket), q.beginAuditScan(ticket)
	scan := readNamespaces()
	finishAuditScan(scan)
	if scan.Err == nil {
		q.local.SetCleanupHolds(q.removeStaleMappings(mapped, ticket, scan))
	}
	q.queueFlows(ticket, scan)
	return scan
}

// queueFlows adds the addresses that scan is about to pass through the gate to the queue.
func (q *Queue) queueFlows(ticket quarantine.Ticket, scan gate.Scan) {
	gated := ticket.Located
	if q.config.OwnsNetworkNamespace {
		gated = append(q.listUnlocatedAddresses(ticket), gated...)
	}
	held := ticket.Assigned.Copy()
	held.AndNot(&ticket.Gated.Bitmap)
	var passed []block.Offset
	for _, released := range gated {
		_, isAllocated := q.local.LookupOffset(released.Offset)
		switch offset := released.Offset; {
		// An earlier scan may have missed the address, because its search was pending.
		// An address that is allocated again has gone to its returning container, whose new flows must stay.
		case isFoundInScan(offset, scan), isAllocated:
			q.flows.cancelDeletion(offset)
			held.Add(offset)
		// A restart gates addresses again that have long been in use on other hosts, or on the machine that they are reserved for.
		case released.Since <= q.restoredAt && q.local.Plan().IsReserved(offset) && !q.holders.containsOffset(offset):
		case scan.Err == nil && ownsOffset(q.local, offset):
			q.flows.addOwner(offset, released.ReleasedID)
			passed = append(passed, offset)
		}
	}
	if len(passed) > 0 {
		q.flows.requestCheck()
	}
	q.holders.updateOffsets(held, passed, q.local)
}

// listUnlocatedAddresses returns the gated addresses without a recorded namespace, which include those of a restored snapshot.
func (q *Queue) listUnlocatedAddresses(ticket quarantine.Ticket) (gated []quarantine.Entry) {
	for _, offset := range ticket.Unlocated {
		if entry, isGated := q.local.Quarantine.LookupGated(offset); isGated {
			gated = append(gated, entry)
		}
	}
	return gated
}

func isFoundInScan(offset block.Offset, scan gate.Scan) bool {
	return len(scan.Configured[offset]) > 0 || slices.Contains(scan.Attached, offset)
}

func ownsOffset(local *allocator.Allocator, offset block.Offset) bool {
	return local.CountOwned(block.NewSpan(offset, offset+1)) > 0
}
