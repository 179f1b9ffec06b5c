package daemon

import (
	"net/netip"

	"ringlet/internal/api"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/routes/probe"
)

// connectDataPlane gives `ringlet check` the state of the routes, and a temporary container.
func (i *instance) connectDataPlane() {
	prober := &i.routeWatch.prober
	prober.Allocate = func(attributes api.Attributes) (api.Allocation, error) {
		return i.allocateAddress(probe.AllocationID, api.AllocationRequest{Attributes: attributes}, nil)
	}
	prober.HasHostSource = func(destination netip.Addr) bool {
		status := i.routeInstaller.GetStatus()
		return (destination.Is4() && status.HasIPv4Source) || (destination.Is6() && status.HasIPv6Source)
	}
	prober.Release = func() error {
		if allocations, err := i.requests.Lookup(request.SelectID(probe.AllocationID)); len(allocations) == 0 {
			return err
		}
		return i.requests.Release(probe.AllocationID, nil)
	}
	i.commands.Auditor.SetDataPlane(audit.DataPlane{
		ListProblems: func() []string {
			var overview api.Overview
			i.reportRoutes(&overview)
			return overview.Routes.ListProblems()
		},
		RunProbe: func(step audit.ProbeRequest, done func(audit.ProbeReport)) {
			report := audit.ProbeReport{Error: "its setting install-routes is none"}
			i.runInBackground(func() {
				if i.config.InstallRoutes.IsEnabled() {
					report = prober.RunStep(step)
				}
			}, func() { done(report) })
		},
	})
}

func (i *instance) checkConnectivity(request api.ConnectivityRequest) (api.ConnectivityResult, error) {
	return awaitLoop(
		i,
		api.OperationTimeout,
		func(done func(api.ConnectivityResult, error)) { i.commands.Auditor.CheckConnectivity(request, done) },
	)
}
