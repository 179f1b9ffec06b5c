package kubernetes

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/runtime/kubernetes/nodefs"
)

// A pod that cannot run its own daemon may have no predecessor to return the node to, as
// after a reboot during a halted rollout. It then runs the daemon of the last pod that was ready.

// fallbackDelay exceeds restartDelay, during which a previous pod that still runs does not hold the lock.
const fallbackDelay = restartDelay + checkInterval

// savedRevision describes the last pod that was ready on the node.
type savedRevision struct {
	Revision  string    `json:"revision"`
	Variables []string  `json:"variables"`
	Keys      savedKeys `json:"keys"`
}

// getClusterID returns the --cluster-id of that pod's daemon.
func (r savedRevision) getClusterID() (clusterID string) {
	for _, variable := range r.Variables {
		if value, isFound := strings.CutPrefix(variable, "RINGLET_CLUSTER_ID="); isFound {
			clusterID = value
		}
	}
	return clusterID
}

func (o *options) getSavedRevisionPath() string {
	return filepath.Join(o.dataDirectory, "kubernetes-revision.json")
}

// getFallbackMarkerPath returns the file that tells other pods that the running daemon is a fallback.
func (o *options) getFallbackMarkerPath() string {
	return filepath.Join(o.runtimeDirectory, "kubernetes-fallback")
}

func (o *options) hasFallbackMarker() bool {
	_, err := os.Stat(o.getFallbackMarkerPath())
	return err == nil
}

func isDaemonVariable(variable string) bool { return strings.HasPrefix(variable, "RINGLET_") }

func (a *agent) saveRevision(status api.Status) error {
	variables := slices.DeleteFunc(a.options.formatEnvironment(a.settings), func(variable string) bool { return !isDaemonVariable(variable) })
	contents, _ := json.Marshal(savedRevision{a.options.revision, variables, a.describeKeys(status)}) // Strings always encode.
	return nodefs.UpdateFile(a.options.getSavedRevisionPath(), contents, 0o600)
}

// loadRevision returns the zero value if the file is missing or damaged.
func (o *options) loadRevision() (saved savedRevision) {
	if contents, err := os.ReadFile(o.getSavedRevisionPath()); err != nil || json.Unmarshal(contents, &saved) != nil {
		return savedRevision{}
	}
	return saved
}

// loadFallbackVariables returns nil unless the daemon of another revision may run.
func (a *agent) loadFallbackVariables() []string {
	saved := a.options.loadRevision()
	if saved.Revision == a.options.revision || a.isForeignCluster(a.joinedID) || a.isForeignCluster(saved.getClusterID()) {
		return nil
	}
	return saved.Variables
}

// serveFallback returns after duration, or once hasOutdatedNode is true. Meanwhile it runs a.fallback if no daemon has
// answered for fallbackDelay after the lock's release, and no other process has or requests the lock.
//
// A deleted pod that was never ready ignores duration, since its next attempt would interrupt its successor.
func (a *agent) serveFallback(ctx context.Context, duration time.Duration) {
	answerTime, end := time.Now(), time.Now().Add(duration)
	awaitsRelease := a.fallback == nil
	isFallbackOnly := func() bool { return !a.hasBeenReady && a.isTerminating.Load() }
	for (time.Now().Before(end) || isFallbackOnly()) && sleepFor(ctx, tickInterval) && !a.hasOutdatedNode() {
		status, err := a.getStatus(ctx)
		if err == nil {
			answerTime, awaitsRelease = time.Now(), a.fallback == nil
		}
		switch variables := a.loadFallbackVariables(); {
		case a.fallback == nil && api.HasLeft(a.options.dataDirectory, a.options.runtimeDirectory):
			a.withdrawDepartedNode()
		case variables == nil || a.lock.isRequested():
			a.stopFallback()
		case a.fallback != nil && a.fallback.hasExited():
			a.stopFallback()
			a.requestUnknownLabel(ctx)
			sleepFor(ctx, restartDelay)
		case awaitsRelease:
			// The previous pod's restartDelay begins at its daemon's exit, which can be long after the last answer.
			answerTime, awaitsRelease = time.Now(), !a.lock.tryAcquire()
			a.lock.releaseLock()
		case a.fallback == nil && time.Since(answerTime) > fallbackDelay && a.lock.tryAcquire():
			a.startFallback(ctx, variables)
		case a.fallback != nil:
			a.reloadKeys(a.fallback)
			if err == nil && status.HostID == "" {
				a.requestLabel(ctx)
				if a.receiveLabel(); a.hasOutdatedLabel(status) {
					a.labelRetryTime = time.Time{}
					a.stopFallback()
				}
			}
		}
	}
}

// startFallback prefers the executable that the previous pod has installed on the node.
func (a *agent) startFallback(ctx context.Context, variables []string) {
	a.logger.Warn("no previous pod runs, so this one runs the daemon with the previous settings")
	command := a.newRingletCommand(context.WithoutCancel(ctx), "daemon")
	command.Path = filepath.Join(cmp.Or(a.options.commandDirectory, a.options.executableDirectory), "ringlet")
	command.Env = slices.Concat(slices.DeleteFunc(os.Environ(), isDaemonVariable), variables, a.listGuardVariables(), a.prepareSiteVariables(ctx), []string{"RINGLET_KEY_FILE=" + a.keys.getPath()})
	var err error
	if a.fallback, err = startProcess(command); err != nil {
		a.logWarning(err)
		a.lock.releaseLock()
		sleepFor(ctx, restartDelay)
		return
	}
	a.logWarning(os.WriteFile(a.options.getFallbackMarkerPath(), nil, 0o600))
	a.stopFallbackSocket = a.serveServiceCIDRs(ctx)
	a.providesFallback.Store(true)
	a.isRunningDaemon.Store(true)
}

// stopFallback also releases the lock, if the fallback runs.
func (a *agent) stopFallback() {
	if a.fallback != nil {
		a.fallback.Stop()
		a.fallback = nil
		a.logWarning(os.RemoveAll(a.options.getFallbackMarkerPath()))
		a.isRunningDaemon.Store(false)
		a.stopFallbackSocket()
		a.lock.releaseLock()
	}
}
