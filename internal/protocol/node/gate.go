package node

import (
	"errors"
	"fmt"
	"net/netip"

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

// reserveIfShared follows the claim of offset. The allocation that protects an address of several hosts ends
// with its owner, whose successor may lack the address. The gate repeats the claim.
// The reservation is static, and so keeps the route, because the address may be a virtual IP that has moved here.
func (n *Node) reserveIfShared(offset block.Offset, claimErr error) {
	if holder := new(allocator.RemoteHolderError); !errors.As(claimErr, &holder) || !n.Gate.ListSharedOffsets().Contains(offset) {
		return
	}
	if _, static := n.Replica.Plan().ListUnavailable(); static.Contains(offset) {
		return
	}
	address := n.Replica.Plan().ToAddress(offset)
	n.Planner.RequestChange(block.Change{Reserved: &block.Reservation{Prefix: netip.PrefixFrom(address, address.BitLen()), IsStatic: true}}, func(err error) {
		if err == nil {
			n.environment.Logger.Info("made a static reservation for an address of this host that another host has imported", "address", address)
		}
	})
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
			n.reserveIfShared(offset, err)
		},
	})
}
