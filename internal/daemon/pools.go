package daemon

import "ringlet/internal/api"

func (i *instance) addPool(request api.PoolAddition) (api.PoolChangeResult, error) {
	if !request.CIDR.IsValid() {
		return api.PoolChangeResult{}, api.NewError(api.InvalidRequest, "\"cidr\" is missing")
	}
	return runCommand(i, i.commands.AddPool, request)
}

func (i *instance) removePool(request api.PoolRemoval) (api.PoolChangeResult, error) {
	return runCommand(i, i.commands.RemovePool, request)
}

func (i *instance) measurePools(api.Empty) (api.PoolUsageList, error) {
	return awaitLoop(i, api.OperationTimeout, i.commands.Auditor.MeasurePools)
}
