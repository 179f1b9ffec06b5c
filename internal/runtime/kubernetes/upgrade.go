package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/rollout"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

const (
	// successorTimeout leaves a successor the time to return the lock by itself.
	successorTimeout = rollout.UpgradeTimeout + 2*supervisor.CheckInterval
	// restartDelay follows an early failure of the daemon. Another pod may take the lock meanwhile.
	restartDelay = 4 * supervisor.TickInterval
	// fallbackDelay exceeds restartDelay, during which a previous pod that still runs does not hold the lock.
	fallbackDelay = restartDelay + supervisor.CheckInterval
)

// acquireLock is stateAcquiringLock. Stopping another pod's daemon, or replacing its files, needs a check.
func (a *agent) acquireLock(context.Context) (state, error) {
	if !a.options.getNetworkConfig().ReplacesOtherFile() && a.lock.TryAcquire() {
		return stateHolding, nil
	}
	return stateCheckingUpgrade, nil
}

// attemptUpgrade is stateCheckingUpgrade.
func (a *agent) attemptUpgrade(ctx context.Context) (state, error) {
	if outdated := a.findOutdatedState(); outdated != "" {
		return outdated, nil
	}
	err := a.checkUpgrade(ctx)
	if err == nil {
		a.pod.PreviousStatus, _ = supervisor.GetStatus(ctx, a.client) // It is zero if no daemon answers.
		a.stopFallback()
		err = a.lock.TakeOver(ctx, supervisor.LivenessTimeout)
	}
	if err != nil {
		a.pod.RecordFailure(err)
		return stateHalted, nil
	}
	return stateHolding, nil
}

// checkUpgrade finds the bad values and releases that it can without stopping the running daemon.
func (a *agent) checkUpgrade(ctx context.Context) error {
	status, err := supervisor.GetStatus(ctx, a.client)
	if err == nil {
		// The saved settings would hide a wrong apiServer until a new node has to join.
		found, err := a.discoverSettings(ctx, "")
		if err != nil {
			return fmt.Errorf("an upgrade needs the API server; check apiServer: %w", err)
		}
		a.setSettings(found.settings)
	}
	a.keys.copyMountedKeys()
	running := rollout.RunningDaemon{Status: status, Client: a.client, IsOwnFallback: a.daemon.Load() != nil}
	if err := a.pod.CheckKeys(ctx, a.keys.keys, running); err != nil {
		return err
	}
	if err := a.pod.CheckRouting(ctx, a.options.formatEnvironment(a.settings), running); err != nil {
		return err
	}
	if err := a.pools.CheckAccess(ctx, status); err != nil {
		return err
	}
	config := a.options.getNetworkConfig()
	if err := config.CheckRuntimeSupport(a.settings.Runtime); err != nil {
		return err
	}
	if err := config.CheckNodePlugins(ctx, a.settings.Runtime, a.mounts, a.options.pluginDirectory); err != nil {
		return err
	}
	calls, _, _ := config.ListPluginCalls(a.settings.Runtime) // CheckNodePlugins has returned its error.
	nodePluginDirectory, runOnNode := a.mounts.Locate(a.options.pluginDirectory)
	return a.pod.PerformDryRun(ctx, rollout.DryRun{
		Timeout: a.options.dryRunTimeout, NewRingletCommand: a.newRingletCommand, RunningStatus: status,
		ExecutableDirectory: a.options.executableDirectory, PluginCalls: calls, RunOnNode: runOnNode, NodePluginDirectory: nodePluginDirectory,
	})
}

// yieldToSuccessor is stateYielded. A ready pod stays ready, or else the DaemonSet controller would delete it and
// continue the rollout. A pod that was never ready retries its upgrade, since its predecessor may have taken the lock.
func (a *agent) yieldToSuccessor(ctx context.Context) (state, error) {
	a.Logger.Info("another pod or command has taken over")
	for answerTime := time.Now(); !a.lock.Yield(ctx, supervisor.CheckInterval) && ctx.Err() == nil; {
		switch _, err := supervisor.GetStatus(ctx, a.client); {
		case err == nil && !a.pod.HasBeenReady:
			a.pod.RecordFailure(errors.New("another pod took over before this one was ready"))
			return stateDeferring, nil
		case err == nil || a.hasLeft():
			answerTime = time.Now()
		case time.Since(answerTime) > successorTimeout:
			if err := a.lock.TakeOver(ctx, supervisor.CheckInterval); err == nil {
				a.Logger.Warn("this pod has taken the node back, because no daemon answered",
					"timeout", successorTimeout.String())
				return stateHolding, nil
			}
		}
	}
	return stateHolding, nil
}

