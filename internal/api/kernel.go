package api

import "net/netip"

// MaxMismatchCount limits the mismatches that one host lists.
const MaxMismatchCount = 16

// KernelReport compares a host's allocations with its network namespaces.
type KernelReport struct {
	// Restriction, if not empty, says why the daemon cannot inspect every namespace.
	Restriction string `json:"restriction,omitempty"`
	// ScanError, if not empty, says why the latest scan was incomplete.
	ScanError string `json:"scan_error,omitempty"`
	// GatedCount counts the owned addresses without an allocation that no scan has passed yet.
	GatedCount int `json:"gated_count"`
	// UnallocatedCount counts the addresses that are configured but not allocated.
	UnallocatedCount int `json:"unallocated_count"`
	// DuplicateCount counts the addresses that are configured in several namespaces.
	DuplicateCount     int `json:"duplicate_count"`
	SuspectedLeakCount int `json:"suspected_leak_count"`
	// Mismatches describes up to MaxMismatchCount of the unallocated and duplicate addresses.
	Mismatches []Mismatch `json:"mismatches,omitempty"`
}

// HasFindings reports whether the report fails a check. A suspected leak does not.
func (r *KernelReport) HasFindings() bool {
	return r.ScanError != "" || r.UnallocatedCount+r.DuplicateCount > 0
}

// Mismatch is an address on which the kernel and the allocations disagree.
type Mismatch struct {
	Address netip.Addr `json:"address"`
	Message string     `json:"message"`
}

// HostKernelReport is the KernelReport of one host in a check.
type HostKernelReport struct {
	Host Host `json:"host"`
	KernelReport
}
