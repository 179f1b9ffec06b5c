package kubernetes

import (
	"context"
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
