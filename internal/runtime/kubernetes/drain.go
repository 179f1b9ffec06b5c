package kubernetes

import (
	"context"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/client-go/tools/cache"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// removalTaints are those that Cluster Autoscaler and Karpenter add before they evict a node's pods.
var removalTaints = []string{"ToBeDeletedByClusterAutoscaler", "karpenter.sh/disrupted"}

// watchRemovalTaints updates a.hasRemovalTaint until ctx ends. Like the kubelet's, the watch selects one Node by name.
func (a *agent) watchRemovalTaints(ctx context.Context) {
	handleNode := func(node any) {
		isTainted := hasTaint(node.(*corev1.Node), removalTaints...)
		if previous := a.hasRemovalTaint.Load(); previous == nil || *previous != isTainted {
			a.hasRemovalTaint.Store(&isTainted)
		}
	}
	_, informer := cache.NewInformerWithOptions(cache.InformerOptions{
		ListerWatcher: a.server.NewListWatch("nodes", fields.OneTermEqualSelector("metadata.name", a.options.nodeName)),
		ObjectType:    &corev1.Node{},
		Handler: cache.ResourceEventHandlerFuncs{
			AddFunc: handleNode, UpdateFunc: func(_, node any) { handleNode(node) },
		},
	})
	informer.RunWithContext(ctx)
}

// applyRemovalTaint drains the daemon of a tainted node. It cancels only its own drain, not an operator's.
func (a *agent) applyRemovalTaint(ctx context.Context, status api.Status) error {
	isTainted := a.hasRemovalTaint.Load()
	if isTainted == nil || (*isTainted && status.IsDrained) || (!*isTainted && !status.IsDrainedByAutoscaler) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, supervisor.CheckInterval)
	defer cancel()
	_, err := client.Post[api.DrainResult](ctx, a.client, api.DrainPath, api.DrainRequest{Cancels: !*isTainted, IsFromAutoscaler: true})
	if err == nil {
		a.Logger.Info("applied an autoscaler's taint to the daemon", "drained", *isTainted)
	}
	return err
}
