package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"time"

	"ringlet/internal/api"
)

const (
	// upgradeTimeout is how soon a daemon must work as well as the one that it replaces.
	upgradeTimeout = 6 * time.Second
	// successorTimeout leaves a successor the time to return the lock by itself.
	successorTimeout = upgradeTimeout + 2*checkInterval
	// restartDelay follows an early failure of the daemon. Another pod may take the lock meanwhile.
	restartDelay = 4 * tickInterval
	// The delay between attempts to replace another pod doubles between these limits.
	// The minimum exceeds the time that the readiness probe needs to notice a failure.
	minUpgradeRetryDelay = 30 * time.Second
	maxUpgradeRetryDelay = time.Hour
)

// acquireLock returns once this pod has the lock, or ctx has ended. It stops another
// pod's daemon, or proceeds to replace a network configuration, only after a dry run.
func (a *agent) acquireLock(ctx context.Context) {
	if !a.options.getNetworkConfig().ReplacesOtherFile() && a.lock.tryAcquire() {
		return
	}
	a.replaceDaemon(ctx)
}

// replaceDaemon repeats checkUpgrade until it passes, and then takes the lock. It also returns once hasOutdatedNode is true.
func (a *agent) replaceDaemon(ctx context.Context) {
	defer a.stopFallback()
	for ctx.Err() == nil && !a.hasOutdatedNode() {
		err := a.checkUpgrade(ctx)
		if err == nil {
			a.previousStatus, _ = a.getStatus(ctx) // It is zero if no daemon answers.
			a.stopFallback()
			err = a.lock.takeOver(ctx, livenessTimeout)
		}
		if err == nil {
			return
		}
		a.serveFallback(ctx, a.recordFailedUpgrade(err))
	}
}

// yieldToSuccessor returns once this pod has the lock again, or ctx has ended. It requests the
// lock if no daemon answers, since a hung successor does not release it.
//
// A ready pod stays ready. Otherwise the DaemonSet controller would delete it and continue the rollout.
// A pod that was never ready may have yielded to its predecessor, which ends only after this pod is ready, so it retries.
func (a *agent) yieldToSuccessor(ctx context.Context) {
	a.logger.Info("another pod or command has taken over")
	for answerTime := time.Now(); !a.lock.yieldLock(ctx, checkInterval) && ctx.Err() == nil; {
		if _, err := a.getStatus(ctx); err == nil && !a.hasBeenReady {
			a.retryUpgrade(ctx, errors.New("another pod took over before this one was ready"))
			return
		} else if err == nil || api.HasLeft(a.options.dataDirectory, a.options.runtimeDirectory) {
			answerTime = time.Now()
		} else if time.Since(answerTime) > successorTimeout && a.lock.takeOver(ctx, checkInterval) == nil {
			a.logger.Warn("this pod has taken the node back, because no daemon answered", "timeout", successorTimeout.String())
			return
		}
	}
}

// findRegression returns an error if a daemon works less well than its predecessor did.
// The status of a daemon that does not answer is zero.
func findRegression(previous, current api.Status) error {
	switch {
	case previous.State != "" && current.State == "":
		return errors.New("the daemon does not answer")
	case isServing(previous) && !isServing(current):
		return fmt.Errorf("the previous daemon served, but this one does not: %s %s", current.Explanation, current.StorageError)
	case isServing(previous) && previous.NeighborCount > 0 && current.NeighborCount == 0:
		return errors.New("the previous daemon reached its peers, but this one reaches none; check keySecret and peerPort")
	case isServing(previous) && previous.NeighborCount > 0 && previous.Endpoint != current.Endpoint && current.Counters["overlay.dials_received"] == 0:
		return fmt.Errorf("no peer has reached the new endpoint %s; check peerPort and the firewall", current.Endpoint)
	}
	return nil
}

// handleDaemonFailure returns once this pod may start the daemon again. If the daemon
// failed early, the previous pod gets the lock back, provided that it still runs.
func (a *agent) handleDaemonFailure(ctx context.Context, cause error, uptime time.Duration) {
	a.previousStatus = api.Status{}
	a.logger.Error("the daemon has failed", "error", cause)
	a.logWarning(a.options.setReadiness(false))
	defer a.refreshAfterFailure(ctx)
	if uptime > livenessTimeout && time.Now().After(a.readyTime) {
		return
	}
	a.lock.releaseLock()
	if !a.hasBeenReady && a.loadFallbackVariables() != nil {
		delay := a.recordFailedUpgrade(cause)
		sleepFor(ctx, restartDelay)
		a.serveFallback(ctx, delay)
		a.replaceDaemon(ctx)
		return
	}
	if !sleepFor(ctx, restartDelay) || a.lock.tryAcquire() {
		return
	}
	a.retryUpgrade(ctx, cause)
}

// retryUpgrade leaves the lock to another pod until the next attempt is due, and ends like acquireLock.
func (a *agent) retryUpgrade(ctx context.Context, cause error) {
	if !a.lock.yieldLock(ctx, a.recordFailedUpgrade(cause)) {
		a.acquireLock(ctx)
	}
}

// recordFailedUpgrade returns the delay before the next attempt.
func (a *agent) recordFailedUpgrade(cause error) time.Duration {
	a.upgradeRetryDelay = min(max(2*a.upgradeRetryDelay, minUpgradeRetryDelay), maxUpgradeRetryDelay)
	a.logger.Error("the upgrade of this node has failed, so this pod stays unready and the rollout halts; correct the values, or run `helm rollback`",
		"error", cause, "retry_delay", a.upgradeRetryDelay.String())
	return a.upgradeRetryDelay
}
