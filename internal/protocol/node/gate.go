package node

import (
	"fmt"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/protocol/refill"
)

// configuredClaimID names the gate's claims, which move an address to this host but allocate nothing.
const configuredClaimID = "configured"

func (n *Node) startGate() {
	n.Allocator.SetBoot(n.config.Boot)
	n.Allocator.Quarantine.SetPassSync(func(sequence uint64) {
		n.config.SyncLog(sequence, func(error) {}) // The store reports its failure itself.
	})
	n.Gate.Start()
	n.releaseVersion1Holds()
}

// drainSpace gives all of the host's space away, including the shared addresses, which are gated.
func (n *Node) drainSpace(done func(error)) {
	owned := block.NewSet()
	for _, offset := range n.Gate.ListSharedOffsets().ToArray() {
		if n.Allocator.CountOwned(block.NewSpan(offset, offset+1)) > 0 {
			owned.Add(offset)
		}
	}
	if owned.IsEmpty() {
		n.Refill.Drain(done)
		return
	}
	n.Allocator.Quarantine.PassShared(owned, func() {
		n.Refill.Drain(func(err error) {
			done(err)
			n.Allocator.Quarantine.AwaitFastScan(func() {}) // After a failure, this gates them again.
		})
	})
}

func (n *Node) claimConfigured(offset block.Offset, done func(error)) {
	id := fmt.Sprintf("%s/%d", configuredClaimID, offset)
	n.Enqueue(refill.Request{
		Request:  allocator.Request{ID: id, IsClaim: true, Offset: offset, SkipsPoolCheck: true},
		Deadline: n.environment.Now() + refill.RequestTimeout,
		Done: func(allocation allocator.Allocation, err error) {
			if allocation.IsNew {
				// The address has left its interface, and passed the gate, during the claim.
				n.Allocator.ReleaseIfUnchanged(id, allocation.Revision)
			}
			done(err)
		},
	})
}
