package kubeapi

import (
	"context"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/util/wait"
)

// removalTimeout is well below the default grace period of a pod, which is 30 s.
const removalTimeout = 10 * time.Second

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
