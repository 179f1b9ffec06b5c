package routes

import (
	"errors"
	"fmt"
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/platform/firewall"
)

// Mode is the value of --install-routes.
type Mode string

// The modes. The zero Mode is None.
const (
	None  Mode = "none"
	Own   Mode = "own"
	All   Mode = "all"
	Auto  Mode = "auto"
	VXLAN Mode = "vxlan"
)

// IsEnabled reports whether the mode installs any route.
func (m Mode) IsEnabled() bool { return m == Own || m.RoutesToPeers() }

// RoutesToPeers reports whether the mode installs routes to other hosts' CIDRs.
func (m Mode) RoutesToPeers() bool { return m == All || m == Auto || m == VXLAN }

// DefaultVXLANPort is not IANA's 4789, which the network that Ringlet replaces may occupy during a migration.
const DefaultVXLANPort = 6790

// Config selects what a Reconciler keeps beside forwarding.
type Config struct {
	Mode        Mode
	Masquerades bool
	// AcceptsVXLAN creates the tunnel in the modes Own and All, which send nothing through it but replies.
	AcceptsVXLAN bool
	VXLANPort    uint16
	// Endpoint is the HOST:PORT that the local host advertises.
	Endpoint string
	// ListRecentAddresses is that of routetable.Table.
	ListRecentAddresses func() []netip.Addr
}

// Validate refuses an unknown mode, and a tunnel that cannot be set up.
func (c Config) Validate() error {
	switch {
	case c.Mode != "" && c.Mode != None && !c.Mode.IsEnabled():
		return fmt.Errorf("--install-routes %q is not none, auto, vxlan, all or own", c.Mode)
	case c.AcceptsVXLAN && !c.Mode.IsEnabled():
		return errors.New("--accept-vxlan needs --install-routes own or all")
	case c.HasTunnel() && c.VXLANPort == 0:
		return errors.New("--vxlan-port is 0, expected the same UDP port from 1 to 65535 on every host")
	}
	return nil
}

// HasTunnel reports whether the host accepts VXLAN packets.
func (c Config) HasTunnel() bool {
	return c.Mode == Auto || c.Mode == VXLAN || c.AcceptsVXLAN
}

// Member is a host that may send through the tunnel. Its Endpoint is empty if it has ceased to be a member.
type Member struct{ ID, Endpoint string }

// Query asks for an Ownership.
type Query struct {
	// IsComplete asks for all hosts, instead of the changes since the previous Query.
	IsComplete bool
	// ChangedEndpoints adds the hosts with those endpoints, which resolve to new addresses.
	ChangedEndpoints map[string]bool
	// RetainsTunnel asks for the members although the Config has no tunnel.
	RetainsTunnel bool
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
	// Members holds every member if HasAllMembers, and otherwise those that have changed since the previous Query.
	Members       []Member
	HasAllMembers bool
	// Scope holds the prefixes to which Hosts is limited.
	Scope []netip.Prefix
	// LocalChange is closed by the next change that concerns the local host, and
	// FleetChange by the next change at all.
	LocalChange, FleetChange <-chan struct{}
}
