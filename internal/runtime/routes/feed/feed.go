// Package feed tells the route reconciler and the local API which host owns which CIDRs, and when that changes.
package feed

import (
	"ringlet/internal/api"
	"ringlet/internal/core/env"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/platform/firewall"
	"ringlet/internal/platform/routetable"
	"ringlet/internal/protocol/node"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/routes"
)

// Feed follows one host's replica. Only the event loop may use it.
type Feed struct {
	environment *env.Environment
	host        *node.Node
	// local signals the changes to the local host's ranges, and fleet those to any range.
	local, fleet changeSignal
	ownedCount   int
	// changes is nil until DescribeOwnership has returned a known ownership.
	changes *routeChanges
}

// New subscribes to the changes of host.
func New(environment *env.Environment, host *node.Node) *Feed {
	// A random origin keeps a revision from matching one of an earlier process.
	origin := changeSignal{revision: environment.Random.Uint64()}
	f := &Feed{environment: environment, host: host, local: origin, fleet: origin, ownedCount: -1}
	host.Membership.Subscribe(f.local.notifySubscribers)
	host.Endpoints.Subscribe(f.handleMove)
	host.SubscribeToWholeReplica(f.local.notifySubscribers)
	host.Replica.Subscribe(f.handleChange)
	return f
}

func (f *Feed) handleMove(id hostid.ID) {
	if f.changes != nil {
		f.changes.movedHosts = append(f.changes.movedHosts, id)
	}
	f.fleet.notifySubscribers()
}

func (f *Feed) handleChange(change replica.Change) {
	if f.changes != nil {
		f.changes.recordChange(change)
	}
	f.fleet.notifySubscribers()
	self := f.host.Membership.Self()
	ownedCount := f.host.Replica.Ring().CountOwned(self)
	for _, closedID := range f.host.Membership.ListClosedIdentities() {
		ownedCount += f.host.Replica.Ring().CountOwned(closedID)
	}
	isAffected := ownedCount != f.ownedCount || change.Plan != nil || change.Flags != 0
	for _, record := range change.Changed {
		isAffected = isAffected || record.Owner == self
	}
	f.ownedCount = ownedCount
	if isAffected {
		f.local.notifySubscribers()
	}
}

// WatchRoutes returns a channel that the next change of ListRoutes closes, or nil if revision is not the current one.
func (f *Feed) WatchRoutes(includesFleet bool, revision string) <-chan struct{} {
	if includesFleet {
		return f.fleet.subscribeAfter(revision)
	}
	return f.local.subscribeAfter(revision)
}

// ListRoutes returns the routes of all hosts, or of the local host.
func (f *Feed) ListRoutes(includesFleet bool) api.Routes {
	if includesFleet {
		return api.Routes{Hosts: view.ListFleetRoutes(f.host), Revision: f.fleet.formatRevision()}
	}
	return api.Routes{Hosts: view.ListLocalRoutes(f.host), Revision: f.local.formatRevision()}
}

// ExpectsPeerRoutes reports whether the host has a neighbor, and another host owns addresses.
func (f *Feed) ExpectsPeerRoutes() bool {
	self := f.host.Membership.GetNewestOwnerID()
	isPeer := func(owner hostid.ID) bool { return !owner.IsPool() && owner.Node != self.Node }
	return len(f.host.Overlay.Neighbors()) > 0 && f.host.Replica.Ring().HasOwner(isPeer)
}

// DescribeOwnership returns what a reconciler with config needs. It serves only one reconciler.
func (f *Feed) DescribeOwnership(config routes.Config, query routes.Query, hasLeft bool) routes.Ownership {
	state, self, changes := f.host.Replica, f.host.Membership.GetNewestOwnerID(), f.changes
	f.changes = &routeChanges{self: self}
	config.AcceptsVXLAN = config.AcceptsVXLAN || query.RetainsTunnel
	config.AcceptsVXLAN = config.AcceptsVXLAN || query.RetainsTunnel
	ownership := routes.Ownership{HasLeft: hasLeft, SelfID: self.String(), LocalChange: f.local.watchNextChange()}
	if config.Mode.RoutesToPeers() || config.HasTunnel() {
		ownership.FleetChange = f.fleet.watchNextChange()
	}
	// A partial ring would delete the routes that an earlier identity has left for running containers.
	ownership.IsKnown = (!self.IsZero() || hasLeft) && state.Genesis() != nil && !state.IsPartial()
	if !ownership.IsKnown {
		f.changes = nil
		return ownership
	}
	isComplete := query.IsComplete || changes == nil || changes.isUnbounded || changes.self != self || hasLeft
	ownership.Blocks = state.Plan().ListPrefixes()
	if isComplete {
		ownership.Foreign = &firewall.Foreign{IsImporting: state.IsImporting()}
		ownership.Foreign.Unrouted, ownership.Foreign.Excluded = view.ListUnroutedPrefixes(state.Plan())
		ownership.Foreign.Unmasqueraded = state.Plan().ListUnmasqueradedPrefixes()
	} else {
		changes.addResolvedHosts(state, query.ChangedEndpoints)
	}
	if config.HasTunnel() && isComplete {
		ownership.Members, ownership.HasAllMembers = f.describeMembers(listMemberIDs(state)), true
	} else if config.HasTunnel() {
		ownership.Members = f.describeMembers(changes.movedHosts)
	}
	switch {
	case !config.Mode.IsEnabled():
	case !config.Mode.RoutesToPeers():
		// One host's routes are few.
		ownership.Scope, ownership.Hosts = routetable.Everything, view.ListLocalRoutes(f.host)
	case isComplete:
		f.environment.Counters.Increment("routes.complete_updates")
		ownership.Scope, ownership.Hosts = routetable.Everything, view.ListFleetRoutes(f.host)
	default:
		ownership.Scope, ownership.Hosts = view.ListChangedRoutes(f.host, changes.collectOffsets(state))
	}
	return ownership
}

func listMemberIDs(state *replica.Replica) (ids []hostid.ID) {
	for _, newest := range state.AllEpochs() {
		for _, member := range newest.Members {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// describeMembers counts the hosts of a closed domain as members until its space has returned.
func (f *Feed) describeMembers(ids []hostid.ID) []routes.Member {
	members, includesClosed := make([]routes.Member, len(ids)), f.host.Replica.HasUnreleasedClosure()
	for index, id := range ids {
		members[index].ID = id.String()
		if includesClosed || !f.host.Replica.IsClosed(id.Domain) {
			members[index].Endpoint = f.host.Endpoints.GetEndpoint(id)
		}
	}
	return members
}
