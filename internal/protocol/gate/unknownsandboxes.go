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
	for _, sandbox := range scan.Sandboxes {
		if !slices.ContainsFunc(allocations, func(allocation allocator.Allocation) bool { return allocation.Namespace.Matches(sandbox) }) {
			paths = append(paths, sandbox.Path)
		}
	}
	for _, allocation := range allocations {
		if !allocation.Namespace.IsKnown() && scan.Configured[allocation.Offset] == nil {
			unlocatedCount++
		}
	}
	return paths, unlocatedCount
}
