package daemon

import (
	"fmt"

	"ringlet/internal/api"
	"ringlet/internal/core/replica"
)

// serveClusterVersion does not wait for unreached hosts, since a large fleet
// always has one. An older daemon among them is refused when it returns.
func (i *instance) serveClusterVersion(request api.ClusterVersionRequest) (api.ClusterVersion, error) {
	result, err := awaitLoop(i, operationTimeout, i.auditor.GetClusterVersion)
	if err != nil || !request.ShouldRaise {
		return result, err
	}
	if len(result.Outdated) > 0 && !request.IsForced {
		return result, fmt.Errorf("these hosts run a daemon that does not support cluster version %d: %s; upgrade them first. "+
			"With --force they lose their links, and serve only from their own space until they are upgraded", result.MaxVersion, formatHostNames(result.Outdated))
	}
	result.Version = result.MaxVersion
	return runOperation(i, func(done func(api.ClusterVersion, error)) {
		done(result, i.node.Replica.RaiseVersion(replica.MaxVersion))
	})
}
