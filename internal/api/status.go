package api

import "net/netip"

// Status is the reply of StatusPath. Its cost does not grow with the fleet.
type Status struct {
	State string `json:"state"`
	// Explanation says why State is not "serving", and the next step.
	Explanation string `json:"explanation,omitempty"`
	// StorageError is set while the host cannot save its state.
	StorageError string `json:"storage_error,omitempty"`
	// IsDrained means that `ringlet drain` is in effect.
	IsDrained bool `json:"drained,omitempty"`
	// IsDrainedByAutoscaler means that only requests with DrainRequest.IsFromAutoscaler have drained the host.
	IsDrainedByAutoscaler bool `json:"drained_by_autoscaler,omitempty"`
	// NeedsBGP means that only the BIRD at --bgp-socket routes to other hosts' containers.
	NeedsBGP bool `json:"needs_bgp,omitempty"`
	// HostID is empty while the host has no admitted identity.
	HostID    string       `json:"host_id"`
	Name      string       `json:"name"`
	Site      string       `json:"site"`
	Endpoint  string       `json:"endpoint"`
	ClusterID string       `json:"cluster_id"`
	CIDR      netip.Prefix `json:"cidr"`
	// AddedCIDRs lists the blocks after CIDR, and then the IPv6 prefix.
	AddedCIDRs      []netip.Prefix    `json:"added_cidrs,omitempty"`
	Pools           []PoolStatus      `json:"pools,omitempty"`
	PlanRevision    *uint32           `json:"plan_revision,omitempty"`
	Version         string            `json:"version"`
	ClusterVersion  int               `json:"cluster_version"`
	RingDigest      string            `json:"ring_digest"`
	RangeCount      int               `json:"range_count"`
	OwnedCount      int               `json:"owned_count"`
	FreeCount       int               `json:"free_count"`
	AllocationCount int               `json:"allocation_count"`
	MemberCount     int               `json:"member_count"`
	NeighborCount   int               `json:"neighbor_count"`
	LinkCount       int               `json:"link_count"`
	FramesSent      uint64            `json:"frames_sent"`
	BytesSent       uint64            `json:"bytes_sent"`
	BytesReceived   uint64            `json:"bytes_received"`
	BytesSentBySite map[string]uint64 `json:"bytes_sent_by_site"`
	Counters        map[string]uint64 `json:"counters"`
}

// Overview is the reply of OverviewPath: the fleet as the local host knows it.
type Overview struct {
	Status
	// HasRecentShortage means that a recent request has found no free address on any reachable host.
	HasRecentShortage bool            `json:"recent_shortage,omitempty"`
	Sites             []Site          `json:"sites"`
	UnreachableHosts  []HostReport    `json:"unreachable_hosts"`
	PeerProblems      []PeerProblem   `json:"peer_problems"`
	Conflicts         []Conflict      `json:"conflicts"`
	Routes            RouteStatus     `json:"routes"`
	Kernel            KernelReport    `json:"kernel"`
	FenceHook         FenceHookStatus `json:"fence_hook"`
	// OwnedCIDRCount is the number of routes that lead to this host.
	OwnedCIDRCount int `json:"owned_cidr_count"`
	// PendingExportCount counts the addresses that this host has given to other sites or to suspended hosts, and that wait for its site's voters.
	PendingExportCount int `json:"pending_export_count"`
	// Notices describe past events that may need the operator's attention.
	Notices []string `json:"notices"`
}

// FenceHookStatus is the state of --fence-hook.
type FenceHookStatus struct {
	// Error is that of this host's last run, if it was recent.
	Error string `json:"error,omitempty"`
	// VoidCount counts the members that the hook has reported as destroyed while they ran.
	VoidCount int `json:"void_count"`
}

// RouteStatus is the state of --install-routes and --masquerade.
type RouteStatus struct {
	InstalledCount int `json:"installed_count"`
	// UnroutedPeerCount counts the hosts to which --install-routes all cannot add routes.
	UnroutedPeerCount int `json:"unrouted_peer_count"`
	// Problems describes what only an operator can repair.
	Problems []string `json:"problems,omitempty"`
	// Error is the failure of the last update.
	Error string `json:"error,omitempty"`
}

