package kubernetes

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
)

// tickInterval is how soon the agent notices a request for its lock.
const tickInterval = 250 * time.Millisecond

var errLeft = errors.New("the host has left the cluster, so the daemon stays stopped; to join as a new host, run `ringlet-kubernetes offline ringlet reset` in this pod")

// agent supervises the node's daemon. Its methods run on one goroutine at a time.
type agent struct {
	options     *options
	logger      *slog.Logger
	server      *apiServer
	client      *client.Client
	lock        *daemonLock
	keys        *memoryFile
	settings    settings
	directories *nodeDirectories
	// savedSettings is what this agent has last read from or written to the node's copy.
	savedSettings        settings
	wereSettingsReplaced bool
	// recordedID is the last known ID in the ConfigMap, and joinedID that of the cluster in which the node may have served.
	recordedID, joinedID string
	// labelSite is the site of the node's label, or "" while that is unknown.
	labelSite      string
	labelRetryTime time.Time
	// nodeReplies is nil unless the reply to requestLabel is outstanding.
	nodeReplies chan nodeReply
	// daemonLabelSite is the labelSite with which the last daemon started.
	daemonLabelSite string
	// backedUpID is the argument of the last successful backUpRecord.
	backedUpID string
	// confirmedInstallationID is the last installationID under which the node served joinedID as the recorded cluster, or "".
	installationID, confirmedInstallationID string
	// fallback is nil unless this pod runs the daemon of a previous one.
	fallback *process
	// stopFallbackSocket ends the fallback's serveServiceCIDRs.
	stopFallbackSocket func()
	// isRunningDaemon is true during runDaemon, and while the fallback runs. waitForSuccessor reads it concurrently.
	isRunningDaemon atomic.Bool
	// providesFallback is true from the first fallback until this pod is ready or the host has left, so also between two fallbacks.
	providesFallback atomic.Bool
	// isTerminating means that the pod is deleted. delayTermination sets it concurrently.
	isTerminating atomic.Bool
	// secretKeys replaces the mounted key file once followSecret has set it, concurrently.
	secretKeys atomic.Pointer[[]byte]
	// readyTime is when a daemon that has replaced another has worked for long enough.
	readyTime    time.Time
	hasBeenReady bool
	// hasMatchingKeys means that checkKeys has compared this pod's keys with its predecessor's.
	hasMatchingKeys bool
	// previousStatus is the last status of the daemon that this pod has stopped. It
	// becomes zero once this pod's daemon works as well as that one did.
	previousStatus api.Status
	// upgradeRetryDelay followed the last failed attempt to replace another pod.
	upgradeRetryDelay time.Duration

	discoveryTime, serviceCheckTime time.Time
	discoveryInterval               time.Duration
	// hasSeenNoCluster means that the daemon's cluster, if any, dates from a founding by agents, and is not known to be recorded.
	hasSeenNoCluster bool
	// needsReset means that `ringlet reset` is to run before the next start.
	needsReset  bool
	lastWarning string
}

// manageNode returns nil once ctx has ended and the daemon has stopped.
func (a *agent) manageNode(ctx context.Context) (err error) {
	ctx, cancel := a.delayTermination(ctx)
	defer cancel()
	a.directories, err = a.options.openNodeDirectories()
	a.logWarning(err)
	defer a.directories.Close()
	if a.lock, err = openDaemonLock(a.options.runtimeDirectory); err != nil {
		return err
	}
	defer func() { a.lock.Close() }()
	if a.keys, err = createMemoryFile(); err != nil {
		return err
	}
	defer a.keys.Close()
	if a.lock.tryAcquire() {
		// The node must not start pods with another allocator while this pod waits for the API server.
		a.logWarning(a.disableOverridingConfigs())
		a.lock.releaseLock()
	}
	// A previous pod serves until this one can start the daemon.
	if !a.retryUntilSuccess(ctx, a.prepareSettings) || !a.retryUntilSuccess(ctx, a.prepareKeys) {
		return nil
	}
	a.prepareDaemon(ctx)
	for ctx.Err() == nil {
		switch {
		case a.needsRenewedMounts():
			// After an error the kubelet restarts the container, with new mounts.
			if err := a.renewMounts(ctx); err != nil {
				return err
			}
		case a.hasReplacedSettings():
			a.logger.Warn("the data directory now has other settings, as after a late mount; reading them")
			a.lock.releaseLock()
			a.logWarning(a.options.setReadiness(false))
			if a.retryUntilSuccess(ctx, a.prepareSettings) {
				a.prepareDaemon(ctx)
			}
		case a.lock.isRequested():
			a.yieldToSuccessor(ctx)
		case api.HasLeft(a.options.dataDirectory, a.options.runtimeDirectory):
			a.withdrawDepartedNode()
			sleepFor(ctx, tickInterval)
		default:
			if err := a.checkDataDisk(); err != nil {
				a.logWarning(errors.Join(err, a.options.setReadiness(false)))
				sleepFor(ctx, tickInterval)
				continue
			}
			startTime := time.Now()
			if err := a.runDaemon(ctx); err != nil && !errors.Is(err, errRestart) {
				a.handleDaemonFailure(ctx, err, time.Since(startTime))
			}
		}
	}
	return nil
}

// withdrawDepartedNode makes the node and the pod unready after `leave`.
func (a *agent) withdrawDepartedNode() {
	a.providesFallback.Store(false)
	a.logWarning(errors.Join(errLeft, a.withdrawNode()))
}

// prepareDaemon follows prepareSettings, and ends like acquireLock.
func (a *agent) prepareDaemon(ctx context.Context) {
	a.waitForRecord(ctx)
	a.acquireLock(ctx)
}

// needsRenewedMounts stays true until renewMounts.
func (a *agent) needsRenewedMounts() bool {
	return a.directories.hasStaleMount() || a.lock.isUnlinked()
}

// hasOutdatedNode reports whether manageNode must renew the mounts or the settings before any daemon runs.
func (a *agent) hasOutdatedNode() bool { return a.needsRenewedMounts() || a.hasReplacedSettings() }

// renewMounts returns once this pod has the lock in the node's current runtime directory, or ctx has ended.
func (a *agent) renewMounts(ctx context.Context) (err error) {
	a.logger.Warn("a directory of the node was deleted, emptied or replaced; mounting it again")
	a.lock.Close()
	if err = a.directories.replaceStaleMounts(); err != nil {
		return err
	}
	if a.lock, err = openDaemonLock(a.options.runtimeDirectory); err != nil {
		return err
	}
	if !a.hasBeenReady {
		a.acquireLock(ctx)
	} else if !a.lock.tryAcquire() {
		a.yieldToSuccessor(ctx)
	}
	return nil
}

// logWarning logs err unless it is nil or repeats the previous warning.
func (a *agent) logWarning(err error) {
	if err != nil && err.Error() != a.lastWarning {
		a.lastWarning = err.Error()
		a.logger.Warn(a.lastWarning)
	}
}

// sleepFor returns false if ctx ends first.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
