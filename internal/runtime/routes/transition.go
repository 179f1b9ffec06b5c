package routes

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"ringlet/internal/api"
	"ringlet/internal/platform/conntrack"
	"ringlet/internal/platform/routetable"
)

// This file keeps established connections through a switch of the mode. See journal/mode-switch.md.

// startupState finds the updates that install the first routes after a start: the first update, and those that
// bring the first address of a name that it has looked up.
type startupState struct {
	// awaitedEndpoints is nil until the first update has finished.
	awaitedEndpoints map[string]bool
	// hasFirstRoutes describes the current update.
	hasFirstRoutes bool
}

func (s *startupState) beginUpdate(hosts []api.HostRoutes, changedEndpoints map[string]bool) {
	// A name can resolve during the update, before changedEndpoints has it.
	isAwaited := func(host api.HostRoutes) bool { return s.awaitedEndpoints[host.Endpoint] }
	s.hasFirstRoutes = s.awaitedEndpoints == nil || slices.ContainsFunc(hosts, isAwaited)
	for endpoint := range changedEndpoints {
		s.hasFirstRoutes = s.hasFirstRoutes || s.awaitedEndpoints[endpoint]
		delete(s.awaitedEndpoints, endpoint)
	}
}

func (s *startupState) finishUpdate(names *resolver) {
	if s.awaitedEndpoints == nil {
		s.awaitedEndpoints = names.collectEndpoints()
	}
}

// moveRoutes calls applyRoutes, which installs desired. The first routes after a start may have another mode than
// those that findInstalled returns. Another program's masquerading binds a flow to its output interface, so the flows
// whose route then moves into the tunnel are pinned first.
func (i *installer) moveRoutes(desired []routetable.Route, findInstalled func(netip.Prefix) []routetable.Route, applyRoutes func() error) error {
	if !i.startup.hasFirstRoutes {
		return applyRoutes()
	}
	var builder netipx.IPSetBuilder
	usesTunnel := func(route routetable.Route) bool { return route.NextHopID != 0 }
	for _, route := range desired {
		if usesTunnel(route) && !slices.ContainsFunc(findInstalled(route.Prefix), usesTunnel) {
			builder.AddPrefix(route.Prefix)
		}
	}
	moved, _ := builder.IPSet() // The prefixes are valid.
	if len(moved.Ranges()) == 0 {
		return applyRoutes()
	}
	i.tunnel.isSwitching = true
	err := i.updateTunnelRules(nil, nil, false, false)
	if err == nil {
		// A flow that has kept a container's source is not masqueraded.
		containers := i.listContainerPrefixes()
		isMasqueraded := func(source, destination netip.Addr) bool {
			return moved.Contains(destination) && !slices.ContainsFunc(containers, func(prefix netip.Prefix) bool { return prefix.Contains(source) })
		}
		if err = conntrack.PinTranslations(isMasqueraded); err != nil {
			err = fmt.Errorf("keep the masqueraded connections that move into the tunnel: %w", err)
		}
	}
	err = errors.Join(err, applyRoutes())
	i.tunnel.isSwitching = false
	return errors.Join(err, i.updateTunnelRules(nil, nil, false, false))
}

// updateTunnelRetention keeps the tunnel of an earlier mode while a connection has an address that only the tunnel
// routes. Both hosts of such a connection track it, so both keep accepting VXLAN packets.
func (i *installer) updateTunnelRetention() {
	t := &i.tunnel
	if t.isRemoved || !i.config.Mode.IsEnabled() || (i.config.HasTunnel() && !t.isRetained) {
		return
	}
	t.isRetained = false
	if port := i.table.GetTunnelPort(); port != 0 {
		// A kernel without ctnetlink lists no connection.
		t.isRetained, _ = conntrack.HasOpenConnection(routetable.HostAddressPrefix)
		i.config.VXLANPort = port
	}
	i.config.AcceptsVXLAN = t.isRetained
}
