package kubernetes

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/hostnetwork"
	"ringlet/internal/platform/unixsocket"
)

const (
	// checkInterval separates the checks of a daemon that is ready.
	checkInterval = 2 * time.Second
	// A daemon that has not answered for livenessTimeout is restarted.
	livenessTimeout = time.Minute
)

// errRestart ends the supervision of a daemon that needs other settings.
var errRestart = errors.New("the daemon's settings have changed")

// supervision is what the agent knows about one process of the daemon.
type supervision struct {
	daemon                           *process
	startTime, answerTime, checkTime time.Time
	// isInstalled means that the node has this pod's executables.
	isInstalled bool
	// hasOwnSocket means that daemon has been seen listening on the API socket.
	hasOwnSocket bool
	hasSaveError bool
}

// runDaemon runs one process of the daemon, until it exits or must stop.
func (a *agent) runDaemon(ctx context.Context) error {
	a.isRunningDaemon.Store(true)
	defer a.isRunningDaemon.Store(false)
	if a.needsReset {
		a.needsReset = false
		a.logWarning(runToCompletion(a.newRingletCommand(ctx, "reset")))
	}
	// An agent that was killed leaves its marker.
	a.logWarning(os.RemoveAll(a.options.getFallbackMarkerPath()))
	a.withdrawForeignNode()
	a.copyMountedKeys()
	defer a.serveServiceCIDRs(ctx)()
	command := a.newRingletCommand(context.WithoutCancel(ctx), "daemon")
	command.Env = slices.Concat(command.Env, a.listGuardVariables(), a.prepareSiteVariables(ctx))
	daemon, err := startProcess(command)
	if err != nil {
		return err
	}
	defer daemon.Stop()
	state := &supervision{daemon: daemon, startTime: time.Now(), answerTime: time.Now()}
	for !a.lock.isRequested() && !a.needsRenewedMounts() {
		select {
		case <-ctx.Done():
			return nil
		case <-daemon.exited:
			return daemon.err
		case <-time.After(tickInterval):
		}
		if time.Now().Before(state.checkTime) {
			continue
		}
		if err := a.checkDaemon(ctx, state); err != nil {
			return err
		}
	}
	return nil
}

func (a *agent) getStatus(ctx context.Context) (api.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, checkInterval)
	defer cancel()
	return client.Get[api.Status](ctx, a.client, api.StatusPath)
}

// getOwnStatus fails while another process than state.daemon listens on the API socket.
func (a *agent) getOwnStatus(ctx context.Context, state *supervision) (api.Status, error) {
	if !state.hasOwnSocket {
		pid, err := unixsocket.ReadListenerPID(api.GetSocketPath(a.options.runtimeDirectory))
		if err == nil && pid != state.daemon.Pid {
			err = fmt.Errorf("process %d listens on the API socket, but the daemon is process %d", pid, state.daemon.Pid)
		}
		if err != nil {
			return api.Status{}, err
		}
		state.hasOwnSocket = true
	}
	return a.getStatus(ctx)
}

func isServing(status api.Status) bool { return status.State == "serving" && status.StorageError == "" }

// checkDaemon returns an error if the daemon must stop.
func (a *agent) checkDaemon(ctx context.Context, state *supervision) error {
	status, err := a.getOwnStatus(ctx, state)
	if a.hasReplacedSettings() {
		return errRestart
	}
	if regression := findRegression(a.previousStatus, status); regression != nil {
		if time.Since(state.startTime) > upgradeTimeout {
			return regression
		}
		return nil
	}
	if a.previousStatus.State != "" {
		a.previousStatus, a.readyTime = api.Status{}, time.Now().Add(a.options.minReadyDuration)
	}
	if err != nil {
		// A daemon that is starting leaves the readiness as it was.
		if time.Since(state.answerTime) > upgradeTimeout {
			a.logWarning(a.options.setReadiness(false))
		}
		if time.Since(state.answerTime) > livenessTimeout {
			return fmt.Errorf("no answer for %s: %w", livenessTimeout, err)
		}
		return nil
	}
	state.answerTime = time.Now()
	a.reloadKeys(state.daemon)
	isMember := status.ClusterID != "" && status.ClusterID == a.settings.ClusterID && !a.contradictsRecord(status.ClusterID)
	if isMember {
		a.joinedID, a.hasSeenNoCluster = status.ClusterID, false
	} else if status.ClusterID == "" {
		a.hasSeenNoCluster = a.settings.ClusterID == ""
	}
	a.settings.Site = cmp.Or(status.Site, a.settings.Site)
	saveErr := a.saveNodeSettings()
	// The plugins follow the daemon, since a daemon understands every older plugin.
	if !state.isInstalled {
		err = a.options.installExecutables()
		state.isInstalled = err == nil
	}
	isReady := err == nil && isMember && isServing(status)
	if isReady {
		if err = a.options.checkRuntimeSupport(a.settings.Runtime); err == nil {
			err = a.options.getNetworkConfig().Install()
		}
		if err == nil {
			saveErr = errors.Join(saveErr, a.options.getNetworkConfig().RecordInstallation())
		}
		state.checkTime = time.Now().Add(checkInterval)
	}
	err = errors.Join(err, a.disableOverridingConfigs())
	if isReady = isReady && err == nil && !time.Now().Before(a.readyTime); isReady {
		a.hasBeenReady, saveErr = true, errors.Join(saveErr, a.saveRevision(status))
		a.providesFallback.Store(false)
	}
	// Each failure names another temporary file.
	if saveErr != nil && !state.hasSaveError {
		a.logWarning(saveErr)
	}
	state.hasSaveError = saveErr != nil
	a.logWarning(errors.Join(err, a.options.setReadiness(isReady)))
	if hostnetwork.HasLostAddress(a.options.hostIP) {
		return a.runDiscoveryStep(func() error { return a.followNodeAddress(ctx) })
	}
	if isMember && status.HostID != "" {
		return a.refreshMember(ctx, status)
	}
	return a.runDiscoveryStep(func() error { return a.findCluster(ctx, status) })
}
