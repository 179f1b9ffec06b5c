package kubernetes

import (
	"context"

	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/kubernetes/pools"
)

// watchPools sets a.pools, which stays nil without --pools-config-map.
func (a *agent) watchPools(ctx context.Context) {
	if a.options.poolsConfigMap == "" {
		return
	}
	a.pools = pools.StartService(ctx, pools.Config{
		Server: a.server, ConfigMapName: a.options.poolsConfigMap, Daemon: a.client, Logger: a.Logger,
		DataDirectory: a.options.dataDirectory, RuntimeDirectory: a.options.runtimeDirectory,
		ResultDirectory: cni.ResultDirectory,
	})
}