// deferToOtherPod is stateDeferring. It leaves the lock to another pod until the next attempt is due.
func (a *agent) deferToOtherPod(ctx context.Context) (state, error) {
	if a.lock.Yield(ctx, a.pod.RetryDelay) {
		return stateHolding, nil
	}
	return stateAcquiringLock, nil
}

// loadFallback returns nil unless the daemon of another revision may run.
func (a *agent) loadFallback() *rollout.Revision {
	saved := a.pod.LoadRevision()
	if saved.Variables == nil || saved.Revision == a.pod.Revision ||
		a.record.isForeignCluster(a.record.joinedID) || a.record.isForeignCluster(saved.GetClusterID()) {
		return nil
	}
	return &saved
}

// serveFallback is stateHalted, which lasts until the next attempt is due. It runs the fallback if no daemon has
// answered for fallbackDelay after the lock's release, and no other process has or requests the lock.
//
// A deleted pod that was never ready makes no further attempt, since that would interrupt its successor.
func (a *agent) serveFallback(ctx context.Context) (state, error) {
	answerTime, end := time.Now(), time.Now().Add(a.pod.RetryDelay)
	awaitsRelease := true
	for time.Now().Before(end) || (a.isDeleted.Load() && !a.pod.HasBeenReady) {
		supervisor.SleepFor(ctx, supervisor.TickInterval)
		if outdated := a.findOutdatedState(); outdated != "" || ctx.Err() != nil {
			return outdated, nil
		}
		running := a.daemon.Load()
		status, err := supervisor.GetStatus(ctx, a.client)
		if err == nil {
			answerTime = time.Now()
		}
		awaitsRelease = running == nil && (awaitsRelease || err == nil)
		switch revision := a.loadFallback(); {
		case running == nil && a.hasLeft():
			a.withdrawDepartedNode()
		case revision == nil || a.lock.IsRequested():
			a.stopFallback()
		case running != nil:
			a.checkFallback(ctx, running, status)
		case awaitsRelease:
			// The previous pod's restartDelay begins at its daemon's exit, which can be long after the last answer.
			answerTime, awaitsRelease = time.Now(), !a.lock.TryAcquire()
			a.lock.Release()
		case time.Since(answerTime) > fallbackDelay:
			a.tryStartFallback(ctx, revision)
		}
	}
	return stateCheckingUpgrade, nil
}

// tryStartFallback prefers the executable that the previous pod has installed on the node.
func (a *agent) tryStartFallback(ctx context.Context, revision *rollout.Revision) {
	if !a.lock.TryAcquire() {
		return
	}
	a.Logger.Warn("no previous pod runs, so this one runs the daemon with the previous settings")
	directory := cmp.Or(a.options.commandDirectory, a.options.executableDirectory)
	if err := a.startDaemon(ctx, directory, revision.FormatEnvironment()); err != nil {
		a.LogWarning(err)
		a.lock.Release()
		supervisor.SleepFor(ctx, restartDelay)
		return
	}
	a.LogWarning(a.pod.SetFallbackMarker(true))
	a.pod.ProvidesFallback.Store(true)
}

// checkFallback stops a fallback that must restart. status is zero if it does not answer.
func (a *agent) checkFallback(ctx context.Context, running *daemon, status api.Status) {
	if running.HasExited() {
		a.stopFallback()
		a.label.requestIfUnknown(ctx)
		supervisor.SleepFor(ctx, restartDelay)
		return
	}
	a.keys.reloadKeys(running.Process)
	if status.State != "" {
		a.pools.ObserveStatus(status)
	}
	if status.State != "" && status.HostID == "" {
		a.label.sendRequest(ctx)
		a.label.receiveReply(0, a.settings.Site)
		if a.label.isOutdated(status) {
			a.label.retryTime = time.Time{}
			a.stopFallback()
		}
	}
}

// stopFallback also releases the lock, if the fallback runs.
func (a *agent) stopFallback() {
	if a.daemon.Load() != nil {
		a.stopDaemon()
		a.LogWarning(a.pod.SetFallbackMarker(false))
		a.lock.Release()
	}
}
