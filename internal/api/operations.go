package api

import "net/netip"

// InitRequest is the body of InitPath.
type InitRequest struct {
	// IsStandalone permits founding without seeds.
	IsStandalone bool `json:"standalone,omitempty"`
	// WithoutToken permits founding although no founder has the founding token.
	WithoutToken bool `json:"without_token,omitempty"`
	// NeedsImport restricts the new cluster to claims until ImportFinishPath.
	NeedsImport bool `json:"import,omitempty"`
	// AllowsRouted accepts a block to which a host has a route.
	AllowsRouted bool `json:"allow_routed,omitempty"`
}

// InitResult is the reply of InitPath.
type InitResult struct {
	ClusterID   string `json:"cluster_id"`
	IsNew       bool   `json:"created"`
	IsImporting bool   `json:"importing"`
	MemberCount int    `json:"member_count"`
}

// ReclaimRequest is the body of ReclaimPath.
type ReclaimRequest struct {
	Cancellation
	// Hosts lists identities or unambiguous names.
	Hosts []string `json:"hosts"`
	// IsDestroyed records evidence that the hosts and their containers are gone.
	IsDestroyed bool `json:"destroyed,omitempty"`
	// SkipsSilent ignores a successor of one of Hosts that went silent before it had an identity.
	SkipsSilent bool `json:"skip_silent,omitempty"`
	// IgnoresSandboxes asserts that the containers whose addresses no scan shows have none of Hosts.
	IgnoresSandboxes bool `json:"ignore_sandboxes,omitempty"`
}

// HostReport describes the reclaim of one host's space.
type HostReport struct {
	Member
	// Missing is "evidence", "quorum", "blockers", "absent_hosts", "storage" (the host is alive) or empty.
	Missing  string `json:"missing"`
	Blockers []Host `json:"blockers,omitempty"`
	// IsRefused means that no evidence was recorded for the host.
	IsRefused   bool   `json:"refused,omitempty"`
	Explanation string `json:"explanation"`
}

// ReclaimResult is the reply of ReclaimPath.
type ReclaimResult struct {
	Hosts     []HostReport    `json:"hosts"`
	Unchecked []UncheckedHost `json:"unchecked_hosts,omitempty"`
}

// UncheckedHost is a host whose interfaces a command could not check before it proceeded.
type UncheckedHost struct {
	Host
	Reason string `json:"reason"`
}

// ImportFinishRequest is the body of ImportFinishPath.
type ImportFinishRequest struct {
	Cancellation
	// IsForced skips the check that every host has imported.
	IsForced bool `json:"force,omitempty"`
	// IgnoresSandboxes asserts that the inputs list every container that a restricted scan misses.
	IgnoresSandboxes bool `json:"ignore_sandboxes,omitempty"`
}

// ImportFinishResult is the reply of ImportFinishPath.
type ImportFinishResult struct {
	// Unchecked lists the hosts on which a running container that the input lacks may be unprotected.
	Unchecked []UncheckedHost `json:"unchecked,omitempty"`
}

// KeyList is the reply of KeysReloadPath. The first key is presented to peers.
type KeyList struct {
	Fingerprints []string `json:"fingerprints"`
}

// ImportState is the body of ImportStatePath.
type ImportState struct {
	// IsComplete declares that this host has claimed all its existing allocations.
	IsComplete bool `json:"complete"`
	// IsForced accepts more sandboxes than allocations that they could hold.
	IsForced bool `json:"force,omitempty"`
}

// ImportScan is the reply of ImportScanPath.
type ImportScan struct {
	// Addresses holds every address on an interface of the host or its containers.
	Addresses []netip.Addr `json:"addresses"`
	// Sandboxes holds the path of each connected network namespace that shows no address and has no allocation.
	Sandboxes []string `json:"sandboxes,omitempty"`
	// IsComplete means that the daemon may inspect every network namespace.
	IsComplete bool `json:"complete"`
}

// ClearConflictsResult is the reply of ClearConflictsPath.
type ClearConflictsResult struct {
	ClearedCount int `json:"cleared_count"`
}
