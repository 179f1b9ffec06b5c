package gate

import (
	"slices"

	"ringlet/internal/core/allocator"
)

// ListUnknownSandboxes returns the paths of the latest scan's sandboxes that no allocation records.
// It also counts the allocations that they may hold: those without a namespace or an interface.
func (g *Gate) ListUnknownSandboxes() (paths []string, unlocatedCount int) {
	scan := g.latest
	allocations, _ := g.local.ListAllocations()
	for _, allocation := range allocations {
		if !allocation.Namespace.IsKnown() && scan.Configured[allocation.Offset] == nil {
			unlocatedCount++
		}
	}
	return scan.SelectUnknownSandboxes(allocations), unlocatedCount
}

// SelectUnknownSandboxes returns the paths of the scan's sandboxes that none of allocations records.
func (s Scan) SelectUnknownSandboxes(allocations []allocator.Allocation) (paths []string) {
	for _, sandbox := range s.Sandboxes {
		if !slices.ContainsFunc(allocations, func(allocation allocator.Allocation) bool { return allocation.Namespace.Matches(sandbox) }) {
			paths = append(paths, sandbox.Path)
		}
	}
	return paths
}
