package api

import "net/netip"

// LookupRequest is the body of LookupPath.
type LookupRequest struct {
	Address netip.Addr `json:"address"`
}

// The values of LookupResult.State.
const (
	AddressAllocated = "allocated"
	AddressFree      = "free"
	AddressReserved  = "reserved"
	// AddressConfigured means that an interface has the address without an allocation.
	AddressConfigured = "configured"
	// AddressUnknown means that the owner did not answer.
	AddressUnknown = "unknown"
)

// LookupResult is the reply of LookupPath.
type LookupResult struct {
	Address      netip.Addr `json:"address"`
	IPv6Address  netip.Addr `json:"ipv6_address,omitzero"`
	State        string     `json:"state"`
	Owner        Host       `json:"owner"`
	AllocationID string     `json:"id,omitempty"`
	Name         string     `json:"name,omitempty"`
}

// CheckResult is the reply of CheckPath.
type CheckResult struct {
	// HasPassed means that every host answered and all the lists are empty.
	HasPassed bool `json:"passed"`
	// HasFindings means that the check has found a fault, whether or not every host answered.
	HasFindings     bool `json:"has_findings"`
	AnsweredCount   int  `json:"answered_count"`
	AllocationCount int  `json:"allocation_count"`
	// Duplicates lists the addresses that several hosts hold or own.
	Duplicates []Duplicate `json:"duplicates"`
	// UnexaminedCount is the number of confirmed duplicates beyond the limit of Duplicates, whose holders were not requested.
	UnexaminedCount int `json:"unexamined_count"`
	// Disagreeing lists the hosts whose ring persistently differs from the local one.
	Disagreeing []Host `json:"disagreeing_hosts"`
	// Mismatched lists the hosts whose network namespaces disagree with their allocations.
	Mismatched         []HostKernelReport `json:"mismatched_hosts,omitempty"`
	SuspectedLeakCount int                `json:"suspected_leak_count"`
	// Misrouted lists the hosts whose status has a problem of routes, forwarding or masquerading.
	Misrouted []HostRouteProblems `json:"misrouted_hosts,omitempty"`
	// Alarmed lists the hosts whose status shows conflicts.
	Alarmed []Host `json:"alarmed_hosts"`
	// Cloned lists the hosts under whose identity two daemons run.
	Cloned    []Host `json:"cloned_hosts"`
	Unreached []Host `json:"unreached_hosts"`
	// Scanning lists those of Unreached that had answered at first, but whose namespace scan did not end in time.
	Scanning []Host `json:"scanning_hosts"`
	// SitesWithoutQuorum lists the sites of which too few voters answered.
	SitesWithoutQuorum []string `json:"sites_without_quorum"`
	// IsPlanBlocked means that one of those sites decides the address plan.
	IsPlanBlocked bool `json:"plan_blocked"`
	// HasUnfinishedRecovery means that a site is closed, and that its space has not returned yet.
	HasUnfinishedRecovery bool `json:"unfinished_recovery"`
}

// Duplicate is an address with more than one holder.
type Duplicate struct {
	Address netip.Addr `json:"address"`
	Holders []Holder   `json:"holders"`
}

// Holder is a host that has allocated an address or, if AllocationID is empty, could allocate it.
type Holder struct {
	Host         Host   `json:"host"`
	AllocationID string `json:"id,omitempty"`
	Name         string `json:"name,omitempty"`
}

// CheckProgress is the reply of CheckProgressPath. Pass is 0 while no check runs.
type CheckProgress struct {
	Pass          int `json:"pass"`
	AnsweredCount int `json:"answered_count"`
	HostCount     int `json:"host_count"`
}

// Usage is the reply of UsagePath.
type Usage struct {
	// Cells divides the block into equal parts of CellSize addresses.
	Cells           []UsageCell    `json:"cells"`
	CellSize        int            `json:"cell_size"`
	AllocatedBySite map[string]int `json:"allocated_by_site"`
	Unreached       []Host         `json:"unreached_hosts"`
}

// UsageCell describes one part of the block.
type UsageCell struct {
	// StartsAddedBlock marks the first cell of each block but the first.
	StartsAddedBlock bool       `json:"starts_added_block,omitempty"`
	First            netip.Addr `json:"first"`
	// Site owns the largest share of the cell.
	Site           string `json:"site"`
	AllocatedCount int    `json:"allocated_count"`
	// UnknownCount is the number of addresses that no answering host owns.
	UnknownCount int `json:"unknown_count"`
}
