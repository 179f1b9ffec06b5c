package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/rollout"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// These errors end a daemon that has not failed.
var (
	errRestart = errors.New("the daemon's settings have changed")
	errReset   = fmt.Errorf("%w: its cluster has lost the race for the record", errRestart)
)

// daemon is a process that this pod has started.
type daemon struct {
	supervisor.Daemon
	// stopSockets ends the agent's services for this process.
	stopSockets func()
	// checkTime is when the next checkDaemon is due.
	checkTime time.Time
	// isInstalled means that the node has this pod's executables.
	isInstalled  bool
	hasSaveError bool
	// checkedTaint is agent.hasRemovalTaint at the last checkDaemon. An autoscaler does not wait for the drain, so a change makes a check due.
	checkedTaint *bool
}

// newRingletCommand returns a call of ringlet with the daemon's settings. It is killed when ctx ends.
func (a *agent) newRingletCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, filepath.Join(a.options.executableDirectory, "ringlet"), arguments...)
	command.Env = append(a.options.formatEnvironment(a.settings), a.keys.formatVariable())
	return command
}

// startDaemon sets a.daemon to the ringlet in directory. The caller holds the lock.
func (a *agent) startDaemon(ctx context.Context, directory string, environment []string) error {
	command := exec.Command(filepath.Join(directory, "ringlet"), "daemon")
	lacksState := a.record.joinedID != "" && !api.HasState(a.options.dataDirectory, a.options.runtimeDirectory)
	command.Env = slices.Concat(environment, []string{a.keys.formatVariable()},
		a.mounts.ListGuardVariables(), a.label.prepareVariables(ctx, lacksState, a.settings.Site))
	stopServiceCIDRs := a.serveServiceCIDRs(ctx)
	stopPools, err := a.pools.Serve(ctx)
	a.LogWarning(err)
	stopSockets := func() {
		stopServiceCIDRs()
		stopPools()
	}
	process, err := supervisor.StartProcess(command)
	if err != nil {
		stopSockets()
		return err
	}
	a.daemon.Store(&daemon{stopSockets: stopSockets, Daemon: supervisor.Daemon{
		Process: process, SocketPath: api.GetSocketPath(a.options.runtimeDirectory),
		StartTime: time.Now(), AnswerTime: time.Now(),
	}})
	return nil
}

func (a *agent) stopDaemon() {
	running := a.daemon.Load()
	running.Stop()
	running.stopSockets()
	a.daemon.Store(nil)
}

// runDaemon is stateRunning. It runs one process of the daemon, until that exits or must stop.
func (a *agent) runDaemon(ctx context.Context) (state, error) {
	// A full runtime directory must not prevent the start. An agent that was killed has left its marker.
	a.LogWarning(errors.Join(a.mounts.RecordDataDisk(a.options.getDataDiskPath()), a.pod.SetFallbackMarker(false)))
	a.withdrawForeignNode()
	a.keys.copyMountedKeys()
	startTime := time.Now()
	err := a.startDaemon(ctx, a.options.executableDirectory, a.options.formatEnvironment(a.settings))
	if err == nil {
		err = a.watchDaemon(ctx, a.daemon.Load())
		a.stopDaemon()
	}
	switch {
	case errors.Is(err, errReset):
		return stateResetting, nil
	case err == nil || errors.Is(err, errRestart):
		return stateHolding, nil
	}
	return a.handleDaemonFailure(ctx, err, time.Since(startTime)), nil
}

func (a *agent) watchDaemon(ctx context.Context, running *daemon) error {
	for !a.lock.IsRequested() && !a.lock.IsUnlinked() && !a.mounts.HasStaleMount() {
		select {
		case <-ctx.Done():
			return nil
		case <-running.Exited:
			return running.Err
		case <-time.After(supervisor.TickInterval):
		}
		taint := a.hasRemovalTaint.Load()
		if time.Now().Before(running.checkTime) && taint == running.checkedTaint {
			continue
		}
		running.checkedTaint = taint
		if err := a.checkDaemon(ctx, running); err != nil {
			return err
		}
	}
	return nil
}

