package api

import (
	"net/netip"
	"slices"
)

// The paths of the commands for pools.
const (
	PoolAddPath    = "/v1/pools/add"
	PoolRemovePath = "/v1/pools/remove"
	PoolUsagePath  = "/v1/pools/usage"
)

// Pool is a set of addresses that only the requests with its name get.
type Pool struct {
	Name string `json:"name"`
	// Site, if not empty, has the only hosts that allocate from the pool.
	Site        string      `json:"site,omitempty"`
	Masquerades bool        `json:"masquerade"`
	Ranges      []PoolRange `json:"ranges"`
}

// IsChanging reports whether a range of p is pending or draining.
func (p Pool) IsChanging() bool {
	return slices.ContainsFunc(p.Ranges, func(listed PoolRange) bool { return listed.State != PoolRangeActive })
}

// PoolRange is one CIDR of a pool.
type PoolRange struct {
	CIDR netip.Prefix `json:"cidr"`
	// IPv6CIDRs has the IPv6 addresses of CIDR, once the cluster has an IPv6 prefix.
	IPv6CIDRs []netip.Prefix `json:"ipv6_cidrs,omitempty"`
	// State is "pending", PoolRangeActive or "draining".
	State string `json:"state"`
}

// PoolRangeActive is the state of a range whose addresses are allocated.
const PoolRangeActive = "active"

// PoolAddition is the body of PoolAddPath.
type PoolAddition struct {
	Cancellation
	Name string       `json:"name"`
	CIDR netip.Prefix `json:"cidr"`
	Site string       `json:"site,omitempty"`
	// Masquerades is false for a new pool, and unchanged for an existing one, if it is nil.
	Masquerades *bool `json:"masquerade,omitempty"`
	// PlanRevision, if not nil, is that of a Status. The request changes nothing once the plan has a later one.
	PlanRevision *uint32 `json:"plan_revision,omitempty"`
}

// PoolRemoval is the body of PoolRemovePath.
type PoolRemoval struct {
	Cancellation
	Name string `json:"name"`
}

// PoolChangeResult is the reply of PoolAddPath and PoolRemovePath.
type PoolChangeResult struct {
	Pools []Pool `json:"pools"`
	// HeldCount containers have an address of an added CIDR from before the addition.
	// Holders lists up to 1,024 per host.
	HeldCount int              `json:"held_count"`
	Holders   []ReservedHolder `json:"holders"`
	// WasAbsent means that a removal has found no such pool.
	WasAbsent bool `json:"absent,omitempty"`
}

// PoolCounts counts the addresses of one pool on some hosts.
type PoolCounts struct {
	// AllocatedCount includes ForeignCount, the allocations that are older than their range of the pool.
	AllocatedCount int `cbor:"1,keyasint,omitempty" json:"allocated_count"`
	ForeignCount   int `cbor:"2,keyasint,omitempty" json:"foreign_count"`
	// FreeCount includes the released addresses that wait for a scan.
	FreeCount int `cbor:"3,keyasint,omitempty" json:"free_count"`
}

// PoolSiteUsage is the part of a pool that the answering hosts of one site own.
type PoolSiteUsage struct {
	Site string `json:"site"`
	PoolCounts
	// HostCount hosts have an allocation from the pool.
	HostCount int `json:"host_count"`
}

// PoolUsage is a pool and its use.
type PoolUsage struct {
	Pool
	Sites []PoolSiteUsage `json:"sites"`
}

// PoolUsageList is the reply of PoolUsagePath.
type PoolUsageList struct {
	Pools []PoolUsage `json:"pools"`
	// Unreached lists the owners of the pools' addresses that have not answered.
	Unreached []Host `json:"unreached_hosts"`
}

// PoolStatus is one pool in the status of a host.
type PoolStatus struct {
	Pool
	// PoolCounts covers this host.
	PoolCounts
	// Size counts all addresses of the pool.
	Size int `json:"size"`
	// ReachableFreeCount estimates the free addresses of all hosts in reach. It is nil on a host without an estimate.
	ReachableFreeCount *int `json:"reachable_free_count,omitempty"`
}
