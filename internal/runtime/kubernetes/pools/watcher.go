package pools

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/tools/cache"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	// checkInterval is the time between two comparisons of the declarations with the plan, while they differ.
	checkInterval = time.Second
	// idleCheckInterval is that time otherwise.
	idleCheckInterval = 30 * time.Second
	// In the first eagerDuration of a difference, about one node of the cluster adds the pools in each checkInterval.
	// Then that rate falls by slowFactor, because each attempt costs a revision of the plan.
	eagerDuration = 30 * time.Second
	slowFactor    = 30
)

// Config holds the sources of a Watcher.
type Config struct {
	// Declarations lists only the chart's ConfigMap, and Namespaces every namespace.
	Declarations, Namespaces cache.ListerWatcher
	Daemon                   *client.Client
	// DataDirectory keeps the Policy, for a start without the API server.
	DataDirectory string
	// RuntimeDirectory receives the names of the declared pools, for `ringlet pool remove`.
	RuntimeDirectory string
	Logger           *slog.Logger
}

// Watcher follows the declarations and the namespaces. It reads the namespaces only in a cluster with pools.
// A nil Watcher has no policy, no change and no notice.
type Watcher struct {
	Config
	configMaps, namespaces cache.SharedInformer
	changes                chan struct{}
	// hasPlannedPool means that the plan has had a pool, which may be undeclared.
	hasPlannedPool atomic.Bool
	declarations   atomic.Pointer[[]declaration]
	// policy is nil until it has been read from the API server or from DataDirectory.
	policy atomic.Pointer[Policy]
	// isPolicyNew is true from a change of policy to the next call of TakeChange.
	isPolicyNew atomic.Bool
	// additionNotice, if not nil, has a line for each declared CIDR that the plan lacks.
	additionNotice atomic.Pointer[string]
}

// NewWatcher returns a Watcher that has the saved policy, and is idle until Run.
func NewWatcher(config Config) *Watcher {
	w := &Watcher{Config: config, changes: make(chan struct{}, 1)}
	w.configMaps = cache.NewSharedInformer(config.Declarations, &corev1.ConfigMap{}, 0)
	w.namespaces = cache.NewSharedInformer(config.Namespaces, &corev1.Namespace{}, 0)
	// These calls fail only for an informer that has been started.
	_ = w.namespaces.SetTransform(summarizeNamespace)
	for _, informer := range []cache.SharedInformer{w.configMaps, w.namespaces} {
		notify := func(any) { w.notifyChange() }
		_, _ = informer.AddEventHandler(cache.ResourceEventHandlerFuncs{
			AddFunc: notify, DeleteFunc: notify, UpdateFunc: func(_, _ any) { w.notifyChange() },
		})
	}
	w.declarations.Store(new([]declaration))
	if saved := nodefs.LoadJSON[Policy](w.getPolicyPath()); saved != nil {
		w.policy.Store(&saved)
	}
	return w
}

func summarizeNamespace(item any) (any, error) {
	namespace, isNamespace := item.(*corev1.Namespace)
	if !isNamespace {
		return item, nil
	}
	return &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{
		Name: namespace.Name, ResourceVersion: namespace.ResourceVersion,
		Annotations: map[string]string{annotation: namespace.Annotations[annotation]},
	}}, nil
}

func (w *Watcher) getPolicyPath() string {
	return filepath.Join(w.DataDirectory, "kubernetes-pools.json")
}

func (w *Watcher) notifyChange() {
	wakeup.SendSignal(w.changes)
}

// GetPolicy returns the newest policy. isKnown is false on a node that has never read it.
func (w *Watcher) GetPolicy() (_ Policy, isKnown bool) {
	if w == nil {
		return nil, false
	}
	if policy := w.policy.Load(); policy != nil {
		return *policy, true
	}
	return nil, false
}

// SavePolicy writes the newest policy and the names of the declared pools. The caller holds the daemon's lock.
func (w *Watcher) SavePolicy() error {
	policy, isKnown := w.GetPolicy()
	if !isKnown {
		return nil
	}
	var names []byte
	for _, declared := range *w.declarations.Load() {
		names = fmt.Appendln(names, declared.Name)
	}
	return errors.Join(nodefs.SaveJSON(w.getPolicyPath(), policy),
		nodefs.UpdateFile(api.GetDeclaredPoolsPath(w.RuntimeDirectory), names, 0o644))
}