// checkDaemon returns an error if the daemon must stop.
func (a *agent) checkDaemon(ctx context.Context, running *daemon) error {
	status, err := running.GetOwnStatus(ctx, a.client)
	if a.hasReplacedSettings() {
		return errRestart
	}
	if regression := a.pod.CompareDaemon(status); regression != nil {
		if time.Since(running.StartTime) > rollout.UpgradeTimeout {
			return regression
		}
		return nil
	}
	if err != nil {
		// A daemon that is starting leaves the readiness as it was.
		if time.Since(running.AnswerTime) > rollout.UpgradeTimeout {
			a.LogWarning(a.setReadiness(false))
		}
		if time.Since(running.AnswerTime) > supervisor.LivenessTimeout {
			return fmt.Errorf("no answer for %s: %w", supervisor.LivenessTimeout, err)
		}
		return nil
	}
	a.keys.reloadKeys(running.Process)
	a.pools.ObserveStatus(status)
	isMember := a.record.observeDaemon(status.ClusterID, a.settings.ClusterID)
	a.settings.Site = cmp.Or(status.Site, a.settings.Site)
	canServe := isMember && supervisor.IsServing(status)
	if err := a.followLabelAfterAdmission(ctx, status, canServe); err != nil {
		return err
	}
	a.updateNode(running, status, canServe)
	if isMember {
		a.LogWarning(a.applyRemovalTaint(ctx, status))
	}
	return a.refreshSettings(ctx, status, isMember)
}

// updateNode makes the node's files and the pod's readiness match a daemon that has answered with status.
func (a *agent) updateNode(running *daemon, status api.Status, canServe bool) {
	var err error
	config, saveErr := a.options.getNetworkConfig(), a.saveSettings()
	// The plugins follow the daemon, since a daemon understands every older plugin.
	if !running.isInstalled || a.options.lacksPlugin() {
		err = a.options.installExecutables()
		running.isInstalled = err == nil
	}
	if canServe && err == nil {
		running.checkTime = time.Now().Add(supervisor.CheckInterval)
		if err = config.CheckRuntimeSupport(a.settings.Runtime); err == nil {
			err = config.Install()
		}
		if err == nil {
			saveErr = errors.Join(saveErr, config.RecordInstallation())
		}
	}
	err = errors.Join(err, a.disableOverridingConfigs())
	isReady := canServe && err == nil && !a.pod.IsWithinMinReady()
	if isReady {
		environment := a.options.formatEnvironment(a.settings)
		saveErr = errors.Join(saveErr, a.pod.RecordReadiness(environment, a.keys.keys, status))
	}
	// Each failure names another temporary file, so LogWarning would not recognize a repetition.
	if !running.hasSaveError {
		a.LogWarning(saveErr)
	}
	running.hasSaveError = saveErr != nil
	a.LogWarning(errors.Join(err, a.setReadiness(isReady)))
}

// handleDaemonFailure returns the state after a failure. If that came early, a previous pod gets the lock back.
func (a *agent) handleDaemonFailure(ctx context.Context, cause error, uptime time.Duration) state {
	a.pod.PreviousStatus = api.Status{}
	a.Logger.Error("the daemon has failed", "error", cause)
	a.LogWarning(a.setReadiness(false))
	defer a.refreshAfterFailure(ctx)
	if uptime > supervisor.LivenessTimeout && !a.pod.IsWithinMinReady() {
		return stateHolding
	}
	a.lock.Release()
	if !a.pod.HasBeenReady && a.loadFallback() != nil {
		a.pod.RecordFailure(cause)
		supervisor.SleepFor(ctx, restartDelay)
		return stateHalted
	}
	if !supervisor.SleepFor(ctx, restartDelay) || a.lock.TryAcquire() {
		return stateHolding
	}
	a.pod.RecordFailure(cause)
	return stateDeferring
}
