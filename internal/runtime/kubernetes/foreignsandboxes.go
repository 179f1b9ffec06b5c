package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"ringlet/internal/runtime/gc"
	"ringlet/internal/runtime/kubernetes/cniconfig"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/nodefs"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// podCreationDelay exceeds the time between a node's registration and the creation of its Ringlet pod.
const podCreationDelay = time.Minute

// foreignSandboxState belongs to restartForeignSandboxes. Each signal resets it.
type foreignSandboxState struct {
	// firstPodTime is when the node's first Ringlet pod was created. It is zero until a pass has needed it.
	firstPodTime time.Time
	// stoppedIDByPod has the sandbox that the agent has stopped for each pod.
	stoppedIDByPod map[string]string
}

// loadFirstMountTime precedes the agent's first write to the runtime directory.
func (a *agent) loadFirstMountTime() {
	a.firstMountTime = nodefs.RecordFirstMountTime(a.options.runtimeDirectory)
	if a.options.networkConfigFile == "" || a.options.needsImport {
		// This agent may let another allocator serve, so its successor must spare those pods.
		a.LogWarning(nodefs.RemoveFirstMountTime(a.options.runtimeDirectory))
	}
}

// restartForeignSandboxes repeats stopForeignSandboxes from the first signal of a.foreignSandboxSignal until ctx ends.
// No pass is final: another allocator's ADD may still be running, and the runtime may be restarting.
func (a *agent) restartForeignSandboxes(ctx context.Context, resultDirectory string) {
	warnings, backoff := supervisor.WarningLog{Logger: a.Logger}, kubeapi.Backoff{Client: a.server}
	var state foreignSandboxState
	var passTimer <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.foreignSandboxSignal:
			state = foreignSandboxState{stoppedIDByPod: map[string]string{}}
			backoff.ResetInterval()
		case <-passTimer:
			warnings.LogWarning(a.stopForeignSandboxes(ctx, resultDirectory, &state))
		}
		// After a signal, the runtime reloads its configuration meanwhile.
		passTimer = time.After(supervisor.CheckInterval + backoff.DrawDelay())
	}
}

// stopForeignSandboxes makes the kubelet attach again the pods that have overtaken the node's first Ringlet pod, and so have
// another allocator's address. Older pods predate Ringlet on the node, and are the operator's to replace.
func (a *agent) stopForeignSandboxes(ctx context.Context, resultDirectory string, state *foreignSandboxState) (err error) {
	sandboxes := cniconfig.ListForeignSandboxes(resultDirectory)
	if len(sandboxes) == 0 || a.options.podName == "" {
		return nil
	}
	if state.firstPodTime.IsZero() {
		if state.firstPodTime, err = a.readFirstPodTime(ctx); err != nil {
			return err
		}
	}
	for _, sandbox := range sandboxes {
		if stoppedID := state.stoppedIDByPod[sandbox.PodName]; stoppedID != "" && stoppedID != sandbox.ID {
			// Further restarts would only keep every pod of the node from running.
			return fmt.Errorf("a restarted pod has another allocator's address again, which may be a duplicate; "+
				"check that the container runtime reads %s (cni.configDirectory)", a.options.networkConfigFile)
		}
	}
	for _, sandbox := range sandboxes {
		if state.firstPodTime.Sub(sandbox.StartTime) > podCreationDelay || state.stoppedIDByPod[sandbox.PodName] != "" {
			continue
		}
		wasListed, stopErr := gc.StopSandbox(ctx, filepath.Dir(a.options.runtimeDirectory), sandbox.ID)
		switch {
		case stopErr != nil:
			err = errors.Join(err, stopErr)
		case !wasListed:
			err = errors.Join(err, fmt.Errorf("the pod %s started through another allocator, but no container runtime "+
				"at a standard socket lists its sandbox; delete that pod if this lasts", sandbox.PodName))
		default:
			state.stoppedIDByPod[sandbox.PodName] = sandbox.ID
			a.Logger.Warn("stopped the sandbox of a pod that started through another allocator", "pod", sandbox.PodName)
		}
	}
	return err
}

func (a *agent) readFirstPodTime(ctx context.Context) (time.Time, error) {
	pods, err := a.server.ListPodsOfNode(ctx, a.options.nodeName)
	index := slices.IndexFunc(pods, func(pod kubeapi.Pod) bool { return pod.Name == a.options.podName })
	if index < 0 {
		return time.Time{}, errors.Join(fmt.Errorf("the API server does not list the pod %s", a.options.podName), err)
	}
	if !a.firstMountTime.IsZero() && a.firstMountTime.Before(pods[index].CreationTime) {
		return a.firstMountTime, nil
	}
	return pods[index].CreationTime, nil
}
