package daemon

import (
	"fmt"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/routes"
)

var (
	_ = metrics.DefineGauge("installed_routes", "Routes that --install-routes keeps in the kernel.",
		func(o *api.Overview) int { return o.Routes.InstalledCount })
	_ = metrics.DefineFlag("routes_failed", "1 while routes, forwarding or masquerading need an operator. `ringlet status` has the cause.",
		func(o *api.Overview) bool { return o.Routes.Error != "" || len(o.Routes.Problems) > 0 })
)

// installRoutes serves --install-routes and --masquerade for the instance's lifetime. It
// starts after the verification, since a stale state would announce other hosts' addresses.
func (i *instance) installRoutes() {
	if !i.config.InstallRoutes.IsEnabled() && !i.config.Masquerades {
		return
	}
	select {
	case <-i.verified:
	case <-i.lifetime.Done():
		return
	}
	var changes routeChanges
	i.loop.Post(func() {
		i.node.Replica.Subscribe(changes.recordChange)
		i.node.Endpoints.Subscribe(func(id hostid.ID) { changes.movedHosts = append(changes.movedHosts, id) })
	})
	config := routes.Config{Mode: i.config.InstallRoutes, Masquerades: i.config.Masquerades, ListRecentAddresses: i.routeWatch.released.listAddresses}
	i.routeInstaller.Run(i.lifetime, config, i.logger, func(query routes.Query) routes.Ownership {
		// After an error the ownership is unknown, and the reconciler retries.
		ownership, err := queryLoop(i, func() routes.Ownership { return i.describeOwnership(&changes, query) })
		if err != nil && isClosed(i.left) {
			// A host that has left stops its event loop at once, but its last routes must be right.
			<-i.loop.Stopped()
			return i.describeOwnership(&changes, routes.Query{IsComplete: true})
		}
		return ownership
	})
}

// describeOwnership runs on the event loop.
func (i *instance) describeOwnership(changes *routeChanges, query routes.Query) routes.Ownership {
	self, includesPeers, hasLeft := i.node.Membership.GetNewestOwnerID(), i.config.InstallRoutes == routes.All, isClosed(i.left)
	defer func() { *changes = routeChanges{self: self} }()
	ownership := routes.Ownership{HasLeft: hasLeft, SelfID: self.String(), LocalChange: i.routeWatch.local.watchNextChange()}
	if includesPeers {
		ownership.FleetChange = i.routeWatch.fleet.watchNextChange()
	}
	if ownership.IsKnown = (!self.IsZero() || hasLeft) && i.node.Replica.Genesis() != nil; !ownership.IsKnown {
		return ownership
	}
	ownership.Blocks = i.node.Replica.Plan().ListPrefixes()
	if query.IsComplete || changes.isUnbounded {
		ownership.Foreign = new(firewall.Foreign)
		ownership.Foreign.Unrouted, ownership.Foreign.Excluded = view.ListUnroutedPrefixes(i.node.Replica.Plan())
	}
	switch {
	case !i.config.InstallRoutes.IsEnabled():
	case !includesPeers:
		// One host's routes are few.
		ownership.Scope, ownership.Hosts = routetable.Everything, view.ListLocalRoutes(i.node)
	case query.IsComplete || changes.isUnbounded || changes.self != self || hasLeft:
		i.environment.Counters.Increment("routes.complete_updates")
		ownership.Scope, ownership.Hosts = routetable.Everything, view.ListFleetRoutes(i.node)
	default:
		ownership.Scope, ownership.Hosts = view.ListChangedRoutes(i.node, changes.collectOffsets(i.node.Replica, query.ChangedEndpoints))
	}
	return ownership
}

func (i *instance) reportRoutes(overview *api.Overview) {
	status := i.routeInstaller.GetStatus()
	overview.Routes = api.RouteStatus{InstalledCount: status.RouteCount, UnroutedPeerCount: status.UnroutedPeerCount, Problems: status.Problems}
	overview.Notices = append(overview.Notices, status.Problems...)
	if status.Err != nil {
		overview.Routes.Error = status.Err.Error()
		overview.Notices = append(overview.Notices, fmt.Sprintf("--install-routes or --masquerade, which need CAP_NET_ADMIN, is failing: %v", status.Err))
	}
}
