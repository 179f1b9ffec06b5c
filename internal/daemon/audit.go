package daemon

import (
	"ringlet/internal/api"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/view"
)

// describeSelf runs on the event loop.
func (i *instance) describeSelf() audit.Self {
	status := view.BuildStatus(i.node)
	var abandoned api.Overview
	i.checkAbandonedAllocations(&abandoned)
	return audit.Self{
		Node: i.node.Peer().Node, Host: api.Host{ID: status.HostID, Name: status.Name, Site: status.Site},
		ConfiguredAddresses: i.node.Gate.LatestScan().Addresses,
		Kernel:              i.buildKernelReport(),
		HasImported:         i.hasImported.Load(), HasConflicts: len(i.node.Ownership.ListConflicts())+len(abandoned.Conflicts) > 0 || i.node.Overlay.ExplainForeignCluster() != "",
	}
}

func (i *instance) checkFleet(api.Empty) (api.CheckResult, error) {
	return awaitLoop(i, operationTimeout, i.auditor.Check)
}

func (i *instance) measureUsage(api.Empty) (api.Usage, error) {
	return awaitLoop(i, operationTimeout, i.auditor.MeasureUsage)
}

func (i *instance) lookupAddress(request api.LookupRequest) (api.LookupResult, error) {
	if !request.Address.IsValid() {
		return api.LookupResult{}, api.NewError(api.InvalidRequest, "\"address\" is missing")
	}
	offset, err := i.convertAddress(request.Address)
	if err != nil {
		return api.LookupResult{}, err
	}
	return awaitLoop(i, operationTimeout, func(done func(api.LookupResult, error)) { i.auditor.LookupOffset(offset, done) })
}

func (i *instance) clearConflicts(api.Empty) (api.ClearConflictsResult, error) {
	return runOperation(i, func(done func(api.ClearConflictsResult, error)) {
		done(api.ClearConflictsResult{ClearedCount: i.node.Ownership.ClearQuarantine()}, nil)
	})
}
