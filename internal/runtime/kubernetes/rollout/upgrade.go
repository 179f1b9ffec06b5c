// Package rollout decides whether a pod may replace the node's previous one, and when a deleted pod may stop. Its
// rules keep a bad value or release from spreading. See docs/internals/kubernetes.md.
package rollout

import (
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/kubeapi"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	// UpgradeTimeout is how soon a daemon must work as well as the one that it replaces.
	UpgradeTimeout = 6 * time.Second
	// The delay between attempts to replace another pod doubles between these limits.
	// The minimum exceeds the time that the readiness probe needs to notice a failure.
	MinRetryDelay = 30 * time.Second
	maxRetryDelay = time.Hour
)

// Pod is one pod's part in a rollout.
type Pod struct {
	Name, NodeName, Revision, SecretName string
	DataDirectory, RuntimeDirectory      string
	// MinReadyDuration is how long a daemon that has replaced another must work before the pod is ready.
	MinReadyDuration time.Duration
	Server           *kubeapi.Client
	Logger           *slog.Logger

	// HasBeenReady distinguishes a pod that may be replaced from one that has yet to replace another.
	HasBeenReady bool
	// ProvidesFallback is true from the first fallback until the pod is ready or the host has left.
	ProvidesFallback atomic.Bool
	// RetryDelay follows the last failed attempt to replace another pod. It is 0 before the first.
	RetryDelay time.Duration
	// PreviousStatus is that of the daemon that this pod has stopped, until its own works as well, or zero.
	PreviousStatus api.Status
	// readyTime is when MinReadyDuration ends.
	readyTime time.Time
	// hasMatchingKeys means that CheckKeys has compared this pod's keys with its predecessor's.
	hasMatchingKeys bool
}

// CompareDaemon returns an error while the daemon works less well than the one that it has replaced.
// The status of a daemon that does not answer is zero.
func (p *Pod) CompareDaemon(current api.Status) error {
	err := findRegression(p.PreviousStatus, current)
	if err == nil && p.PreviousStatus.State != "" {
		p.PreviousStatus, p.readyTime = api.Status{}, time.Now().Add(p.MinReadyDuration)
	}
	return err
}

func findRegression(previous, current api.Status) error {
	hadPeer := supervisor.IsServing(previous) && previous.NeighborCount > 0
	switch {
	case previous.State != "" && current.State == "":
		return errors.New("the daemon does not answer")
	case supervisor.IsServing(previous) && !supervisor.IsServing(current):
		return fmt.Errorf("the previous daemon served, but this one does not: %s %s",
			current.Explanation, current.StorageError)
	case hadPeer && current.NeighborCount == 0:
		return errors.New("the previous daemon reached its peers, but this one reaches none; " +
			"check keySecret and peerPort")
	case hadPeer && previous.Endpoint != current.Endpoint && current.Counters["overlay.dials_received"] == 0:
		return fmt.Errorf("no peer has reached the new endpoint %s; check peerPort and the firewall", current.Endpoint)
	}
	return nil
}

// IsWithinMinReady reports whether the daemon has replaced another less than MinReadyDuration ago.
func (p *Pod) IsWithinMinReady() bool { return time.Now().Before(p.readyTime) }

// RecordFailure logs a failed attempt to replace another pod, and raises RetryDelay.
func (p *Pod) RecordFailure(cause error) {
	p.RetryDelay = min(max(2*p.RetryDelay, MinRetryDelay), maxRetryDelay)
	p.Logger.Error("the upgrade of this node has failed, so this pod stays unready and the rollout halts; "+
		"correct the values, or run `helm rollback`", "error", cause, "retry_delay", p.RetryDelay.String())
}
