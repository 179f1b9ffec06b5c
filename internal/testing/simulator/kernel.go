package simulator

import (
	"errors"
	"math"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/overlap"
	"ringlet/internal/protocol/gate"
)

// Kernel holds the addresses that a script has put on a host's interfaces. No
// container may get one of them, on any host.
type Kernel struct {
	Configured block.Set
	// ScanDuration is the time from reading Configured to reporting it.
	ScanDuration time.Duration
	// FailsScans makes each scan incomplete, and find nothing.
	FailsScans bool
	// Network is the configuration of the host's own namespace.
	Network overlap.Network
}

// scanKernel implements gate.Scanner.
func (h *Host) scanKernel(done func(gate.Scan)) {
	own := allocator.Namespace{Inode: math.MaxUint64}
	scan := gate.Scan{Configured: map[block.Offset][]allocator.Namespace{}, Namespaces: []allocator.Namespace{own}, Host: own}
	if h.Kernel.FailsScans {
		scan.Err = errors.New("simulated scan failure")
	} else {
		for _, offset := range h.Kernel.Configured.ToArray() {
			scan.Configured[offset] = []allocator.Namespace{{Inode: 1 + uint64(offset)}}
			scan.Addresses = append(scan.Addresses, h.Node.Replica.Plan().ToAddress(offset))
		}
	}
	if h.Kernel.ScanDuration == 0 {
		done(scan)
	} else {
		h.loop.AfterFunc(h.Kernel.ScanDuration, func() { done(scan) })
	}
}

// checkNotConfigured runs when a new container gets offset.
func (h *Host) checkNotConfigured(id string, offset block.Offset) {
	for _, other := range h.cluster.Hosts {
		if other.Kernel.Configured.Contains(offset) {
			h.cluster.ReportViolation(Uniqueness, "%s gave offset %d to %q, but an interface of %s has it", h, offset, id, other)
		}
	}
}
