package daemon

import (
	"net"
	"time"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/protocol/audit"
	"ringlet/internal/protocol/command"
	"ringlet/internal/protocol/timeline"
	"ringlet/internal/protocol/view"
)

// getDriverState runs on the event loop.
func (i *instance) getDriverState() command.DriverState {
	var abandoned api.Overview
	i.store.Abandoned.AddConflicts(&abandoned, i.node)
	state := command.DriverState{HasImported: i.importHost.HasImported(), HasConflicts: len(abandoned.Conflicts) > 0, Kernel: i.buildKernelReport()}
	state.KeyFingerprints = i.keys.Load().ListFingerprints()
	for _, problem := range i.rejections.ListRecentExcept(i.node.Overlay.IsUnrelatedDialer) {
		remoteHost, _, _ := net.SplitHostPort(problem.Endpoint)
		state.Refusals = append(state.Refusals, audit.Refusal{Endpoint: remoteHost, Message: problem.Message})
	}
	return state
}

func (i *instance) checkFleet(api.Empty) (api.CheckResult, error) {
	return awaitLoop(i, api.OperationTimeout, i.commands.Auditor.Check)
}

func (i *instance) surveyKeys(api.Empty) (api.KeyStatus, error) {
	return awaitLoop(i, api.OperationTimeout, i.commands.Auditor.SurveyKeys)
}

func (i *instance) measureUsage(api.Empty) (api.Usage, error) {
	return awaitLoop(i, api.OperationTimeout, i.commands.Auditor.MeasureUsage)
}

func (i *instance) lookupAddress(request api.LookupRequest) (api.LookupResult, error) {
	if !request.Address.IsValid() {
		return api.LookupResult{}, api.NewError(api.InvalidRequest, "\"address\" is missing")
	}
	offset, err := i.convertAddress(request.Address)
	if err != nil {
		return api.LookupResult{}, err
	}
	if err := i.node.CheckAllocationsUsable(); err != nil {
		return api.LookupResult{}, view.ConvertRequestError(err)
	}
	return awaitLoop(i, api.OperationTimeout, func(done func(api.LookupResult, error)) { i.commands.Auditor.LookupOffset(offset, done) })
}

func (i *instance) searchHistory(request api.HistoryRequest) (api.History, error) {
	now := time.Now()
	if err := request.Validate(now); err != nil {
		return api.History{}, err
	}
	filter := timeline.Filter{Name: request.Name}
	if !request.At.IsZero() {
		filter.At = timeline.ConvertTime(request.At)
	}
	if request.Address.IsValid() {
		var err error
		if filter.Offset, err = i.convertAddress(request.Address); err != nil {
			return api.History{}, err
		}
	}
	return awaitLoop(i, api.OperationTimeout, func(done func(api.History, error)) {
		if i.node.Replica.Genesis() == nil {
			done(api.History{}, api.NewRefusal(api.NotReady, advice.CauseNotJoined, "this host belongs to no cluster yet; retry once it has joined"))
			return
		}
		i.history.Searcher.Search(filter, timeline.ConvertTime(now), done)
	})
}

func (i *instance) clearConflicts(api.Empty) (api.ClearConflictsResult, error) {
	return runOperation(i, func(done func(api.ClearConflictsResult, error)) {
		done(api.ClearConflictsResult{ClearedCount: i.node.Ownership.ClearQuarantine()}, nil)
	})
}
