package kubernetes

import (
	"context"
	"strings"
)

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
