// Package termination reports the machines whose termination Karpenter or a provider of Cluster API has confirmed.
//
// Their only confirmation is that the controller removes its finalizer from the machine's object, which does not record
// who has removed it. So the reporter adds a finalizer of its own, and while that is present, the chart's admission
// policy lets only the controller remove the other. See docs/internals/kubernetes.md.
package termination

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/tools/cache"

	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	clusterNameLabel = "cluster.x-k8s.io/cluster-name"
	providerIDIndex  = "providerID"
	// A pass over the cached objects starts passInterval after the previous one. It patches at most maxPatchCount
	// objects of each action, so that binding a whole fleet does not delay a report.
	passInterval  = 500 * time.Millisecond
	maxPatchCount = 25
	passTimeout   = 30 * time.Second
	// reportTimeout is how long failing reports may delay the deletion of machine objects, as when the workload
	// cluster itself is being deleted.
	reportTimeout = 10 * time.Minute
	// cleanPassCount passes without a finalizer end an uninstallation. A running reporter may add one in the first.
	cleanPassCount = 4
)

// Options select the machine objects of one Kubernetes cluster.
type Options struct {
	Resource schema.GroupVersionResource
	// Finalizer is the controller's. PolicyName is that of the admission policy and of its binding.
	Finalizer, PolicyName string
	// ClusterNamespace and ClusterName identify a Cluster of Cluster API. They are empty for Karpenter.
	ClusterNamespace, ClusterName string
	MachineIDSource               string
}

// Reporter keeps no state outside the API servers, so several may run at once.
type Reporter struct {
	Options
	supervisor.WarningLog
	// objects reaches the machine objects and the policy, and workload the Nodes and the reports.
	objects  dynamic.Interface
	workload *kubeapi.Client

	machines, nodes cache.SharedIndexInformer
	// failureTime is when the reports began to fail, or zero.
	failureTime time.Time
}

// NewReporter returns a Reporter that is idle until Run or Uninstall.
func NewReporter(options Options, objects dynamic.Interface, workload *kubeapi.Client, logger *slog.Logger) *Reporter {
	r := &Reporter{Options: options, objects: objects, workload: workload}
	r.Logger = logger
	resource := objects.Resource(r.Resource).Namespace(r.ClusterNamespace)
	r.machines = newSummaryInformer(&cache.ListWatch{
		ListWithContextFunc: func(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
			return resource.List(ctx, options)
		},
		WatchFuncWithContext: func(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
			return resource.Watch(ctx, options)
		},
	}, &unstructured.Unstructured{}, r.summarizeMachine, nil)
	r.nodes = newSummaryInformer(workload.NewListWatch("nodes", fields.Everything()), &corev1.Node{}, r.summarizeNode,
		cache.Indexers{providerIDIndex: func(item any) ([]string, error) { return []string{item.(*node).providerID}, nil }})
	return r
}

// Run reports terminations until ctx ends.
func (r *Reporter) Run(ctx context.Context) {
	go r.machines.RunWithContext(ctx)
	go r.nodes.RunWithContext(ctx)
	for supervisor.SleepFor(ctx, passInterval) {
		_, err := r.reconcileMachines(ctx)
		r.LogWarning(err)
	}
}

// Uninstall deletes the policy's binding, which makes every reporter remove its finalizers, and waits for that.
func (r *Reporter) Uninstall(ctx context.Context) error {
	err := r.objects.Resource(bindingResource).Delete(ctx, r.PolicyName, metav1.DeleteOptions{})
	if err != nil && !apierrors.IsNotFound(err) {
		return err
	}
	_, err = r.objects.Resource(r.Resource).Namespace(r.ClusterNamespace).List(ctx, metav1.ListOptions{Limit: 1})
	if apierrors.IsNotFound(err) {
		return nil // The resource's definition is gone, and its objects with it.
	}
	go r.machines.RunWithContext(ctx)
	for cleanCount := 0; cleanCount < cleanPassCount && supervisor.SleepFor(ctx, passInterval); cleanCount++ {
		isSynced := r.machines.HasSynced()
		releasedCount, err := r.reconcileMachines(ctx)
		if r.LogWarning(err); err != nil || releasedCount > 0 || !isSynced {
			cleanCount = -1
		}
	}
	return ctx.Err()
}

// reconcileMachines runs one pass, and returns the number of objects whose finalizer it has tried to remove.
func (r *Reporter) reconcileMachines(ctx context.Context) (releasedCount int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	isSynced := r.machines.HasSynced()
	items := r.machines.GetStore().List()
	guardedFinalizer, err := r.readGuardedFinalizer(ctx)
	if err != nil {
		return 0, err
	}
	selected := map[action][]*machine{}
	for _, item := range items {
		m := item.(*machine)
		next := r.selectAction(m, guardedFinalizer)
		if len(selected[next]) < maxPatchCount && (next != actionBind || r.findMachineID(m) != "") {
			selected[next] = append(selected[next], m)
		}
	}
	// A reporter that has replaced another starts with an empty cache.
	if isSynced && len(selected[actionReport]) == 0 {
		r.failureTime = time.Time{}
	}
	released, err := r.reportMachines(ctx, selected[actionReport])
	released = append(released, selected[actionRelease]...)
	for _, m := range released {
		err = errors.Join(err, ignoreChange(r.releaseMachine(ctx, m)))
	}
	for _, m := range selected[actionBind] {
		if machineID := r.findMachineID(m); machineID != "" {
			err = errors.Join(err, ignoreChange(r.bindMachine(ctx, m, guardedFinalizer, machineID)))
		}
	}
	return len(released), err
}

// ignoreChange drops the error of a patch whose object has changed, since the next pass sees that change.
func ignoreChange(err error) error {
	if apierrors.IsConflict(err) || apierrors.IsNotFound(err) {
		return nil
	}
	return err
}

// findMachineID returns the machine ID to which m is bound, or else that of the only Node with its provider ID, or "".
func (r *Reporter) findMachineID(m *machine) string {
	if m.boundMachineID != "" || !r.nodes.HasSynced() {
		return m.boundMachineID
	}
	matches, _ := r.nodes.GetIndexer().ByIndex(providerIDIndex, m.providerID) // The index exists.
	if len(matches) != 1 {
		return ""
	}
	return matches[0].(*node).machineID
}

// reportMachines returns those of terminated that no longer need the reporter's finalizer.
func (r *Reporter) reportMachines(ctx context.Context, terminated []*machine) ([]*machine, error) {
	if len(terminated) == 0 {
		return nil, nil
	}
	err := r.recordTerminations(ctx, terminated)
	switch {
	case err == nil:
		r.failureTime = time.Time{}
		for _, m := range terminated {
			r.Logger.Info("reported a terminated machine", "name", m.Name, "machine_id", m.boundMachineID)
		}
		return terminated, nil
	case r.failureTime.IsZero():
		r.failureTime = time.Now()
	case time.Since(r.failureTime) > reportTimeout:
		for _, m := range terminated {
			r.Logger.Error("cannot report a terminated machine; pass its ID to report-terminated.sh",
				"name", m.Name, "machine_id", m.boundMachineID)
		}
		return terminated, err
	}
	return nil, fmt.Errorf("report %d terminated machines: %w", len(terminated), err)
}
