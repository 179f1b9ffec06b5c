package cleanup

import (
	"context"
	"net/netip"
	"slices"
	"strings"
	"sync"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/hold"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/platform/conntrack"
	"ringlet/internal/platform/hostport"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/runtime/cni"
)

// portmapAudit holds the mappings of portmap to addresses without a local allocation. Only
// a scan that begins after their listing shows that no container has such an address.
type portmapAudit struct {
	mutex sync.Mutex
	// requested holds those for which a scan has been requested, and unfound those whose address it has not found.
	requested, unfound []hostport.PortmapTarget
}

// removeRestoredMappings removes the mappings of portmap that have returned after their address has
// passed the gate, as they do if a saved firewall is restored. During an import, they can be another allocator's.
func (q *Queue) removeRestoredMappings(ctx context.Context) error {
	if !q.config.OwnsNetworkNamespace || q.local.Mode() != allocator.Open {
		return nil
	}
	targets, err := hostport.ListPortmapTargets()
	if err != nil {
		return err
	}
	audit := &q.audit
	audit.mutex.Lock()
	unfound := audit.unfound
	audit.unfound = nil
	audit.mutex.Unlock()
	var stale, unallocated []hostport.PortmapTarget
	for _, target := range targets {
		offset, isInside := q.local.Plan().ToOffset(target.Address)
		holder, isAllocated := q.local.LookupOffset(offset)
		switch {
		// The gate removes the mappings to a quarantined address. No scan looks for a reserved one.
		case !isInside, q.local.HasHold(hold.Quarantined, offset), !isAllocated && q.local.HasHold(hold.Reserved, offset):
		case isAllocated && isOtherContainer(holder, target.ContainerID), !isAllocated && slices.Contains(unfound, target):
			stale = append(stale, target)
		case !isAllocated:
			unallocated = append(unallocated, target)
		}
	}
	audit.mutex.Lock()
	needsScan := slices.ContainsFunc(unallocated, func(target hostport.PortmapTarget) bool { return !slices.Contains(audit.requested, target) })
	audit.requested = unallocated
	audit.mutex.Unlock()
	if needsScan {
		q.local.Quarantine.AwaitScan(func() {})
	}
	if len(stale) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, removalTimeout)
	defer cancel()
	if err := hostport.RemovePortmapTargets(ctx, stale); err != nil {
		return err
	}
	q.config.Logger.Warn("removed published ports of portmap whose containers are gone", "address_count", len(stale))
	addresses := make([]netip.Addr, len(stale))
	for index, target := range stale {
		addresses[index] = target.Address
	}
	return conntrack.DeleteTranslatedUDPFlows(addresses)
}

// isOtherContainer allows for an imported ID that has been abbreviated. The holder of another kind may use portmap under any ID.
func isOtherContainer(holder allocator.Allocation, containerID string) bool {
	attachment, isAttachment := cni.ParseAllocationID(holder.ID)
	return isAttachment && !strings.HasPrefix(containerID, attachment.ContainerID) && !strings.HasPrefix(attachment.ContainerID, containerID)
}

// beginAuditScan precedes a scan, and finishScan takes its result.
func (q *Queue) beginAuditScan(ticket quarantine.Ticket) (finishScan func(gate.Scan)) {
	audit := &q.audit
	audit.mutex.Lock()
	defer audit.mutex.Unlock()
	listed := slices.Clone(audit.requested)
	return func(scan gate.Scan) {
		// Only a scan for AwaitScan covers every namespace.
		if len(ticket.Commands) == 0 || scan.Restriction != "" {
			return
		}
		// A sandbox without an allocation may have any address that the scan has not found.
		allocations, _ := q.local.ListAllocations()
		hasUnknownSandbox := len(scan.SelectUnknownSandboxes(allocations)) > 0
		audit.mutex.Lock()
		defer audit.mutex.Unlock()
		if scan.Err != nil || scan.IsSearchPending {
			audit.requested = nil
			return
		}
		audit.unfound = slices.DeleteFunc(listed, func(target hostport.PortmapTarget) bool {
			offset, _ := q.local.Plan().ToOffset(target.Address) // It was inside.
			return hasUnknownSandbox || isFoundInScan(offset, scan)
		})
	}
}
