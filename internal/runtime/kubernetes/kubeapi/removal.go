package kubeapi

import (
	"context"
	"maps"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/util/wait"
)

// removalTimeout is well below the default grace period of a pod, which is 30 s.
const removalTimeout = 10 * time.Second

// shutdownTimeout is well below the 10 s that a kubelet commonly gives critical pods at a shutdown.
const shutdownTimeout = 5 * time.Second

// IsAbsent reports whether err is the API server's own statement that an object does not exist. A proxy's 404 is not.
func IsAbsent(err error) bool {
	return apierrors.IsNotFound(err) && !apierrors.IsUnexpectedServerError(err)
}

// IsDaemonSetRemoved is true only if the API server confirms the deletion within removalTimeout. A denial proves
// nothing, so the chart keeps the permission for this request when it deletes the DaemonSet.
func (c *Client) IsDaemonSetRemoved(ctx context.Context, name string) (isRemoved bool) {
	// After a timeout, isRemoved is false.
	_ = wait.PollUntilContextTimeout(ctx, MinInterval, removalTimeout, true, func(ctx context.Context) (bool, error) {
		installed, err := c.getDaemonSet(ctx, name)
		isRemoved = IsAbsent(err) || installed.DeletionTimestamp != nil
		return isRemoved || err == nil, nil
	})
	return isRemoved
}

// IsNodeStopping reports whether a signal to the pod podName is due to the end of its node, and not to its replacement.
// A replacement begins with the pod's deletion, of which the kubelet has just heard from the API server. A shutdown
// deletes no pod, and needs no API server. podName may be "", which counts as deleted.
func (c *Client) IsNodeStopping(ctx context.Context, nodeName, podName string) (isStopping bool) {
	isStopping = true
	_ = wait.PollUntilContextTimeout(ctx, MinInterval, shutdownTimeout, true, func(ctx context.Context) (bool, error) {
		var err error
		if podName != "" {
			var pod corev1.Pod
			pod, err = c.GetPod(ctx, podName)
			if err == nil && pod.DeletionTimestamp == nil {
				isStopping = true
				return true, nil
			}
		}
		if err == nil || IsAbsent(err) {
			_, err = c.GetNode(ctx, nodeName)
			isStopping = IsAbsent(err)
			return true, nil
		}
		// A rollback can remove the permission, and a large rollout can be throttled. A lasting status 401 means
		// that the pod's object is gone, as it is soon after that of its Node. A starting API server also denies requests.
		isStopping = isStopping && !apierrors.IsForbidden(err) && !apierrors.IsTooManyRequests(err)
		return false, nil
	})
	return isStopping
}

// HasUnmatchedSelector reports whether the DaemonSet name has replaced a pod's podSelector with one that matches no node,
// or whose nodes the controller has yet to count. It then deletes all pods at once, outside any rollout. If the last node
// has only lost its label, the selectors are equal.
func (c *Client) HasUnmatchedSelector(ctx context.Context, name string, podSelector map[string]string) (bool, error) {
	installed, err := c.getDaemonSet(ctx, name)
	if IsAbsent(err) {
		return false, nil
	}
	mayHaveNoNode := installed.Status.DesiredNumberScheduled == 0 || installed.Status.ObservedGeneration < installed.Generation
	return err == nil && installed.DeletionTimestamp == nil && mayHaveNoNode &&
		!maps.Equal(installed.Spec.Template.Spec.NodeSelector, podSelector), err
}
