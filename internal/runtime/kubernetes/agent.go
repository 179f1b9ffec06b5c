package kubernetes

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"ringlet/internal/api/client"
	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/pools"
	"ringlet/internal/runtime/kubernetes/rollout"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// environment is what the parts of an agent share.
type environment struct {
	options *options
	server  *kubeapi.Client
	backoff kubeapi.Backoff
	supervisor.WarningLog
}

// retryUntilSuccess repeats a step that needs the API server. It returns false if ctx ends first.
func (e *environment) retryUntilSuccess(ctx context.Context, step func(context.Context) error) bool {
	for err := step(ctx); err != nil; err = step(ctx) {
		e.LogWarning(err)
		if !supervisor.SleepFor(ctx, e.backoff.DrawDelay()) {
			return false
		}
	}
	return true
}

// agent manages one node, as the state machine of states.go. Only delayTermination, watchRemovalTaints,
// restartForeignSandboxes and pools run beside that.
type agent struct {
	*environment
	client *client.Client
	lock   *supervisor.Lock
	mounts *nodefs.Mounts
	pod    *rollout.Pod
	record *clusterRecord
	label  *siteLabel
	keys   *keyStore
	// pools may be nil.
	pools *pools.Service
	// settings are those of the next daemon. savedSettings were last read from or written to the node's copy.
	settings, savedSettings settings
	// daemon is this pod's own in stateRunning, and its fallback in a state that permits one. Otherwise it is nil.
	daemon atomic.Pointer[daemon]
	// isDeleted means that the pod is terminating.
	isDeleted atomic.Bool
	// hasRemovalTaint means that an autoscaler is about to remove the node. It is nil until the Node has been read.
	hasRemovalTaint atomic.Pointer[bool]
	// foreignSandboxSignal means that a pod may have started through another allocator.
	foreignSandboxSignal chan struct{}
	// firstMountTime is when the kubelet created the runtime directory, or zero.
	firstMountTime time.Time
	// hasDisabledConfigs means that disableOverridingConfigs has run.
	hasDisabledConfigs bool
	// isJoining means that a daemon has answered without an identity, and that none has served since.
	isJoining bool
	// refreshTime is when refreshMember next asks the API server.
	refreshTime time.Time
}

func newAgent(values *options, server *kubeapi.Client, logger *slog.Logger) (*agent, error) {
	shared := &environment{options: values, server: server, backoff: kubeapi.Backoff{Client: server}}
	shared.Logger = logger
	keyFile, err := supervisor.CreateMemoryFile()
	return &agent{
		environment: shared, client: client.New(values.runtimeDirectory),
		record: &clusterRecord{environment: shared}, label: &siteLabel{environment: shared},
		keys: &keyStore{environment: shared, file: keyFile}, foreignSandboxSignal: make(chan struct{}, 1),
		pod: &rollout.Pod{
			Name: values.podName, NodeName: values.nodeName, Revision: values.revision,
			SecretName: values.keySecretName, DataDirectory: values.dataDirectory,
			RuntimeDirectory: values.runtimeDirectory, MinReadyDuration: values.minReadyDuration,
			Server: server, Logger: logger,
		},
	}, err
}

// manageNode returns nil once ctx has ended and the daemon has stopped.
func (a *agent) manageNode(ctx context.Context) (err error) {
	ctx, cancel := a.delayTermination(ctx)
	defer cancel()
	go a.watchRemovalTaints(ctx)
	a.loadFirstMountTime()
	a.mounts, err = nodefs.OpenMounts(nodefs.Layout{
		NodePaths:     a.options.nodePaths,
		DataDirectory: a.options.dataDirectory, DataParentDirectory: a.options.dataParentDirectory,
	})
	a.LogWarning(err)
	defer a.mounts.Close()
	if a.lock, err = supervisor.OpenLock(a.options.runtimeDirectory); err != nil {
		return err
	}
	defer func() {
		a.stopFallback()
		a.lock.Close()
	}()
	a.watchPools(ctx)
	go a.restartForeignSandboxes(ctx, cni.ResultDirectory)
	if a.lock.TryAcquire() {
		// The node must not start pods with another allocator while this pod waits for the API server.
		a.LogWarning(a.disableOverridingConfigs())
		a.lock.Release()
	}
	return a.runStates(ctx)
}

// delayTermination returns a context that ends after ctx, once no unready successor depends on this pod.
func (a *agent) delayTermination(ctx context.Context) (context.Context, context.CancelFunc) {
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer cancel()
		a.isDeleted.Store(true)
		if (nodefs.HasMarker(a.options.readyFile) || a.pod.ProvidesFallback.Load()) && a.pod.Name != "" {
			go a.keys.followSecret(lifetime)
			a.pod.WaitForSuccessor(lifetime, func() bool { return a.daemon.Load() != nil })
		}
	})
	return lifetime, cancel
}

// renewMounts is stateRemounting. After an error the kubelet restarts the container, with new mounts.
func (a *agent) renewMounts(context.Context) (_ state, err error) {
	a.Logger.Warn("a directory of the node was deleted, emptied or replaced; mounting it again")
	a.lock.Close()
	if err = a.mounts.ReplaceStaleMounts(); err != nil {
		return "", err
	}
	if a.lock, err = supervisor.OpenLock(a.options.runtimeDirectory); err != nil || !a.pod.HasBeenReady {
		return stateAcquiringLock, err
	}
	if a.lock.TryAcquire() {
		return stateHolding, nil
	}
	return stateYielded, nil
}

// waitForDisk is stateAwaitingDisk.
func (a *agent) waitForDisk(ctx context.Context) (state, error) {
	a.LogWarning(errors.Join(a.mounts.CheckDataDisk(a.options.getDataDiskPath()), a.setReadiness(false)))
	supervisor.SleepFor(ctx, supervisor.TickInterval)
	return stateHolding, nil
}

// stayDeparted is stateDeparted.
func (a *agent) stayDeparted(ctx context.Context) (state, error) {
	a.withdrawDepartedNode()
	supervisor.SleepFor(ctx, supervisor.TickInterval)
	return stateHolding, nil
}

// resetHost is stateResetting.
func (a *agent) resetHost(ctx context.Context) (state, error) {
	if err := supervisor.RunToCompletion(a.newRingletCommand(ctx, "reset")); err != nil {
		a.LogWarning(err)
		supervisor.SleepFor(ctx, restartDelay)
	}
	return stateHolding, nil
}
