package node

import (
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/container"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/verification"
)

// migrateState raises a restored state of an earlier release to replica.MinPeerVersion. It runs before any link or
// request, so no other code handles a lower cluster version.
//
// The raise is one log entry, so a crash leaves the old state or the raised one. It needs no agreement, because
// versions merge by maximum. It changes no closure, promise or epoch, so an unfinished recovery of an earlier
// release still blocks takeovers and commands until `ringlet recover` completes it.
func (n *Node) migrateState() error {
	if n.Replica.Genesis() == nil {
		return nil
	}
	return n.Replica.RaiseVersion(replica.MinPeerVersion)
}

// releaseVersion1Holds releases the allocations under which the first release kept released addresses.
// It must follow the start of the gate, which keeps those addresses from now on.
func (n *Node) releaseVersion1Holds() {
	allocations, _ := n.Allocator.ListAllocations()
	for _, allocation := range allocations {
		if allocation.Kind == container.KindVersion1Hold {
			n.Allocator.Release(allocation.ID)
		}
	}
}

// MigrateVersion1Boot attributes the allocations of a log that records no boot to lastBoot, the last boot in which the
// state was verified. It must precede Start. If progress allows allocations, some may be from the current boot, so
// all count as its own.
func (n *Node) MigrateVersion1Boot(lastBoot allocator.Boot, progress verification.Progress) {
	if n.Allocator.GetBoot() == 0 && !progress.Phase.AllowsAllocation() {
		n.Allocator.SetBoot(lastBoot)
	}
}
