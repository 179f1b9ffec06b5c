package cleanup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/platform/conntrack"
	"ringlet/internal/platform/hostport"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/gate"
)

const (
	// removalTimeout ends a program of the legacy iptables, which can wait for the xtables lock.
	removalTimeout = time.Minute
	// removalWaitTimeout limits the delay of a scan, and so of the other addresses that it passes.
	removalWaitTimeout = 500 * time.Millisecond
)

// staleMappings is the state of the removal of port mappings. Only the scans change it, and they do not overlap.
type staleMappings struct {
	lifetime context.Context
	logger   *slog.Logger
	// repairMutex orders a repair, which restores the mappings of allocated addresses, and the listing that follows a release.
	repairMutex sync.Mutex
	repairer    hostport.Repairer
	// removal is the latest one. Its addresses stay unused while it runs, since it could delete their next holder's mappings.
	removal *mappingRemoval
	// held has the addresses of hold.Cleanup.
	held block.Set

	noticeMutex sync.Mutex
	notice      string
}

type mappingRemoval struct {
	offsets  []block.Offset
	finished chan struct{}
	// err is valid once finished is closed.
	err error
}

// mappingListing holds the addresses to which a port mapping may lead.
type mappingListing struct {
	offsets *block.Set
	// err is not nil if the firewall could not be read.
	err error
}

// listMappedOffsets selects among the addresses that the scan of ticket may make free. Until a
// scan has been complete, that includes those that an earlier daemon has left free.
func (q *Queue) listMappedOffsets(ticket quarantine.Ticket) mappingListing {
	candidates, includesFree := q.mappings.held.Copy(), q.config.OwnsNetworkNamespace && q.local.Counts().IsUnscanned
	if q.config.OwnsNetworkNamespace {
		candidates.Or(&ticket.Gated.Bitmap)
	}
	for _, released := range ticket.Attachable {
		candidates.Add(released.Offset)
	}
	mapped := block.NewSet()
	if candidates.IsEmpty() && !includesFree {
		return mappingListing{offsets: mapped}
	}
	q.mappings.repairMutex.Lock()
	destinations, err := hostport.ListDestinations()
	q.mappings.repairMutex.Unlock()
	if err != nil {
		return mappingListing{candidates, err}
	}
	for _, destination := range destinations {
		offset, isInside := q.local.Plan().ToOffset(destination)
		isFree := includesFree && !ticket.Assigned.Contains(offset) && ownsOffset(q.local, offset)
		if isInside && (candidates.Contains(offset) || isFree) {
			mapped.Add(offset)
		}
	}
	return mappingListing{offsets: mapped}
}

// removeStaleMappings removes the mappings to those addresses of listing that
// scan, which is complete, has not found. It returns those that must stay unused.
func (q *Queue) removeStaleMappings(listing mappingListing, ticket quarantine.Ticket, scan gate.Scan) *block.Set {
	var stale, undecided []block.Offset
	for _, offset := range listing.offsets.ToArray() {
		switch {
		case isFoundInScan(offset, scan):
		// The search may still find the container.
		case scan.IsSearchPending && slices.Contains(ticket.Unlocated, offset):
			undecided = append(undecided, offset)
		// A restricted scan does not show that a container without an allocation is gone.
		case ticket.Gated.Contains(offset) || scan.Restriction == "":
			stale = append(stale, offset)
		}
	}
	err := listing.err
	if err == nil {
		stale, err = q.mappings.awaitRemoval(stale, q.local.Plan())
	}
	q.mappings.setNotice(len(stale), err)
	q.mappings.held.Clear()
	q.mappings.held.AddMany(append(stale, undecided...))
	return q.mappings.held.Copy()
}

// awaitRemoval returns the offsets whose removal has not succeeded within removalWaitTimeout, and the cause.
func (m *staleMappings) awaitRemoval(offsets []block.Offset, plan *block.Plan) (remaining []block.Offset, _ error) {
	errRunning := errors.New("the removal is still running; another program may hold the xtables lock")
	if m.removal != nil && !wakeup.IsClosed(m.removal.finished) {
		return slices.Compact(slices.Sorted(slices.Values(append(offsets, m.removal.offsets...)))), errRunning
	}
	if len(offsets) == 0 {
		return nil, nil
	}
	removal := &mappingRemoval{offsets: offsets, finished: make(chan struct{})}
	m.removal = removal
	go func() {
		defer close(removal.finished)
		removal.err = m.removeMappings(offsets, plan)
	}()
	select {
	case <-time.After(removalWaitTimeout):
		return offsets, errRunning
	case <-removal.finished:
	}
	if removal.err != nil {
		return offsets, removal.err
	}
	return nil, nil
}

// RemoveMappings removes the port mappings to the addresses of offset, whose container has
// been disconnected, and then its flows, which would keep their translation.
func (q *Queue) RemoveMappings(offset block.Offset) error {
	offsets, plan := []block.Offset{offset}, q.local.Plan()
	err := q.mappings.removeMappings(offsets, plan)
	if flowErr := conntrack.DeleteFlows(listAddresses(slices.Values(offsets), plan)); flowErr != nil {
		q.config.Logger.Warn("cannot delete the conntrack entries of a disconnected container", "error", flowErr)
	}
	return err
}

func (m *staleMappings) removeMappings(offsets []block.Offset, plan *block.Plan) error {
	ctx, cancel := context.WithTimeout(m.lifetime, removalTimeout)
	defer cancel()
	return hostport.RemoveMappings(ctx, listAddresses(slices.Values(offsets), plan))
}

func (m *staleMappings) setNotice(addressCount int, cause error) {
	notice := ""
	if addressCount > 0 {
		notice = fmt.Sprintf("%d released addresses stay unused until the published ports of their former containers are removed: %v",
			addressCount, cause)
	}
	m.noticeMutex.Lock()
	defer m.noticeMutex.Unlock()
	if m.notice == "" && notice != "" {
		m.logger.Warn("cannot remove the published ports of released addresses", "count", addressCount, "error", cause)
	}
	m.notice = notice
}

// ListNotices returns the messages for `ringlet status`.
func (q *Queue) ListNotices() []string {
	q.mappings.noticeMutex.Lock()
	defer q.mappings.noticeMutex.Unlock()
	if q.mappings.notice == "" {
		return nil
	}
	return []string{q.mappings.notice}
}
