package daemon

import (
	"net/netip"

	"ringlet/internal/api"
)

// Allocate implements server.AllocationService.
func (d *Daemon) Allocate(id string, requested netip.Addr) (api.Allocation, error) {
	return d.current.Load().allocate(id, requested)
}

// Release implements server.AllocationService.
func (d *Daemon) Release(id string) error {
	return d.current.Load().release(id)
}

// GetAllocation implements server.AllocationService.
func (d *Daemon) GetAllocation(id string) (api.Allocation, error) {
	return d.current.Load().getAllocation(id)
}

// ListAllocations implements server.AllocationService.
func (d *Daemon) ListAllocations() (api.AllocationList, error) {
	return d.current.Load().listAllocations()
}
