package daemon

import (
	"fmt"
	"path/filepath"
	"strings"
	"sync"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/runtime/cni/portrecord"
	"ringlet/internal/runtime/release"
)

// prepareCleanup precedes the first scan.
func (i *instance) prepareCleanup() {
	directory := i.config.Storage.RuntimeDirectory
	i.runtimes.getPortRemover = sync.OnceValue(func() *release.PortRemover { return release.NewPortRemover(directory, i.node.Allocator) })
	i.runtimes.flows.loadOwners(filepath.Join(directory, "stale-flows"))
	i.runtimes.flows.holders.loadOffsets(filepath.Join(directory, "reserved-holders"))
}

// ownsNetworkNamespace reports whether the settings rule out that another daemon shares the conntrack table.
func (i *instance) ownsNetworkNamespace() bool {
	return strings.EqualFold(i.config.Runtimes.Scan, "all") || i.config.InstallRoutes.IsEnabled() || i.config.Masquerades
}

// cleanUpPassingAddresses handles the flows and port mappings that would lead to the next holder
// of each address that scan is about to pass through the gate. It runs off the event loop.
func (i *instance) cleanUpPassingAddresses(ticket allocator.ScanTicket, scan gate.Scan) {
	local, gated := i.node.Allocator, ticket.Located
	// In a shared table, only a recorded namespace shows that a flow is this host's.
	if i.ownsNetworkNamespace() {
		gated = append(listUnlocatedAddresses(ticket, local), gated...)
	}
	passed := i.runtimes.flows.recordScan(gated, scan, local)
	held := ticket.Assigned.Copy()
	held.AndNot(&ticket.Gated.Bitmap)
	for _, released := range gated {
		if isFoundInScan(released.Offset, scan) {
			held.Add(released.Offset)
		}
	}
	i.runtimes.flows.holders.updateOffsets(held, passed, local)

	offsetByPath := map[portrecord.PendingDelete]block.Offset{}
	for _, released := range ticket.Located {
		if scan.Err == nil && !isFoundInScan(released.Offset, scan) {
			offsetByPath[portrecord.LocatePendingDelete(i.config.Storage.RuntimeDirectory, released.ReleasedID, local.Plan().ToAddress(released.Offset))] = released.Offset
		}
	}
	i.runtimes.getPortRemover().AwaitRemoval(offsetByPath)
}

func (i *instance) reportPortRemovals(overview *api.Overview) {
	if count := i.runtimes.getPortRemover().CountDelayedAddresses(); count > 0 {
		overview.Notices = append(overview.Notices, fmt.Sprintf("%d free addresses cannot move to another host, and this host cannot leave, "+
			"until portmap has removed the published ports of their former containers; see the log, and check that iptables and nft work", count))
	}
}

// startEmptyScan is the gate.Scanner of --scan off.
func (i *instance) startEmptyScan(ticket allocator.ScanTicket, done func(gate.Scan)) {
	scan := gate.Scan{Restriction: gate.DisabledRestriction}
	i.runtimes.flows.recordRestoration(i.loop.Now())
	if len(ticket.Located) == 0 && !i.ownsNetworkNamespace() {
		done(scan)
		return
	}
	// The instance does not wait for this goroutine, which the kernel can block.
	go func() {
		i.cleanUpPassingAddresses(ticket, scan)
		i.loop.Post(func() { done(scan) })
	}()
}
