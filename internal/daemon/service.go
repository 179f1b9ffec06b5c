package daemon

import (
	"net/netip"
	"time"

	"ringlet/internal/api"
)

// Allocate implements apiserver.AllocationService.
func (d *Daemon) Allocate(id string, requested netip.Addr) (api.Allocation, error) {
	startTime := time.Now()
	allocation, err := d.current.Load().allocate(id, requested)
	d.metrics.recordAllocation(time.Since(startTime), allocation.Waited, err)
	return allocation, err
}

// Release implements apiserver.AllocationService.
func (d *Daemon) Release(id string) error {
	err := d.current.Load().release(id)
	d.metrics.recordRelease(err)
	return err
}

// GetAllocation implements apiserver.AllocationService.
func (d *Daemon) GetAllocation(id string) (api.Allocation, error) {
	return d.current.Load().getAllocation(id)
}

// ListAllocations implements apiserver.AllocationService.
func (d *Daemon) ListAllocations() (api.AllocationList, error) {
	return d.current.Load().listAllocations()
}
