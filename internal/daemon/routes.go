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
	i.loop.Post(func() { i.node.Replica.Subscribe(changes.recordChange) })
	config := routes.Config{Mode: i.config.InstallRoutes, Masquerades: i.config.Masquerades}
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

// routeChanges is what the reconciler has yet to learn. Only the event loop uses it.
type routeChanges struct {
	offsets block.Set
	// movedHosts holds the hosts that have joined, gone, or changed their endpoint.
	movedHosts  []hostid.ID
	hasNewEpoch bool
	// isUnbounded means that any route may have changed.
	isUnbounded bool
	self        hostid.ID
}

func (c *routeChanges) recordChange(change replica.Change) {
	c.isUnbounded = c.isUnbounded || change.Genesis != nil || change.Plan != nil || change.Closures != nil || change.Flags != 0 || (change.Epoch != nil && change.Previous == nil)
	for _, record := range change.Changed {
		c.offsets.AddSpan(record.Span)
	}
	if change.Epoch == nil || c.isUnbounded {
		return
	}
	c.hasNewEpoch = true
	for _, member := range change.Epoch.Members {
		if previous := change.Previous.FindMember(member.ID); previous == nil || previous.Endpoint != member.Endpoint {
			c.movedHosts = append(c.movedHosts, member.ID)
		}
	}
	for _, previous := range change.Previous.Members {
		if change.Epoch.FindMember(previous.ID) == nil {
			c.movedHosts = append(c.movedHosts, previous.ID)
		}
	}
}

// collectOffsets returns the changed offsets, and those of the hosts that have moved or have one of changedEndpoints.
func (c *routeChanges) collectOffsets(state *replica.Replica, changedEndpoints map[string]bool) *block.Set {
	for _, newest := range state.Epochs() {
		// A closed domain's ranges are routed to their hosts' new identities, which any epoch can confirm.
		isRerouted := c.hasNewEpoch && state.IsClosed(newest.Domain)
		if !isRerouted && len(changedEndpoints) == 0 {
			continue
		}
		for _, member := range newest.Members {
			if isRerouted || changedEndpoints[member.Endpoint] {
				c.movedHosts = append(c.movedHosts, member.ID)
			}
		}
	}
	for _, id := range c.movedHosts {
		for _, record := range state.Ring().ListOwnedRanges(id) {
			c.offsets.AddSpan(record.Span)
		}
	}
	return &c.offsets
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

// publishClaims makes every host route this host's imported addresses.
func (i *instance) publishClaims() error {
	_, err := queryLoop(i, func() api.Empty {
		if i.node.Replica.IsImporting() {
			var claimed block.Set
			allocations, _ := i.node.Allocator.ListAllocations()
			for _, allocation := range allocations {
				claimed.Add(allocation.Offset)
			}
			i.node.Ownership.PublishClaims(&claimed)
		}
		return api.Empty{}
	})
	return err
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
