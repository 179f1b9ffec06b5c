package routes

import (
	"fmt"
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/platform/firewall"
)

// Mode is the value of --install-routes.
type Mode string

// The modes. The zero Mode is None.
const (
	None Mode = "none"
	Own  Mode = "own"
	All  Mode = "all"
)

// Validate refuses an unknown mode.
func (m Mode) Validate() error {
	if m != "" && m != None && !m.IsEnabled() {
		return fmt.Errorf("--install-routes %q is not none, own or all", m)
	}
	return nil
}

// IsEnabled reports whether the mode installs any route.
func (m Mode) IsEnabled() bool { return m == Own || m == All }

// Config selects what a Reconciler keeps beside forwarding.
type Config struct {
	Mode        Mode
	Masquerades bool
	// ListRecentAddresses is that of routetable.Table.
	ListRecentAddresses func() []netip.Addr
}

// Query asks for an Ownership.
type Query struct {
	// IsComplete asks for all hosts, instead of the changes since the previous Query.
	IsComplete bool
	// ChangedEndpoints adds the hosts with those endpoints, which resolve to new addresses.
	ChangedEndpoints map[string]bool
}

// Ownership is the input of one update.
type Ownership struct {
	// IsKnown is false until the host has a cluster. The installed routes then stay.
	IsKnown bool
	// HasLeft means that the host has left the cluster. It keeps only the routes to its peers.
	HasLeft bool
	// Blocks holds the cluster's blocks and its IPv6 prefix.
	Blocks []netip.Prefix
	// Foreign is nil if it has not changed since the previous Query.
	Foreign *firewall.Foreign
	// SelfID is the ID of the local entry of Hosts.
	SelfID string
	Hosts  []api.HostRoutes
	// Scope holds the prefixes to which Hosts is limited.
	Scope []netip.Prefix
	// LocalChange is closed by the next change that concerns the local host, and
	// FleetChange by the next change at all.
	LocalChange, FleetChange <-chan struct{}
}
