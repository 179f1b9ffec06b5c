package node

import (
	"fmt"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/refill"
)

// configuredClaimID names the gate's claims, which move an address to this host but allocate nothing.
const configuredClaimID = "configured"

func (n *Node) startGate() {
	n.Allocator.SetBoot(n.config.Boot)
	saveAttributes := func(replica.Change) {
		if n.Replica.Supports(replica.FeatureAllocationAttributes) {
			n.Allocator.SaveAttributes()
		}
	}
	saveAttributes(replica.Change{})
	n.Replica.Subscribe(saveAttributes)
	n.Gate.Start()
}

func (n *Node) claimConfigured(offset block.Offset, done func(error)) {
	id := fmt.Sprintf("%s/%d", configuredClaimID, offset)
	n.Enqueue(refill.Request{
		ID: id, IsClaim: true, Offset: offset, Deadline: n.environment.Now() + refill.RequestTimeout,
		Done: func(allocation allocator.Allocation, err error) {
			if allocation.IsNew {
				// The address has left its interface, and passed the gate, during the claim.
				n.Allocator.ReleaseIfUnchanged(id, allocation.Revision)
			}
			done(err)
		},
	})
}
