package daemon

import (
	"fmt"

	"ringlet/internal/api"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/routes"
)

var (
	_ = metrics.DefineGauge("installed_routes", "Routes that --install-routes keeps in the kernel.",
		func(o *api.Overview) int { return o.Routes.InstalledCount })
	_ = metrics.DefineFlag("routes_failed", "1 while the daemon cannot install its routes.",
		func(o *api.Overview) bool { return o.Routes.Error != "" })
)

// installRoutes serves --install-routes for the instance's lifetime. It starts
// after the verification, since a stale state would announce other hosts' addresses.
func (i *instance) installRoutes() {
	if !i.config.InstallRoutes.IsEnabled() {
		return
	}
	select {
	case <-i.verified:
	case <-i.lifetime.Done():
		return
	}
	i.routeInstaller.Run(i.lifetime, i.logger, func() routes.Ownership {
		// After an error the ownership is unknown, and the installer retries.
		ownership, _ := queryLoop(i, i.describeOwnership)
		return ownership
	})
	if isClosed(i.left) {
		if err := routes.RemoveAll(); err != nil {
			i.logger.Warn("cannot remove the routes", "error", err)
		}
	}
}

// describeOwnership runs on the event loop.
func (i *instance) describeOwnership() routes.Ownership {
	self := i.node.Membership.Self()
	ownership := routes.Ownership{IsKnown: !self.IsZero(), SelfID: self.String(), LocalChange: i.routeWatch.local.subscribe()}
	switch {
	case !ownership.IsKnown:
	case i.config.InstallRoutes == routes.All:
		ownership.Hosts, ownership.FleetChange = view.ListFleetRoutes(i.node), i.routeWatch.fleet.subscribe()
	default:
		ownership.Hosts = view.ListLocalRoutes(i.node)
	}
	return ownership
}

func (i *instance) reportRoutes(overview *api.Overview) {
	var err error
	if overview.Routes.InstalledCount, err = i.routeInstaller.GetStatus(); err != nil {
		overview.Routes.Error = err.Error()
		overview.Notices = append(overview.Notices, fmt.Sprintf("--install-routes, which needs CAP_NET_ADMIN, is failing: %v", err))
	}
}
