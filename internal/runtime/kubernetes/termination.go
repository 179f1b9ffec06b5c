package kubernetes

import (
	"context"
	"errors"
	"os"
	"time"
)

// absentSuccessorCheckCount gives the scheduler time to bind a successor that was created just before this pod's deletion.
const absentSuccessorCheckCount = 3

// stableReadinessDuration exceeds the time for which a restart of the kubelet can show a failing pod as ready.
const stableReadinessDuration = 10 * time.Second

// denialTimeout exceeds the time for which a starting API server answers 401 or 403, before it has read the RoleBindings.
const denialTimeout = time.Minute

// delayTermination returns a context that ends after ctx, once no unready successor depends on this pod.
//
// The DaemonSet controller deletes an old pod as soon as it seems unready, as after
// a restart of the kubelet or a loss of the API server, even if the rollout has halted.
func (a *agent) delayTermination(ctx context.Context) (context.Context, context.CancelFunc) {
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	server := *a.server
	context.AfterFunc(ctx, func() {
		defer cancel()
		a.isTerminating.Store(true)
		if _, err := os.Stat(a.options.readyFile); (err == nil || a.providesFallback.Load()) && a.options.podName != "" {
			go a.followSecret(lifetime, server)
			a.waitForSuccessor(lifetime, &server)
		}
	})
	return lifetime, cancel
}

// waitForSuccessor returns once another pod on the node is ready, there is none, or the grace period has ended. It runs beside the agent's other methods.
func (a *agent) waitForSuccessor(ctx context.Context, server *apiServer) {
	hasSeenSuccessor, delay := false, time.Duration(0)
	var firstReadyTime, firstDenialTime time.Time
	for absentCount := 0; absentCount < absentSuccessorCheckCount && sleepFor(ctx, delay); {
		successors, err := a.findSuccessors(ctx, server)
		if !successors.hasReadyPod {
			firstReadyTime = time.Time{}
		} else if firstReadyTime.IsZero() {
			firstReadyTime = time.Now()
		}
		if !errors.Is(err, errNotPermitted) {
			firstDenialTime = time.Time{}
		} else if firstDenialTime.IsZero() {
			firstDenialTime = time.Now()
		}
		// A working successor has the lock. After a rollback, the ready pod is the predecessor, which never requests it.
		isReplaced := successors.hasReadyPod && (!a.isRunningDaemon.Load() || time.Since(firstReadyTime) >= stableReadinessDuration)
		// An uninstallation removes the service account.
		isUninstalled := !firstDenialTime.IsZero() && time.Since(firstDenialTime) >= denialTimeout
		if isUninstalled || isReplaced || successors.hasGracePeriodEnded {
			return
		}
		if hasSuccessor := successors.hasPod || (err != nil && hasSeenSuccessor); !hasSuccessor {
			absentCount, delay = absentCount+1, time.Second
			continue
		}
		absentCount, delay = 0, max(min(delay+time.Second, maxDiscoveryInterval), time.Until(server.retryTime))
		if !hasSeenSuccessor {
			hasSeenSuccessor = true
			a.logger.Warn("this pod is deleted, but keeps serving until its successor is ready; `kubectl delete pod --now` stops it")
		}
	}
}
