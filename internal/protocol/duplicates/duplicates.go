// Package duplicates ends the traffic of one of two containers that have the same address, which follows
// only a broken assumption. model/duplicates checks its rules.
//
// A host that holds an address without owning it claims the address from the ring's owner. If a connected
// container has it there too, the owner replies with a Proof, and the claimant disconnects its container.
// The owner's container stays, because the routes lead to it.
package duplicates

import (
	"net/netip"
	"slices"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/refill/transfer"
)

// Container is a local allocation with the network namespaces that may have its address.
type Container struct {
	allocator.Allocation
	// Addresses holds its address of each family of the plan. It may have either one alone.
	Addresses  []netip.Addr
	Namespaces []allocator.Namespace
}

// Interfaces reads and changes the network interfaces of containers. Its calls take effect in
// order, and each calls done on the event loop.
type Interfaces interface {
	// IsConnected reports whether container has its address on an interface that can send.
	IsConnected(container Container, done func(isConnected bool))
	// Disconnect sets the interfaces with container's address down. isFound is false if there is none.
	Disconnect(container Container, done func(isFound bool, err error))
}

// Proof states that the ring at Version names the sender as the owner of Offset, and that the
// sender's container was connected with that address after a claim had arrived.
type Proof struct {
	Offset  block.Offset `cbor:"1,keyasint"`
	Version ring.Version `cbor:"2,keyasint"`
	// Holder describes the sender's container.
	Holder string `cbor:"3,keyasint"`
}

// Resolver is both sides of the exchange. It may be used only on the event loop.
type Resolver struct {
	host       *transfer.Host
	gate       *gate.Gate
	interfaces Interfaces
	// claimed holds the allocations of the latest claims, which were sent from claimedAt on.
	claimed   []allocator.Allocation
	claimedAt time.Duration
}

// NewResolver returns a Resolver that proves and disconnects nothing if interfaces is nil.
func NewResolver(host *transfer.Host, scans *gate.Gate, interfaces Interfaces) *Resolver {
	return &Resolver{host: host, gate: scans, interfaces: interfaces}
}

// RecordClaim notes that the host claims the addresses of unowned now.
func (r *Resolver) RecordClaim(unowned []allocator.Allocation) {
	r.claimed, r.claimedAt = unowned, r.host.Now()
}

// ProveHolder calls send if this host owns offset, and a connected container has that address.
func (r *Resolver) ProveHolder(offset block.Offset, send func(Proof)) {
	allocation, isHeld := r.host.Allocator.LookupOffset(offset)
	record := r.host.State.Ring().Lookup(offset)
	if !isHeld || record.Owner != r.host.Member.Self() {
		return
	}
	r.locateContainer(allocation, func(container Container) {
		r.interfaces.IsConnected(container, func(isConnected bool) {
			if isConnected && r.isUnchanged(allocation, record.Version) {
				r.host.Counters.Increment("duplicates.proofs_sent")
				send(Proof{offset, record.Version, allocator.DescribeHolder(allocation.Name, allocation.ID)})
			}
		})
	})
}

// HandleProof disconnects the local container if proof answers its latest claim. claimedAt is the time in the reply.
func (r *Resolver) HandleProof(from hostid.Node, hostName string, claimedAt time.Duration, proof Proof) {
	index := slices.IndexFunc(r.claimed, func(claimed allocator.Allocation) bool { return claimed.Offset == proof.Offset })
	if index < 0 || claimedAt < r.claimedAt || claimedAt > r.host.Now() {
		return
	}
	allocation := r.claimed[index]
	r.locateContainer(allocation, func(container Container) {
		if !r.isUnchanged(allocation, proof.Version) || r.host.State.Ring().Lookup(proof.Offset).Owner.Node != from {
			return
		}
		r.interfaces.Disconnect(container, func(isFound bool, err error) {
			if err != nil {
				r.host.Logger.Error("cannot disconnect a container whose address another host's container has too",
					"container", allocation.ID, "other_host", hostName, "other_container", proof.Holder, "error", err)
			} else if isFound {
				r.host.Owner.RecordDisconnection(allocation, hostName, proof.Holder)
			}
		})
	})
}

// isUnchanged reports whether allocation still exists, and the ring has its address at version.
func (r *Resolver) isUnchanged(allocation allocator.Allocation, version ring.Version) bool {
	current, isHeld := r.host.Allocator.LookupOffset(allocation.Offset)
	return isHeld && current.FirstRevision == allocation.FirstRevision &&
		r.host.State.Ring().Lookup(allocation.Offset).Version == version
}

// locateContainer passes on the recorded namespace of allocation, or else those in which a new scan finds
// its address. The host's own namespace is never among them.
func (r *Resolver) locateContainer(allocation allocator.Allocation, done func(Container)) {
	if r.interfaces == nil {
		return
	}
	r.host.Allocator.Quarantine.AwaitFastScan(func() {
		scan := r.gate.LatestScan()
		namespaces := slices.Clone(scan.Configured[allocation.Offset])
		if allocation.Namespace.IsKnown() {
			namespaces = []allocator.Namespace{allocation.Namespace}
		}
		isHost := func(namespace allocator.Namespace) bool { return namespace.Inode == scan.Host.Inode }
		plan := r.host.State.Plan()
		addresses := []netip.Addr{plan.ToAddress(allocation.Offset)}
		if plan.IPv6Prefix.IsValid() {
			addresses = append(addresses, plan.ToIPv6Address(allocation.Offset))
		}
		done(Container{allocation, addresses, slices.DeleteFunc(namespaces, isHost)})
	})
}
