// Package hold says why an address cannot be used freely.
//
// Each Reason has one Rule, and a Table records which offsets are held for which reasons. An
// address may have several holds, and a use is permitted only if all of them permit it. No other
// code decides which addresses are free or transferable.
//
// Two conditions apply to the whole host and so are no holds: allocator.Mode, and the wait for the
// first complete scan, which package quarantine reports.
package hold

// Reason is one cause for which an address is held.
type Reason uint8

// The reasons, in descending order of Rule.Tier. Of two that refuse a request, the first explains the refusal.
const (
	// Reserved is a block's network, gateway, broadcast or excluded address, or one that `reserve` has listed.
	// It ends with its reservation.
	Reserved Reason = iota
	// Allocated is an address that an ID has. It ends with the release, which places Quarantined.
	Allocated
	// Shared is an address that hosts have on their own interfaces, such as an old gateway.
	// It ends with its reservation.
	Shared
	// ListedHolder is an address that an epoch lists as in use on another host, which does not own it.
	// It ends with the first epoch that omits it.
	ListedHolder
	// Cleanup is an address to which a published port of its former holder still leads. It prolongs
	// Quarantined, which survives a restart. Package cleanup ends it with the removal of that mapping.
	Cleanup
	// Quarantined is an address without an allocation that may be on an interface.
	// It ends with a scan that does not find it, which places ReuseDelay. Package quarantine has the details.
	Quarantined
	// PoolChange is an address of a pending or draining range of a pool. It ends with that state.
	PoolChange
	// Static is an address of a static reservation. It ends with that reservation.
	Static
	// Pinned is an address that a container has asked for by name. That container must be able to restart
	// while peers are unreachable.
	Pinned
	// Requested is an address of another host that a container has asked for by name. It ends with the owner's
	// refusal or with the adoption, which places Pinned if it answers that request.
	Requested
	// Deferred is an address that the host owned before a reboot, and that a silent peer may have been granted.
	// Package verification ends it when no such peer is left.
	Deferred
	// ReuseDelay is a recently released address, which ARP caches and firewalls may still associate with its
	// former holder. It ends after the configured delay, and a grant carries the remaining time to the next owner.
	ReuseDelay
	// Flows is a released address whose conntrack entries would lead to its next holder. Package cleanup ends it
	// with their deletion, for which a request waits after its allocation, and a transfer before it gives up the address.
	Flows

	// ReasonCount is the number of reasons.
	ReasonCount
)

// rules is the table of holds.
var rules = [ReasonCount]Rule{
	//             name, ordinary request, named request, transfer, storage, other events that end the hold
	Reserved:     {"reserved", TierNever, NamedNever, TransferAlways, Replicated, 0},
	Allocated:    {"allocated", TierNever, NamedNever, TransferNever, Logged, 0},
	Shared:       {"shared", TierNever, NamedUnlessStatic, TransferOnDemand, Replicated, 0},
	ListedHolder: {"listed holder", TierNever, NamedIfConfigured, TransferAlways, Replicated, 0},
	Cleanup:      {"cleanup", TierNever, NamedNever, TransferNever, External, 0},
	Quarantined:  {"quarantined", TierNever, NamedIfConfigured, TransferNever, Logged, OnAllocation},
	PoolChange:   {"pool change", TierNever, NamedIfConfigured, TransferOnDemand, Replicated, 0},
	Static:       {"static", TierNever, NamedAlways, TransferOnDemand, Replicated, 0},
	Pinned:       {"pinned", TierPinned, NamedAlways, TransferOnDemand, Logged, OnAllocation | OnDisown},
	Requested:    {"requested", TierPinned, NamedAlways, TransferOnDemand, Logged, 0},
	Deferred:     {"deferred", TierDeferred, NamedAlways, TransferOnDemand, External, OnAllocation | OnDisown},
	ReuseDelay:   {"reuse delay", TierDelayed, NamedAlways, TransferOnDemand, Restarted, OnAllocation | OnDisown},
	Flows:        {"flows", TierReady, NamedAlways, TransferOnDemand, External, 0},
}

// Rule is one row of the table of holds.
type Rule struct {
	Name string
	// Tier is the best tier that an address with this hold can have.
	Tier     Tier
	Named    NamedAccess
	Transfer TransferAccess
	Storage  Storage
	// EndsOn lists the events that end the hold, besides the one in the comment of its Reason.
	EndsOn Event
}

// GetRule returns the row of r.
func (r Reason) GetRule() Rule { return rules[r] }

func (r Reason) String() string { return rules[r].Name }

// Tier ranks an owned address for ordinary requests, which name no address. They take the lowest tier
// that has one. Orders of other hosts take addresses in the same order.
type Tier uint8

// The tiers. An address below TierNever is free.
const (
	// TierReady has the addresses that no hold keeps from an ordinary request.
	TierReady Tier = iota
	// TierDelayed is used least recently released first.
	TierDelayed
	// TierDeferred is skipped while the host expects grants to replace it.
	TierDeferred
	// TierPinned is only for a request that has found no other address on any reachable host,
	// or on its own host once allocator.PinLifetime has passed.
	TierPinned
	// TierNever has the addresses that no ordinary request gets.
	TierNever
)

// NamedAccess says which requests for one specific address a hold permits.
type NamedAccess uint8

// The values of NamedAccess. NamedRequest defines the conditions.
const (
	NamedAlways NamedAccess = iota
	NamedUnlessStatic
	NamedIfConfigured
	NamedNever
)

// NamedRequest describes a request for one specific address.
type NamedRequest struct {
	// IsStatic means that a starting container has chosen the address. An imported container has not.
	IsStatic bool
	// IsConfigured means that the interface that has the address, or may hide it, is the requester's own.
	IsConfigured bool
	// Waived lists the holds that do not apply, because the requester was the address's last holder.
	Waived []Reason
}

func (a NamedAccess) permitsRequest(request NamedRequest) bool {
	return a == NamedAlways ||
		(a == NamedUnlessStatic && !request.IsStatic) ||
		(a == NamedIfConfigured && request.IsConfigured)
}

// TransferAccess says when a hold lets an address move to another host.
type TransferAccess uint8

// The values of TransferAccess.
const (
	// TransferAlways also permits a transfer that only shrinks the ring.
	TransferAlways TransferAccess = iota
	// TransferOnDemand permits a transfer for an order, a claim or a leave.
	TransferOnDemand
	TransferNever
)

// Storage says how a hold survives a restart.
type Storage uint8

// The values of Storage.
const (
	// Logged holds are in the allocator's log entries.
	Logged Storage = iota
	// Replicated holds are computed from the plan or the epochs, which the replica logs.
	Replicated
	// External holds are saved by the package that places them, and it places them again.
	External
	// Restarted holds begin again, because the log has their cause but no times.
	Restarted
)

// Event is a set of the events that can end a hold.
type Event uint8

// The events.
const (
	// OnAllocation is the assignment of the address to an ID.
	OnAllocation Event = 1 << iota
	// OnDisown is the transfer or the loss of the address.
	OnDisown
)
