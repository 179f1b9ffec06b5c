package pools

import (
	"context"
	"maps"
	"os"
	"sync"

	"golang.org/x/sys/unix"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/tools/cache"

	"ringlet/internal/runtime/kubernetes/supervisor"
)

// viewState is what the watches and the daemon have reported. It can save a request to the API server, or cause one.
// It never grants a pool, and never changes the plan.
type viewState struct {
	declarations   []declaration
	hasPlannedPool bool
	// annotatedNames has the namespaces with the annotation. It is current only while isWatchOpen.
	annotatedNames map[string]bool
	isWatchOpen    bool
}

func (s *viewState) hasPool() bool { return len(s.declarations) > 0 || s.hasPlannedPool }

func (s *viewState) hasPoolOrAnnotation() bool { return s.hasPool() || len(s.annotatedNames) > 0 }

// view guards a viewState, and derives the lock on poolagent.UnusedLockName from it.
type view struct {
	mutex sync.Mutex
	state viewState
	// lockFile is nil while this pod runs no daemon.
	lockFile *os.File
}

// inspect calls read, which must not keep or change the state.
func (v *view) inspect(read func(*viewState)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	read(&v.state)
}

func (v *view) update(change func(*viewState)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	change(&v.state)
	if v.lockFile != nil {
		region := unix.Flock_t{Type: unix.F_UNLCK}
		if v.state.isWatchOpen && !v.state.hasPoolOrAnnotation() {
			region.Type = unix.F_RDLCK
		}
		// Only the acquisition can fail, and then the plugin asks for each pod.
		_ = unix.FcntlFlock(v.lockFile.Fd(), unix.F_OFD_SETLK, &region)
	}
}

func (v *view) openLock(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	v.update(func(*viewState) { v.lockFile = file })
	return err
}

func (v *view) closeLock() {
	v.update(func(*viewState) {
		_ = v.lockFile.Close() // The file is nil or read-only.
		v.lockFile = nil
	})
}

// watchDeclarations ignores a deletion and invalid contents, since neither says which pools the chart declares.
func (s *Service) watchDeclarations(ctx context.Context) {
	warnings := supervisor.WarningLog{Logger: s.Logger}
	handleConfigMap := func(item any) {
		declarations, err := parseDeclarations(item.(*corev1.ConfigMap).Data[declarationsKey])
		if warnings.LogWarning(err); err == nil {
			s.view.update(func(state *viewState) { state.declarations = declarations })
		}
	}
	_, informer := cache.NewInformerWithOptions(cache.InformerOptions{
		ListerWatcher: s.Server.NewConfigMapListWatch(s.ConfigMapName), ObjectType: &corev1.ConfigMap{},
		Handler: cache.ResourceEventHandlerFuncs{
			AddFunc: handleConfigMap, UpdateFunc: func(_, item any) { handleConfigMap(item) },
		},
	})
	informer.RunWithContext(ctx)
}

// watchNamespaces uses a reflector without a queue, so the view has the whole list when the watch opens.
func (s *Service) watchNamespaces(ctx context.Context) {
	source := s.Server.NewListWatch("namespaces", fields.Everything())
	setOpen := func(isOpen bool) { s.view.update(func(state *viewState) { state.isWatchOpen = isOpen }) }
	openWatch := func(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
		opened, err := source.WatchWithContext(ctx, options)
		if err != nil {
			return nil, err
		}
		setOpen(true)
		return observedWatch{opened, func() { setOpen(false) }}, nil
	}
	observed := &cache.ListWatch{ListWithContextFunc: source.ListWithContext, WatchFuncWithContext: openWatch}
	cache.NewReflector(observed, &corev1.Namespace{}, namespaceStore{&s.view}, 0).RunWithContext(ctx)
}

// observedWatch reports its end. A reflector stops each watch that has ended or failed.
type observedWatch struct {
	watch.Interface
	handleStop func()
}

func (w observedWatch) Stop() {
	w.handleStop()
	w.Interface.Stop()
}

// namespaceStore is a cache.ReflectorStore that keeps only viewState.annotatedNames.
type namespaceStore struct{ view *view }

func collectAnnotatedNames(items ...any) map[string]bool {
	names := map[string]bool{}
	for _, item := range items {
		if namespace := item.(*corev1.Namespace); getAnnotation(namespace) != "" {
			names[namespace.Name] = true
		}
	}
	return names
}

func (s namespaceStore) Replace(items []any, _ string) error {
	s.view.update(func(state *viewState) { state.annotatedNames = collectAnnotatedNames(items...) })
	return nil
}

func (s namespaceStore) Update(item any) error {
	s.view.update(func(state *viewState) {
		delete(state.annotatedNames, item.(*corev1.Namespace).Name)
		maps.Copy(state.annotatedNames, collectAnnotatedNames(item))
	})
	return nil
}

func (s namespaceStore) Delete(item any) error {
	s.view.update(func(state *viewState) { delete(state.annotatedNames, item.(*corev1.Namespace).Name) })
	return nil
}

func (s namespaceStore) Add(item any) error { return s.Update(item) }

func (namespaceStore) Resync() error { return nil }
