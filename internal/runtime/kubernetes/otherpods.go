package kubernetes

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
)

// revisionLabel holds the hash of a pod's template.
const revisionLabel = "controller-revision-hash"

// getArgument returns the value of a flag of the pod's agent, or "".
func (p pod) getArgument(flagName string) string {
	for _, container := range p.Spec.Containers {
		for _, argument := range container.Args {
			if value, isFound := strings.CutPrefix(argument, "--"+flagName+"="); isFound {
				return value
			}
		}
	}
	return ""
}

func (p pod) listDaemonVariables() (variables []string) {
	for _, container := range p.Spec.Containers {
		for _, variable := range container.Env {
			variables = append(variables, variable.Name+"="+variable.Value)
		}
	}
	return slices.DeleteFunc(variables, func(variable string) bool { return !isDaemonVariable(variable) })
}

// saveRevisionOfEarlierRelease saves what the node's previous agent has not, from a ready pod of another revision.
func (a *agent) saveRevisionOfEarlierRelease(ctx context.Context) error {
	if a.joinedID == "" || a.options.loadRevision().Variables != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, apiTimeout)
	defer cancel()
	for other, err := range a.server.iteratePods(ctx, nil) {
		if err != nil {
			return err
		}
		if revision := other.Metadata.Labels[revisionLabel]; revision != a.options.revision && other.hasCondition("Ready") {
			previous, values := *a.options, a.settings
			previous.peerPort, previous.metricsPort, values.ClusterID = other.getArgument("peer-port"), other.getArgument("metrics-port"), a.joinedID
			values.Site = a.options.loadSettings().Site
			variables := previous.appendVariables(other.listDaemonVariables(), values)
			contents, _ := json.Marshal(savedRevision{revision, variables, savedKeys{SecretName: other.getArgument("key-secret")}}) // Strings always encode.
			return updateFile(a.options.getSavedRevisionPath(), contents, 0o600)
		}
	}
	return nil
}

// isSecretOfMostNodes reports whether more than half of the other nodes have a ready pod with this pod's Secret.
func (a *agent) isSecretOfMostNodes(ctx context.Context) bool {
	pods, err := a.server.listPods(ctx, "")
	nodes, adoptingNodes := map[string]bool{}, map[string]bool{}
	for _, other := range pods {
		if name := other.Spec.NodeName; name != "" && name != a.options.nodeName {
			if nodes[name] = true; other.hasCondition("Ready") && other.getArgument("key-secret") == a.options.keySecretName {
				adoptingNodes[name] = true
			}
		}
	}
	return err == nil && 2*len(adoptingNodes) > len(nodes)
}
