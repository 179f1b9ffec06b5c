package api

import "net/netip"

// Plan is the reply of PlanPath, and part of that of PlanChangePath.
type Plan struct {
	// DecidingSite is empty until a cluster of version 1 has selected one.
	DecidingSite string        `json:"deciding_site"`
	Blocks       []Block       `json:"blocks"`
	IPv6Prefix   netip.Prefix  `json:"ipv6_prefix,omitzero"`
	Reservations []Reservation `json:"reservations"`
	Pools        []Pool        `json:"pools,omitempty"`
}

// Block is one IPv4 block of the cluster.
type Block struct {
	CIDR netip.Prefix `json:"cidr"`
	// Gateway defaults, in a request, to the first address after the network address.
	Gateway netip.Addr `json:"gateway,omitzero"`
	// Exclusions also lists, in a reply, the network, gateway and broadcast addresses.
	Exclusions []netip.Prefix `json:"exclusions,omitempty"`
}

// Reservation is a CIDR that is not allocated, or only on request if IsStatic.
type Reservation struct {
	CIDR     netip.Prefix `json:"cidr"`
	IsStatic bool         `json:"static,omitempty"`
	// IsShared means that no request gets the single address of CIDR, because hosts have it on their own interfaces.
	IsShared bool `json:"shared,omitempty"`
}

// PlanChange is the body of PlanChangePath. Exactly one of its first four fields is set.
type PlanChange struct {
	Cancellation
	AddedBlock *Block       `json:"add_block,omitempty"`
	IPv6Prefix netip.Prefix `json:"enable_ipv6,omitzero"`
	Reserved   *Reservation `json:"reserve,omitempty"`
	Unreserved netip.Prefix `json:"unreserve,omitzero"`
	// AllowsRouted accepts a block or an IPv6 prefix to which a host has a route.
	AllowsRouted bool `json:"allow_routed,omitempty"`
	// SkipsSilent accepts addresses although a host that does not answer may use them.
	SkipsSilent bool `json:"skip_silent,omitempty"`
}

// PlanChangeResult is the reply of PlanChangePath.
type PlanChangeResult struct {
	Plan
	// HeldCount containers hold an address of a new reservation. Holders lists up to 1,024 per host.
	HeldCount int              `json:"held_count"`
	Holders   []ReservedHolder `json:"holders"`
	Unchecked []UncheckedHost  `json:"unchecked_hosts,omitempty"`
	// WithoutIPv6 lists, for a new IPv6 prefix, the hosts whose containers still get only IPv4.
	WithoutIPv6 []Host `json:"hosts_without_ipv6,omitempty"`
}

// ReservedHolder is a container that holds a reserved address.
type ReservedHolder struct {
	Address netip.Addr `json:"address"`
	Holder
}
