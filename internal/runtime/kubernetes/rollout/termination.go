package rollout

import (
	"context"
	"slices"
	"time"

	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	// absentSuccessorCheckCount gives the scheduler time to bind a successor that was created just before the deletion.
	absentSuccessorCheckCount = 3
	// stableReadinessDuration exceeds the time for which a restart of the kubelet can show a failing pod as ready.
	stableReadinessDuration = 10 * time.Second
	// denialTimeout exceeds the time for which a starting API server denies requests, before it has read the roles.
	denialTimeout = time.Minute
)

// successors describes the other Ringlet pods of the node that are not deleted.
type successors struct {
	hasPod, hasReadyPod bool
	// hasUnmatchedSelector means that a successor will follow once the chart's nodeSelector is corrected.
	hasUnmatchedSelector bool
	// hasGracePeriodEnded refers to this pod. The kubelet does not shorten a termination that has begun.
	hasGracePeriodEnded bool
}

func (p *Pod) findSuccessors(ctx context.Context) (found successors, _ error) {
	pods, err := p.Server.ListPodsOfNode(ctx, p.NodeName)
	var self kubeapi.Pod
	for _, other := range pods {
		if other.Name == p.Name {
			self, found.hasGracePeriodEnded = other, other.DeletionTime != nil && time.Now().After(other.DeletionTime.Time)
		} else if other.DeletionTime == nil {
			found.hasPod, found.hasReadyPod = true, found.hasReadyPod || other.HasCondition("Ready")
		}
	}
	if err != nil || found.hasPod {
		return found, err
	}
	pods, err = p.Server.ListPodsOfNode(ctx, "")
	// An unscheduled successor with this pod's requests fits once this pod has ended, and may need it to end.
	found.hasPod = slices.ContainsFunc(pods, func(other kubeapi.Pod) bool {
		return other.DeletionTime == nil && slices.Contains(other.RequiredNodes, p.NodeName) && !other.HasEqualRequests(self)
	})
	if err == nil && !found.hasPod && self.Name != "" {
		found.hasUnmatchedSelector, err = p.Server.HasUnmatchedSelector(ctx, "ringlet", self.NodeSelector)
	}
	return found, err
}

// conditionTimer measures how long a condition has held without interruption.
type conditionTimer struct{ startTime time.Time }

// measureDuration takes the condition's current value.
func (t *conditionTimer) measureDuration(isTrue bool) time.Duration {
	if isTrue && !t.startTime.IsZero() {
		return time.Since(t.startTime)
	}
	t.startTime = time.Time{}
	if isTrue {
		t.startTime = time.Now()
	}
	return 0
}

// WaitForSuccessor returns once another pod on the node is ready, there is none, or the grace period of this deleted
// pod has ended. It may run beside the other methods.
//
// The DaemonSet controller deletes an old pod as soon as it seems unready, as after
// a restart of the kubelet or a loss of the API server, even if the rollout has halted.
func (p *Pod) WaitForSuccessor(ctx context.Context, isRunningDaemon func() bool) {
	hasSeenSuccessor, delay := false, time.Duration(0)
	var readiness, denial conditionTimer
	for absentCount := 0; absentCount < absentSuccessorCheckCount && supervisor.SleepFor(ctx, delay); {
		found, err := p.findSuccessors(ctx)
		isStablyReady := readiness.measureDuration(found.hasReadyPod) >= stableReadinessDuration
		// An uninstallation removes the ServiceAccount.
		isUninstalled := denial.measureDuration(kubeapi.IsNotPermitted(err)) >= denialTimeout
		// A working successor has the lock. After a rollback, the ready pod is the predecessor, which only waits.
		if isUninstalled || isStablyReady || (found.hasReadyPod && !isRunningDaemon()) || found.hasGracePeriodEnded {
			return
		}
		if hasSuccessor := found.hasPod || found.hasUnmatchedSelector || (err != nil && hasSeenSuccessor); !hasSuccessor {
			absentCount, delay = absentCount+1, time.Second
			continue
		}
		absentCount, delay = 0, max(min(delay+time.Second, kubeapi.MaxInterval), p.Server.GetRetryDelay())
		if !hasSeenSuccessor {
			hasSeenSuccessor = true
			p.Logger.Warn("this pod is deleted, but keeps serving until its successor is ready; "+
				"`kubectl delete pod --now` stops it", "node_selector_matches_no_node", found.hasUnmatchedSelector)
		}
	}
}
