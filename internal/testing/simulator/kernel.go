package simulator

import (
	"errors"
	"math"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/quarantine"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/request"
)

// Kernel holds the addresses that a script has put on a host's interfaces. No
// container may get one of them, on any host.
type Kernel struct {
	Configured block.Set
	// Hidden holds the addresses of sandboxes, which a scan detects only in a recorded namespace.
	Hidden block.Set
	// Disconnected holds the IDs of the containers whose interface is down.
	Disconnected map[string]bool
	// Sandboxes holds the namespaces that each scan reports as connected without an address.
	Sandboxes []allocator.Namespace
	// ScanDuration is the time from reading Configured to reporting it.
	ScanDuration time.Duration
	// FlowDeletionTime, unless 0, gives each released address a hold of hold.Flows. A transfer ends it, no sooner than this long after the scan.
	FlowDeletionTime time.Duration
	// FailsScans makes each scan incomplete, and read only the recorded namespaces.
	FailsScans bool
	// Restriction is the gate.Scan.Restriction of each scan.
	Restriction string
	// IsSearchPending makes each exhaustive scan end before its descriptor search.
	IsSearchPending bool
	// HostAddresses holds the addresses of the host's own interfaces. Only Cluster.SharedGateways makes an invariant cover them.
	HostAddresses block.Set
	// Network is the configuration of the host's own namespace.
	Network overlap.Network
}

func (k *Kernel) hasAddress(offset block.Offset) bool {
	return k.Configured.Contains(offset) || k.Hidden.Contains(offset)
}

// scanKernel implements gate.Scanner.
func (h *Host) scanKernel(ticket quarantine.Ticket, done func(gate.Scan)) {
	own := allocator.Namespace{Inode: math.MaxUint64}
	scan := gate.Scan{Configured: map[block.Offset][]allocator.Namespace{}, Namespaces: append([]allocator.Namespace{own}, h.Kernel.Sandboxes...), Host: own, Sandboxes: h.Kernel.Sandboxes}
	scan.IsSearchPending, scan.Restriction = ticket.IsExhaustive && h.Kernel.IsSearchPending, h.Kernel.Restriction
	for _, entry := range ticket.Attachable {
		if h.Kernel.hasAddress(entry.Offset) {
			scan.Attached = append(scan.Attached, entry.Offset)
		}
	}
	if h.Kernel.FailsScans {
		scan.Err = errors.New("simulated scan failure")
	} else {
		for _, offset := range h.Kernel.Configured.ToArray() {
			scan.Configured[offset] = []allocator.Namespace{{Inode: 1 + uint64(offset)}}
			scan.Addresses = append(scan.Addresses, h.Node.Replica.Plan().ToAddress(offset))
		}
		for _, offset := range h.Kernel.HostAddresses.ToArray() {
			scan.Configured[offset] = append(scan.Configured[offset], own)
			scan.Addresses = append(scan.Addresses, h.Node.Replica.Plan().ToAddress(offset))
		}
	}
	if h.Kernel.FlowDeletionTime > 0 {
		h.placeFlowHolds(ticket.Gated.CopyIntersection(ticket.Assigned))
	}
	if h.Kernel.ScanDuration == 0 {
		done(scan)
	} else {
		h.loop.AfterFunc(h.Kernel.ScanDuration, func() { done(scan) })
	}
}

// placeFlowHolds stands for package cleanup.
func (h *Host) placeFlowHolds(released *block.Set) {
	if released.IsEmpty() {
		return
	}
	local, listedAt := h.Node.Allocator, h.loop.Now()+h.Kernel.FlowDeletionTime
	setHolds := func(offsets *block.Set, isHeld bool) {
		for _, offset := range offsets.ToArray() {
			local.SetFlowHold(offset, isHeld)
		}
	}
	local.SetFlowDeleter(func(held *block.Set, done func()) {
		h.loop.AfterFunc(max(0, listedAt-h.loop.Now()), func() {
			setHolds(held, false)
			done()
		})
	})
	setHolds(released, true)
}

// SharedGatewayID has the form of the ID under which a host imports an address of its own interfaces.
const SharedGatewayID = "interface/192.0.2.1"

// checkNotConfigured runs when a new container gets offset.
func (h *Host) checkNotConfigured(id string, offset block.Offset) {
	if h.cluster.SharedGateways.Contains(offset) && id != SharedGatewayID {
		h.cluster.ReportViolation(Uniqueness, "%s gave offset %d to %q, but hosts share it as a gateway", h, offset, id)
	}
	for _, other := range h.cluster.Hosts {
		if other.Kernel.hasAddress(offset) {
			h.cluster.ReportViolation(Uniqueness, "%s gave offset %d to %q, but an interface of %s has it", h, offset, id, other)
		}
	}
}

// ClaimInNamespace is Claim for a container whose network namespace is recorded.
func (h *Host) ClaimInNamespace(id string, offset block.Offset, inode uint64) *Call[block.Offset] {
	return h.requestAddress(request.Allocation{ID: id, IsClaim: true, Offset: offset, Attributes: allocator.Attributes{Namespace: allocator.Namespace{Inode: inode}}})
}

func (h *Host) readInterfaces() ([]overlap.Interface, error) {
	return h.Kernel.Network.Interfaces, h.Kernel.Network.Err
}
