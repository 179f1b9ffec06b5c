package daemon

import (
	"fmt"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/platform/routetable"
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
	var changes routeChanges
	i.loop.Post(func() { i.node.Replica.Subscribe(changes.recordChange) })
	i.routeInstaller.Run(i.lifetime, i.logger, func(isComplete bool) routes.Ownership {
		// After an error the ownership is unknown, and the installer retries.
		ownership, _ := queryLoop(i, func() routes.Ownership { return i.describeOwnership(&changes, isComplete) })
		return ownership
	})
	if isClosed(i.left) {
		if err := routes.RemoveAll(); err != nil {
			i.logger.Warn("cannot remove the routes", "error", err)
		}
	}
}

// routeChanges is what the installer has yet to learn. Only the event loop uses it.
type routeChanges struct {
	offsets block.Set
	// isUnbounded means that an endpoint or the address plan may have changed.
	isUnbounded bool
	self        hostid.ID
}

func (c *routeChanges) recordChange(change replica.Change) {
	c.isUnbounded = c.isUnbounded || change.Genesis != nil || change.Plan != nil || change.Epoch != nil
	for _, record := range change.Changed {
		c.offsets.AddSpan(record.Span)
	}
}

// describeOwnership runs on the event loop.
func (i *instance) describeOwnership(changes *routeChanges, isComplete bool) routes.Ownership {
	self, includesPeers := i.node.Membership.Self(), i.config.InstallRoutes == routes.All
	ownership := routes.Ownership{
		IsKnown: !self.IsZero(), SelfID: self.String(), NeedsCompleteUpdate: !isComplete && (changes.isUnbounded || changes.self != self),
		LocalChange: i.routeWatch.local.subscribe(),
	}
	if includesPeers {
		ownership.FleetChange = i.routeWatch.fleet.subscribe()
	}
	switch {
	case !ownership.IsKnown:
	case !includesPeers:
		// One host's routes are few.
		ownership.Scope, ownership.Hosts, ownership.NeedsCompleteUpdate = routetable.Everything, view.ListLocalRoutes(i.node), false
	case isComplete:
		ownership.Hosts = view.ListFleetRoutes(i.node)
	default:
		ownership.Scope, ownership.Hosts = view.ListChangedRoutes(i.node, &changes.offsets)
	}
	*changes = routeChanges{self: self}
	return ownership
}

func (i *instance) reportRoutes(overview *api.Overview) {
	var err error
	if overview.Routes.InstalledCount, err = i.routeInstaller.GetStatus(); err != nil {
		overview.Routes.Error = err.Error()
		overview.Notices = append(overview.Notices, fmt.Sprintf("--install-routes, which needs CAP_NET_ADMIN, is failing: %v", err))
	}
}
