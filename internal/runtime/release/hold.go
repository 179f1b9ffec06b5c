package release

import (
	"fmt"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/platform/netns"
)

// HoldPrefix starts the ID of every hold. The whole ID is
// releasing/ADDRESS/INODE/PATH, so the log alone restores a hold.
const HoldPrefix = "releasing/"

// MaxConfigurationDelay exceeds the time that any runtime takes to put a new
// address on an interface.
const MaxConfigurationDelay = 5 * time.Minute

type hold struct {
	address netip.Addr
	// namespace has a zero Inode if its Path is a directory of namespaces.
	namespace netns.Reference
	// earliestEnd is a time on the host's clock.
	earliestEnd time.Duration
	// isAbsenceConclusive means that an invisible namespace is gone: this process
	// has seen it, or the host has rebooted.
	isAbsenceConclusive bool
}

func (h *hold) formatID() string {
	return fmt.Sprintf("%s%s/%d%s", HoldPrefix, h.address, h.namespace.Inode, h.namespace.Path)
}

func parseHoldID(id string) (netns.Reference, bool) {
	rest, hasPrefix := strings.CutPrefix(id, HoldPrefix)
	if !hasPrefix {
		return netns.Reference{}, false
	}
	_, rest, _ = strings.Cut(rest, "/")
	inodeText, path, hasPath := strings.Cut(rest, "/")
	inode, err := strconv.ParseUint(inodeText, 10, 64)
	return netns.Reference{Path: "/" + path, Inode: inode}, hasPath && err == nil
}

// ReleaseWhenUnused durably moves allocation to a hold. The hold ends once no
// namespace in the absolute path directory has the address, but no earlier than
// minAge after the allocation was requested.
func (r *Releaser) ReleaseWhenUnused(allocation allocator.Allocation, directory string, minAge time.Duration) error {
	r.host.RecordRelease(allocation.ID)
	r.mutex.Lock()
	sequence, err := r.beginHold(allocation, netns.Reference{Path: directory}, allocation.RequestedAt+minAge)
	r.mutex.Unlock()
	if err != nil {
		return err
	}
	return r.host.Sync(sequence)
}

// CountHolds returns the number of released addresses that are not free yet.
func (r *Releaser) CountHolds() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.holds)
}

func (r *Releaser) beginHold(allocation allocator.Allocation, namespace netns.Reference, earliestEnd time.Duration) (sequence uint64, err error) {
	added := &hold{address: r.host.Block().ToAddress(allocation.Offset), namespace: namespace, earliestEnd: earliestEnd, isAbsenceConclusive: r.isNewBoot}
	renamed, err := r.host.Allocator().Rename(allocation.ID, allocation.Revision, added.formatID())
	if err != nil {
		return 0, err
	}
	r.holds[renamed.ID] = added
	select {
	case r.holdAdded <- struct{}{}:
	default:
	}
	return renamed.Sequence, nil
}

// indexHolds finds the holds among the allocations.
func (r *Releaser) indexHolds() {
	allocations, _ := r.host.Allocator().ListAllocations()
	for _, allocation := range allocations {
		if namespace, isHold := parseHoldID(allocation.ID); isHold {
			restored := &hold{address: r.host.Block().ToAddress(allocation.Offset), namespace: namespace, isAbsenceConclusive: r.isNewBoot}
			// The minAge of ReleaseWhenUnused is not saved, so the maximum applies.
			if namespace.Inode == 0 && !r.isNewBoot {
				restored.earliestEnd = r.host.Now() + MaxConfigurationDelay
			}
			r.holds[allocation.ID] = restored
		}
	}
}

// endHolds releases each hold whose address has left its namespace. A namespace
// that cannot be inspected keeps its hold until it is gone.
func (r *Releaser) endHolds() (sequence uint64) {
	inspector := newInspector()
	now := r.host.Now()
	for id, candidate := range r.holds {
		if now < candidate.earliestEnd {
			continue
		}
		if isConfigured, err := inspector.isConfigured(candidate); err != nil {
			r.logger.Debug("cannot inspect the network namespace of a hold", "id", id, "error", err)
		} else if !isConfigured {
			sequence, _ = r.host.Allocator().Release(id)
			delete(r.holds, id)
		}
	}
	return sequence
}
