// Package api defines the paths, limits and JSON bodies of the daemon's local
// HTTP API. docs/reference/api.md is its reference.
package api

import (
	"net/netip"
	"path/filepath"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"
)

// DefaultRuntimeDirectory is the default of --runtime-dir.
const DefaultRuntimeDirectory = "/run/ringlet"

const (
	// RequestTimeout is the time from a request's arrival to the deadline of its sync. Its other
	// waits end sooner. The rest of the promised 2 s is for the socket and for scheduling delays.
	RequestTimeout = 1800 * time.Millisecond
	// OperationTimeout limits an operator's command. It exceeds the timeouts of all protocol operations.
	OperationTimeout = 5 * time.Minute
)

// GetSocketPath returns the path of the daemon's socket.
func GetSocketPath(runtimeDirectory string) string {
	return filepath.Join(runtimeDirectory, "ringlet.sock")
}

// ImportMarkerPrefix begins the name of the file in the data directory that shows that the host has imported.
const ImportMarkerPrefix = "imported-"

// Request paths. AllocationPrefix is followed by a percent-encoded ID.
const (
	AllocationPrefix   = "/v1/allocations/"
	AllocationsPath    = "/v1/allocations"
	StatusPath         = "/v1/status"
	OverviewPath       = "/v1/overview"
	RingPath           = "/v1/ring"
	MembersPath        = "/v1/members"
	RoutesPath         = "/v1/routes"
	InitPath           = "/v1/init"
	ConfirmStatePath   = "/v1/confirm-state"
	DrainPath          = "/v1/drain"
	LeavePath          = "/v1/leave"
	ReclaimPath        = "/v1/reclaim"
	RecoverPollPath    = "/v1/recover/poll"
	RecoverPath        = "/v1/recover"
	LookupPath         = "/v1/lookup"
	CheckPath          = "/v1/check"
	CheckProgressPath  = "/v1/check/progress"
	UsagePath          = "/v1/usage"
	ClearConflictsPath = "/v1/conflicts/clear"
	ImportStatePath    = "/v1/import/state"
	ImportScanPath     = "/v1/import/scan"
	ImportFinishPath   = "/v1/import/finish"
	ClusterVersionPath = "/v1/cluster-version"
	PlanPath           = "/v1/plan"
	PlanChangePath     = "/v1/plan/change"
	KeysReloadPath     = "/v1/keys/reload"
	ProfilePath        = "/debug/profile"
)

// Limits on requests.
const (
	MaxIDBytes = 512
	// MaxAttributeBytes limits an allocation's name, and the path of its namespace.
	MaxAttributeBytes = 512
	// MaxAllocationBodyBytes limits the body of a request under AllocationPrefix.
	MaxAllocationBodyBytes = 4 << 10
	// MaxBodyBytes limits every other body.
	MaxBodyBytes = 8 << 20
	// MaxHeaderBytes limits the request line and the headers together.
	MaxHeaderBytes     = 4 << 10
	MaxConnectionCount = 4096
)

// AllocationRequest is the optional body of a PUT under AllocationPrefix.
type AllocationRequest struct {
	// Address, if not nil, selects a specific address, of either family.
	Address *netip.Addr `json:"address,omitempty"`
	// IPv6Address selects a specific address too. With Address, both must be those of one allocation.
	IPv6Address *netip.Addr `json:"ipv6_address,omitempty"`
	// Pool, if not empty, is the pool that the address must be from. Otherwise it is outside all pools.
	Pool string `json:"pool,omitempty"`
	// IsConfigured states that the ID's container already has Address on its interface.
	IsConfigured bool `json:"configured,omitempty"`
	// IsImported lets garbage collection release the allocation once its container is gone.
	IsImported bool `json:"imported,omitempty"`
	// VacatedNamespace states that the ID's address is not in use in that namespace, which an earlier request has recorded.
	VacatedNamespace Namespace `json:"vacated_netns,omitzero"`
	// PodUID comes from the header of package poduid.
	PodUID string `json:"-"`
	// IsTimed is set by TimingHeader.
	IsTimed bool `json:"-"`
	Attributes
}

// Attributes describe the container of an allocation. Each is optional.
type Attributes struct {
	// Name is for display, such as a pod's NAMESPACE/NAME.
	Name      string    `json:"name,omitempty"`
	Namespace Namespace `json:"netns,omitzero"`
}

// Namespace identifies a network namespace.
type Namespace struct {
	Path  string `json:"path"`
	Inode uint64 `json:"inode"`
	// Cookie is the namespace's SO_NETNS_COOKIE, or zero.
	Cookie uint64 `json:"cookie,omitempty"`
}

// Validate returns an InvalidRequest error unless each attribute is absent or valid.
func (a Attributes) Validate() error {
	if a.Name != "" {
		if err := ValidateText(`"name"`, a.Name, MaxAttributeBytes); err != nil {
			return err
		}
	}
	if a.Namespace != (Namespace{}) {
		return ValidateText(`"netns.path"`, a.Namespace.Path, MaxAttributeBytes)
	}
	return nil
}

// Allocation is one address held by one ID.
type Allocation struct {
	ID           string     `json:"id"`
	Address      netip.Addr `json:"address"`
	PrefixLength int        `json:"prefix_length"`
	Gateway      netip.Addr `json:"gateway"`
	// Pool is the one that the request has named, if any.
	Pool string `json:"pool,omitempty"`
	// The IPv6 fields are set once the cluster has an IPv6 prefix.
	IPv6Address      netip.Addr `json:"ipv6_address,omitzero"`
	IPv6PrefixLength int        `json:"ipv6_prefix_length,omitempty"`
	IPv6Gateway      netip.Addr `json:"ipv6_gateway,omitzero"`
	Attributes
	// Waited means that the request had to wait for admission or for a peer.
	Waited bool `json:"waited,omitempty"`
	// Timing is set only if the request had TimingHeader.
	Timing *Timing `json:"timing,omitempty"`
}

// TimingHeader, with any value, requests the Timing of an allocation. Older daemons ignore it.
const TimingHeader = "Ringlet-Timing"

// Timing divides the daemon's time for one allocation. The rest of the total was spent on a processor, or waiting for one.
type Timing struct {
	TotalMicroseconds int64 `json:"total_us"`
	DiskMicroseconds  int64 `json:"disk_us"`
	GateMicroseconds  int64 `json:"gate_us"`
	PeersMicroseconds int64 `json:"peers_us"`
}

// AllocationList is the reply of AllocationsPath, sorted by address.
type AllocationList struct {
	Allocations []Allocation `json:"allocations"`
}

// Empty is a request or a reply without fields.
type Empty struct{}

// ValidateID returns an InvalidRequest error unless id can name an allocation.
func ValidateID(id string) error { return ValidateText("the allocation ID", id, MaxIDBytes) }

// ValidateText returns an InvalidRequest error, which starts with description,
// unless text is 1 to maxBytes bytes of printable UTF-8.
func ValidateText(description, text string, maxBytes int) error {
	switch {
	case text == "":
		return NewError(InvalidRequest, "%s is empty", description)
	case len(text) > maxBytes:
		return NewError(InvalidRequest, "%s has %d bytes; the limit is %d", description, len(text), maxBytes)
	case !utf8.ValidString(text) || strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) }):
		return NewError(InvalidRequest, "%s %+q is not printable UTF-8", description, text)
	}
	return nil
}
