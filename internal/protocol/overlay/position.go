package overlay

import "ringlet/internal/core/hostid"

// ComputeFirstPosition returns the position of node on the first cycle of its site. Each unfenced
// member keeps a link to the reachable member with the next higher position.
func ComputeFirstPosition(node hostid.Node) uint64 { return computePosition(node, 0) }