// TakeChange reports whether the policy has changed since the last call.
func (w *Watcher) TakeChange() bool { return w != nil && w.isPolicyNew.Swap(false) }

// GetNotice returns a line for `ringlet status` about each declared CIDR that this node fails to add.
func (w *Watcher) GetNotice() string {
	if w == nil {
		return ""
	}
	if notice := w.additionNotice.Load(); notice != nil {
		return *notice + "\n"
	}
	return ""
}

// Run returns when ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	go w.configMaps.RunWithContext(ctx)
	if !cache.WaitForCacheSync(ctx.Done(), w.configMaps.HasSynced) {
		return
	}
	go w.reconcilePlan(ctx)
	warnings, watchesNamespaces := supervisor.WarningLog{Logger: w.Logger}, false
	for ctx.Err() == nil {
		err := w.readDeclarations()
		warnings.LogWarning(err)
		saved, _ := w.GetPolicy()
		if !watchesNamespaces && (len(*w.declarations.Load()) > 0 || len(saved) > 0 || w.hasPlannedPool.Load()) {
			watchesNamespaces = true
			go w.namespaces.RunWithContext(ctx)
			cache.WaitForCacheSync(ctx.Done(), w.namespaces.HasSynced)
		}
		if err == nil && ctx.Err() == nil {
			w.updatePolicy()
		}
		select {
		case <-ctx.Done():
		case <-w.changes:
		}
	}
}

func (w *Watcher) readDeclarations() error {
	var text string
	for _, item := range w.configMaps.GetStore().List() {
		text = item.(*corev1.ConfigMap).Data[declarationsKey]
	}
	declarations, err := parseDeclarations(text)
	if err == nil {
		w.declarations.Store(&declarations)
	}
	return err
}

func (w *Watcher) updatePolicy() {
	poolByNamespace := map[string]string{}
	for _, item := range w.namespaces.GetStore().List() {
		namespace := item.(*corev1.Namespace)
		poolByNamespace[namespace.Name] = namespace.Annotations[annotation]
	}
	policy := buildPolicy(*w.declarations.Load(), poolByNamespace)
	if previous := w.policy.Swap(&policy); previous == nil || !reflect.DeepEqual(*previous, policy) {
		w.isPolicyNew.Store(true)
	}
}

// reconcilePlan adds the declared pools. It removes none, because a pool can outlive its declaration.
func (w *Watcher) reconcilePlan(ctx context.Context) {
	var agreed *[]declaration
	var agreedTime time.Time
	differsSince := time.Now()
	for supervisor.SleepFor(ctx, checkInterval) {
		declarations := w.declarations.Load()
		if agreed != nil && reflect.DeepEqual(*agreed, *declarations) && time.Since(agreedTime) < idleCheckInterval {
			differsSince = time.Now()
			continue
		}
		status, err := client.Get[api.Status](ctx, w.Daemon, api.StatusPath)
		if err != nil || !supervisor.IsServing(status) {
			differsSince = time.Now()
			continue
		}
		var planned []api.Pool
		for _, pool := range status.Pools {
			planned = append(planned, pool.Pool)
		}
		if len(planned) > 0 && !w.hasPlannedPool.Swap(true) {
			w.notifyChange()
		}
		missing, period := listMissing(*declarations, planned), max(status.MemberCount, 1)
		if time.Since(differsSince) > eagerDuration {
			period *= slowFactor
		}
		switch {
		case len(missing) == 0:
			agreed, agreedTime = declarations, time.Now()
			w.additionNotice.Store(nil)
		case rand.IntN(period) == 0:
			w.addPools(ctx, missing)
		}
	}
}

func (w *Watcher) addPools(ctx context.Context, requests []api.PoolAddition) {
	var failures []error
	for _, request := range requests {
		result, err := client.Post[api.PoolChangeResult](ctx, w.Daemon, api.PoolAddPath, request)
		if err != nil {
			failures = append(failures, fmt.Errorf("the chart's pool %q lacks %s: %w", request.Name, request.CIDR, err))
			continue
		}
		w.Logger.Info("added a pool of the chart",
			"pool", request.Name, "cidr", request.CIDR, "earlier_allocation_count", result.HeldCount)
	}
	if len(failures) > 0 {
		w.Logger.Warn("cannot add the chart's pools", "error", errors.Join(failures...))
		w.additionNotice.Store(new(errors.Join(failures...).Error()))
	}
}