// Site summarizes the members of one site.
type Site struct {
	Name             string `json:"name"`
	MemberCount      int    `json:"member_count"`
	UnreachableCount int    `json:"unreachable_count"`
	OwnedCount       int    `json:"owned_count"`
	// PooledCount is the part of OwnedCount that is in pools, and not in StrandedCount.
	PooledCount int `json:"pooled_count,omitempty"`
	// FreeEstimate comes from the matchmakers, and omits the pools. It is a few seconds old, and 0 for an unreachable site.
	FreeEstimate int `json:"free_estimate"`
	// AllocatedEstimate comes from the same reports as FreeEstimate. It is 0 if IsFreeAveraged.
	AllocatedEstimate int `json:"allocated_estimate"`
	// IsFreeUnknown means that the free counts of most of the site's hosts are missing, as during a split.
	IsFreeUnknown bool `json:"free_unknown,omitempty"`
	// IsFreeAveraged means that only the sum of all small sites is known. FreeEstimate is this site's part of it, by host count.
	IsFreeAveraged bool `json:"free_averaged,omitempty"`
	// StrandedCount is the part of OwnedCount that no reachable host can allocate.
	StrandedCount int `json:"stranded_count"`
	// QuorumError is set if the site seems to have no quorum.
	QuorumError string `json:"quorum_error,omitempty"`
}

// PeerProblem is a recent failure to connect with a peer.
type PeerProblem struct {
	Endpoint string `json:"endpoint"`
	Message  string `json:"message"`
	// IsRefusal means that the hosts differ in key, cluster or configuration.
	IsRefusal bool `json:"refused"`
}

// Conflict is an alarm: an assumption was violated, and Addresses may be in use twice.
type Conflict struct {
	// Addresses is one address, or FIRST-LAST.
	Addresses string `json:"addresses"`
	// AllocationIDs lists the local holders.
	AllocationIDs []string `json:"allocation_ids,omitempty"`
	Message       string   `json:"message"`
}

// Host names one identity. Name is empty if no member table lists it.
type Host struct {
	ID   string `json:"id"`
	Name string `json:"name"`
	Site string `json:"site"`
}

// String returns the name, or the identity if the name is unknown.
func (h Host) String() string {
	if h.Name == "" {
		return h.ID
	}
	return h.Name
}

// Member is one row of a member table.
type Member struct {
	Host
	Endpoint   string `json:"endpoint"`
	State      string `json:"state"`
	OwnedCount int    `json:"owned_count"`
	IsVoter    bool   `json:"voter,omitempty"`
	MachineID  string `json:"machine_id,omitempty"`
	// FenceHook is "verified" if the fence hook may report the host as destroyed, and otherwise "unverified" or "void".
	FenceHook string `json:"fence_hook,omitempty"`
	// IsUnreachable means that the host, or the quorum of its site, does not answer. Only a quorum changes State.
	IsUnreachable bool `json:"unreachable,omitempty"`
}

// MemberList is the reply of MembersPath, sorted by site and name.
type MemberList struct {
	Members []Member `json:"members"`
}

// Range is a run of addresses with one owner.
type Range struct {
	First netip.Addr `json:"first"`
	Last  netip.Addr `json:"last"`
	Owner string     `json:"owner"`
}

// Ring is the reply of RingPath, sorted by address.
type Ring struct {
	Ranges []Range `json:"ranges"`
}

// HostRoutes is the smallest list of prefixes that covers exactly a host's ranges, without the exclusions.
type HostRoutes struct {
	Host
	Endpoint string         `json:"endpoint"`
	CIDRs    []netip.Prefix `json:"cidrs"`
}

// Routes is the reply of RoutesPath.
type Routes struct {
	Hosts []HostRoutes `json:"hosts"`
	// Revision, passed as the query parameter "after", delays the reply until the
	// routes may have changed.
	Revision string `json:"revision"`
}

// ListCIDRs returns the cluster's blocks and its IPv6 prefix.
func (s *Status) ListCIDRs() []netip.Prefix { return append([]netip.Prefix{s.CIDR}, s.AddedCIDRs...) }
