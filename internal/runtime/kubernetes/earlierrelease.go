package kubernetes

import (
	"context"
	"encoding/json"
	"time"
)

// saveRevisionOfEarlierRelease saves what the node's previous agent has not. After a failure, a later call tries again.
func (a *agent) saveRevisionOfEarlierRelease(ctx context.Context) {
	if !a.needsEarlierRevision || time.Now().Before(a.revisionSearchTime) || a.options.loadRevision().Variables != nil {
		return
	}
	other, err := a.findPodOfEarlierRelease(ctx)
	if other != nil {
		previous, values := *a.options, a.settings
		previous.peerPort, previous.metricsPort, values.ClusterID = other.getArgument("peer-port"), other.getArgument("metrics-port"), a.joinedID
		values.Site = a.options.loadSettings().Site
		variables := previous.appendVariables(other.listDaemonVariables(), values)
		contents, _ := json.Marshal(savedRevision{other.Metadata.Labels[revisionLabel], variables, savedKeys{SecretName: other.getArgument("key-secret")}}) // Strings always encode.
		err = updateFile(a.options.getSavedRevisionPath(), contents, 0o600)
	}
	a.logWarning(err)
	a.needsEarlierRevision, a.revisionSearchTime = err != nil, time.Now().Add(max(maxDiscoveryInterval, time.Until(a.server.retryTime)))
}

// findPodOfEarlierRelease returns a ready pod of another revision, or else the DaemonSet's newest template of an earlier release, or nil.
func (a *agent) findPodOfEarlierRelease(ctx context.Context) (*pod, error) {
	ctx, cancel := context.WithTimeout(ctx, apiTimeout)
	defer cancel()
	for other, err := range a.server.iteratePods(ctx, nil) {
		if err != nil {
			return nil, err
		}
		if other.Metadata.Labels[revisionLabel] != a.options.revision && other.hasCondition("Ready") {
			return &other, nil
		}
	}
	templates, err := a.server.listPodTemplates(ctx)
	for _, template := range templates {
		// A pod with --revision would have saved its settings if it had been ready.
		if template.getArgument("revision") == "" {
			return &template, nil
		}
	}
	return nil, err
}
