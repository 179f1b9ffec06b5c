package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"ringlet/internal/runtime/cni"
	"ringlet/internal/runtime/gc"
	"ringlet/internal/runtime/kubernetes/cniconfig"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// podCreationDelay exceeds the time between a node's registration and the creation of its Ringlet pod.
const podCreationDelay = time.Minute

// readFirstMountTime returns the zero time unless runtimeDirectory is empty. The kubelet creates that directory
// for the first Ringlet pod of a boot, even if the pod's image is missing.
func readFirstMountTime(runtimeDirectory string) time.Time {
	info, statErr := os.Stat(runtimeDirectory)
	if entries, err := os.ReadDir(runtimeDirectory); err != nil || statErr != nil || len(entries) > 0 {
		return time.Time{}
	}
	return info.ModTime()
}

// restartForeignSandboxes makes one complete pass for each signal of a.foreignSandboxSignal, until ctx ends.
func (a *agent) restartForeignSandboxes(ctx context.Context) {
	warnings, backoff := supervisor.WarningLog{Logger: a.Logger}, kubeapi.Backoff{Client: a.server}
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.foreignSandboxSignal:
		}
		// The runtime reloads its configuration meanwhile, and completes the starts that it has begun.
		for backoff.ResetInterval(); supervisor.SleepFor(ctx, supervisor.CheckInterval+backoff.DrawDelay()); {
			err := a.stopForeignSandboxes(ctx, cni.ResultDirectory)
			if warnings.LogWarning(err); err == nil {
				break
			}
		}
	}
}

// stopForeignSandboxes makes the kubelet attach again the pods that have overtaken the node's first Ringlet pod, and so have
// another allocator's address. Older pods predate Ringlet on the node, and are the operator's to replace.
func (a *agent) stopForeignSandboxes(ctx context.Context, resultDirectory string) error {
	sandboxes := cniconfig.ListForeignSandboxes(resultDirectory)
	if len(sandboxes) == 0 || a.options.podName == "" {
		return nil
	}
	pods, err := a.server.ListPodsOfNode(ctx, a.options.nodeName)
	index := slices.IndexFunc(pods, func(pod kubeapi.Pod) bool { return pod.Name == a.options.podName })
	if index < 0 {
		return errors.Join(fmt.Errorf("the API server does not list the pod %s", a.options.podName), err)
	}
	firstPodTime := pods[index].CreationTime
	if !a.firstMountTime.IsZero() && a.firstMountTime.Before(firstPodTime) {
		firstPodTime = a.firstMountTime
	}
	for _, sandbox := range sandboxes {
		if firstPodTime.Sub(sandbox.StartTime) > podCreationDelay {
			continue
		}
		wasListed, stopErr := gc.StopSandbox(ctx, filepath.Dir(a.options.runtimeDirectory), sandbox.ID)
		if err = errors.Join(err, stopErr); wasListed && stopErr == nil {
			a.Logger.Warn("stopped the sandbox of a pod that started through another allocator", "pod", sandbox.PodName)
		}
	}
	return err
}
