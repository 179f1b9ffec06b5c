package daemon

import (
	"fmt"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/view"
	"ringlet/internal/runtime/companion"
	"ringlet/internal/runtime/routes"
	"ringlet/internal/runtime/routes/feed"
	"ringlet/internal/runtime/routes/probe"
	"ringlet/internal/runtime/scan"
)

// watchTimeout is when a request for changed routes returns the unchanged ones.
const watchTimeout = 20 * time.Second

type routeWatch struct {
	feed       *feed.Feed
	released   scan.RecentReleases
	companions companion.Monitor
	prober     probe.Prober
}

func (c *Config) getRoutesConfig() routes.Config {
	return routes.Config{Mode: c.InstallRoutes, Masquerades: c.Masquerades, AcceptsVXLAN: c.AcceptsVXLAN, VXLANPort: c.VXLANPort}
}

func (i *instance) watchRoutes() {
	i.routeWatch.feed = feed.New(i.environment, i.node)
	i.connectDataPlane()
}

func (i *instance) watchCompanions() {
	i.routeWatch.companions.Run(i.lifetime, i.config.BGPSocket, i.config.Storage.RuntimeDirectory, func() []api.HostRoutes {
		if !wakeup.IsClosed(i.verified) {
			return nil
		}
		neighbors, _ := queryLoop(i, func() []api.HostRoutes { return view.ListNeighborRoutes(i.node) }) // It fails only at a stop.
		return neighbors
	})
}

// installRoutes serves --install-routes and --masquerade for the instance's lifetime. It
// starts after the verification, since a stale state would announce other hosts' addresses.
func (i *instance) installRoutes() {
	if !i.config.InstallRoutes.IsEnabled() && !i.config.Masquerades {
		return
	}
	config := i.config.getRoutesConfig()
	config.Endpoint, config.ListRecentAddresses = i.advertised.Endpoint, i.routeWatch.released.ListAddresses
	routes.PrepareTunnel(config)
	select {
	case <-i.verified:
	case <-i.lifetime.Done():
		return
	}
	// If a release fails, the next check reuses the address.
	removeProbe := func() { _ = i.routeWatch.prober.RemoveContainer() }
	i.goroutines.Go(removeProbe)
	defer removeProbe()
	i.routeInstaller.Run(i.lifetime, config, i.logger, func(query routes.Query) routes.Ownership {
		describe := func() routes.Ownership {
			return i.routeWatch.feed.DescribeOwnership(config, query, wakeup.IsClosed(i.left))
		}
		// After an error the ownership is unknown, and the reconciler retries.
		ownership, err := queryLoop(i, describe)
		if err != nil && wakeup.IsClosed(i.left) {
			// A host that has left stops its event loop at once, but its last routes must be right.
			<-i.loop.Stopped()
			return describe()
		}
		return ownership
	})
}

// getRoutes returns the routes of the local host or of all hosts. If
// afterRevision is current, it first waits for a change, for cancelled or for watchTimeout.
func (i *instance) getRoutes(includesFleet bool, afterRevision string, cancelled <-chan struct{}) (api.Routes, error) {
	if err := i.awaitVerification(); err != nil {
		return api.Routes{}, err
	}
	changed, err := queryLoop(i, func() <-chan struct{} { return i.routeWatch.feed.WatchRoutes(includesFleet, afterRevision) })
	if err != nil {
		return api.Routes{}, err
	}
	if changed != nil {
		select {
		case <-changed:
		case <-cancelled:
		case <-i.loop.Stopped():
		case <-time.After(watchTimeout):
		}
	}
	return queryLoop(i, func() api.Routes { return i.routeWatch.feed.ListRoutes(includesFleet) })
}

func (i *instance) reportRoutes(overview *api.Overview) {
	status := i.routeInstaller.GetStatus()
	bgpProblems := i.routeWatch.companions.ListRouteProblems(
		i.node.Replica.Plan().ListPrefixes(), i.routeWatch.feed.ExpectsPeerRoutes())
	status.Problems = slices.Concat(status.Problems, bgpProblems)
	overview.Notices = append(overview.Notices, i.routeWatch.companions.ListNotices()...)
	overview.Routes = api.RouteStatus{InstalledCount: status.RouteCount, UnroutedPeerCount: status.UnroutedPeerCount, Problems: status.Problems}
	overview.Notices = append(overview.Notices, status.Problems...)
	if status.Err != nil {
		overview.Routes.Error = status.Err.Error()
		overview.Notices = append(overview.Notices, fmt.Sprintf("--install-routes or --masquerade, which need CAP_NET_ADMIN, is failing: %v", status.Err))
	}
}
