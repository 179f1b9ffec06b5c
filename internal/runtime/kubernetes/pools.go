package kubernetes

import (
	"context"
	"errors"

	"k8s.io/apimachinery/pkg/fields"

	"ringlet/internal/runtime/kubernetes/cniconfig"
	"ringlet/internal/runtime/kubernetes/pools"
)

var errPoolsUnread = errors.New("this node gets no pods until it has read the chart's pools from the API server")

// watchPools sets a.pools, which stays nil without --pools-config-map.
func (a *agent) watchPools(ctx context.Context) {
	if a.options.poolsConfigMap == "" {
		return
	}
	a.pools = pools.NewWatcher(pools.Config{
		Declarations: a.server.NewConfigMapListWatch(a.options.poolsConfigMap),
		Namespaces:   a.server.NewListWatch("namespaces", fields.Everything()),
		Daemon:       a.client, Logger: a.Logger,
		DataDirectory: a.options.dataDirectory, RuntimeDirectory: a.options.runtimeDirectory,
	})
	go a.pools.Run(ctx)
}

// buildNetworkConfig returns the chart's network configuration with the pools of the namespaces. A node that has
// no saved copy of those needs the API server, unless a release without pools has configured it.
func (a *agent) buildNetworkConfig() (config cniconfig.Config, err error) {
	config = a.options.getNetworkConfig()
	if a.pools == nil {
		return config, nil
	}
	policy, isKnown := a.pools.GetPolicy()
	if !isKnown && config.Path != "" && !config.WasInstalled() {
		return config, errPoolsUnread
	}
	config.Contents, err = policy.ExtendConfig(config.Contents, cniconfig.PluginNames)
	return config, err
}
