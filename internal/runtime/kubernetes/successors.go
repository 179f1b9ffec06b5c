package kubernetes

import (
	"context"
	"maps"
	"slices"
	"time"
)

// successors describes the other Ringlet pods of the node that are not deleted.
type successors struct {
	hasPod, hasReadyPod bool
	// hasGracePeriodEnded refers to this pod. The kubelet does not shorten a termination that has begun.
	hasGracePeriodEnded bool
}

func (s *successors) addPod(isReady bool) { s.hasPod, s.hasReadyPod = true, s.hasReadyPod || isReady }

// findSuccessors returns errNotPermitted after an uninstallation, or from an API server that is starting.
func (a *agent) findSuccessors(ctx context.Context, server *apiServer) (found successors, _ error) {
	pods, err := server.listPods(ctx, a.options.nodeName)
	var self pod
	for _, other := range pods {
		if other.Metadata.Name == a.options.podName {
			deadline, err := time.Parse(time.RFC3339, other.Metadata.DeletionTimestamp)
			self, found.hasGracePeriodEnded = other, err == nil && time.Now().After(deadline)
		} else if other.Metadata.DeletionTimestamp == "" {
			found.addPod(other.hasCondition("Ready"))
		}
	}
	if err != nil || found.hasPod {
		return found, err
	}
	pods, err = server.listCachedPods(ctx, "")
	// A successor with this pod's requests fits once this pod has ended, and may need it to end.
	found.hasPod = slices.ContainsFunc(pods, func(other pod) bool {
		return other.Metadata.DeletionTimestamp == "" && other.requiresNode(a.options.nodeName) && !maps.Equal(other.getRequests(), self.getRequests())
	})
	return found, err
}

func (p pod) requiresNode(nodeName string) bool {
	for _, term := range p.Spec.Affinity.NodeAffinity.RequiredDuringSchedulingIgnoredDuringExecution.NodeSelectorTerms {
		for _, requirement := range term.MatchFields {
			if slices.Contains(requirement.Values, nodeName) {
				return true
			}
		}
	}
	return false
}

func (p pod) getRequests() map[string]string {
	if len(p.Spec.Containers) == 0 {
		return nil
	}
	return p.Spec.Containers[0].Resources.Requests
}
