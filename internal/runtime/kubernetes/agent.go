package kubernetes

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/masquerade"
)

const (
	// tickInterval is how soon the agent notices a request for its lock.
	tickInterval = 250 * time.Millisecond
	// checkInterval separates the checks of a daemon that is ready.
	checkInterval = 2 * time.Second
	// A daemon that has not answered for livenessTimeout is restarted.
	livenessTimeout = time.Minute
	// restartDelay follows an exit of a daemon that ran for less than that.
	restartDelay = time.Second
	// Requests to the API server back off between these intervals.
	minDiscoveryInterval = time.Second
	maxDiscoveryInterval = 15 * time.Second
	// startupDiscoveryTimeout applies if the node has saved settings to start with.
	startupDiscoveryTimeout = time.Second
)

// errRestart ends the supervision of a daemon that needs other settings.
var errRestart = errors.New("the daemon's settings have changed")

// agent supervises the node's daemon. Its methods run on one goroutine.
type agent struct {
	options  *options
	logger   *slog.Logger
	server   *apiServer
	client   *client.Client
	lock     *daemonLock
	settings settings

	discoveryTime     time.Time
	discoveryInterval time.Duration
	// hasSeenNoCluster means that the daemon's cluster, if any, dates from this run of the agent.
	hasSeenNoCluster bool
	// needsReset means that the state is to be set aside before the next start.
	needsReset  bool
	lastWarning string
}

func (a *agent) run(ctx context.Context) (err error) {
	if a.lock, err = openDaemonLock(a.options.runtimeDirectory); err != nil {
		return err
	}
	defer a.lock.close()
	// A previous pod serves until this one can start the daemon.
	if !a.prepareSettings(ctx) {
		return nil
	}
	if err := a.lock.takeOver(ctx, livenessTimeout); err != nil {
		return err
	}
	for ctx.Err() == nil {
		switch {
		case a.lock.isRequested():
			a.logger.Info("another pod or command has taken over")
			a.lock.yield(ctx)
		case api.HasLeft(a.options.dataDirectory):
			// Without a network configuration the node is not ready, and gets no more pods.
			a.logWarning(errors.Join(fmt.Errorf("the host has left the cluster, so the daemon stays stopped; to join as a new host, delete %s",
				api.GetLeftMarkerPath(a.options.dataDirectory)), os.RemoveAll(a.options.networkConfigFile)))
			sleep(ctx, tickInterval)
		default:
			if err := a.runDaemon(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// prepareSettings returns false if ctx ends before the node has settings.
func (a *agent) prepareSettings(ctx context.Context) bool {
	a.settings = a.options.loadSettings()
	for {
		timeout := livenessTimeout
		if a.settings.Site != "" {
			timeout = startupDiscoveryTimeout
		}
		limited, cancel := context.WithTimeout(ctx, timeout)
		found, err := a.discoverSettings(limited, "")
		cancel()
		if err == nil {
			a.adoptSettings(found.settings)
		}
		if a.logWarning(err); a.settings.Site != "" {
			return true
		}
		if !sleep(ctx, a.drawDiscoveryDelay()) {
			return false
		}
	}
}

func (a *agent) adoptSettings(values settings) {
	a.settings = values
	a.logWarning(a.options.saveSettings(values))
}

func (a *agent) drawDiscoveryDelay() time.Duration {
	a.discoveryInterval = min(max(minDiscoveryInterval, a.discoveryInterval*5/4), maxDiscoveryInterval)
	return a.discoveryInterval/2 + rand.N(a.discoveryInterval)
}

// logWarning logs err unless it is nil or repeats the previous warning.
func (a *agent) logWarning(err error) {
	if err != nil && err.Error() != a.lastWarning {
		a.lastWarning = err.Error()
		a.logger.Warn(a.lastWarning)
	}
}

// runDaemon runs one process of the daemon. It returns an error only if it cannot start one.
func (a *agent) runDaemon(ctx context.Context) error {
	if a.needsReset {
		reset, err := a.options.startProcess(a.settings, "reset")
		if err != nil {
			return err
		}
		<-reset.exited
		a.needsReset = false
		a.logWarning(reset.err)
	}
	// A file that cannot be read makes the daemon fail with the cause.
	keys, _ := os.ReadFile(a.options.keyFile)
	daemon, err := a.options.startProcess(a.settings, "daemon")
	if err != nil {
		return err
	}
	startTime := time.Now()
	err = a.superviseDaemon(ctx, &supervision{daemon: daemon, keys: keys, answerTime: startTime})
	daemon.stop()
	a.logWarning(a.options.setReadiness(false))
	if err != nil && !errors.Is(err, errRestart) {
		a.logger.Error("restarting the daemon", "error", err)
		sleep(ctx, restartDelay-time.Since(startTime))
	}
	return nil
}

// supervision is what the agent knows about one process of the daemon.
type supervision struct {
	daemon *process
	// keys is the key file as the daemon last read it.
	keys                  []byte
	answerTime, checkTime time.Time
	hasExecutables        bool
	// exemptBlockCount is the number of blocks that exemptBlocks has installed.
	exemptBlockCount int
}

// superviseDaemon returns when the daemon has exited or must stop.
func (a *agent) superviseDaemon(ctx context.Context, state *supervision) error {
	for !a.lock.isRequested() {
		select {
		case <-ctx.Done():
			return nil
		case <-state.daemon.exited:
			return state.daemon.err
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

func (a *agent) checkDaemon(ctx context.Context, state *supervision) error {
	limited, cancel := context.WithTimeout(ctx, checkInterval)
	defer cancel()
	status, err := client.Get[api.Status](limited, a.client, api.StatusPath)
	if err != nil {
		a.logWarning(a.options.setReadiness(false))
		if time.Since(state.answerTime) > livenessTimeout {
			return fmt.Errorf("no answer for %s: %w", livenessTimeout, err)
		}
		return nil
	}
	state.answerTime = time.Now()
	if keys, err := os.ReadFile(a.options.keyFile); err == nil && !bytes.Equal(keys, state.keys) {
		state.keys = keys
		a.logWarning(state.daemon.Signal(syscall.SIGHUP))
	}
	// The plugin follows the daemon, since a daemon understands every older plugin.
	if !state.hasExecutables {
		err = a.options.installExecutables()
		state.hasExecutables = err == nil
	}
	isMember := status.ClusterID != "" && status.ClusterID == a.settings.ClusterID
	isReady := err == nil && isMember && status.State == "serving" && status.StorageError == ""
	if isReady {
		a.logWarning(a.exemptBlocks(status, state))
		err = a.options.writeNetworkConfig()
		state.checkTime = time.Now().Add(checkInterval)
	}
	a.logWarning(errors.Join(err, a.options.setReadiness(isReady && err == nil)))
	if isMember && status.HostID != "" || time.Now().Before(a.discoveryTime) {
		return nil
	}
	defer func() { a.discoveryTime = time.Now().Add(a.drawDiscoveryDelay()) }()
	return a.findCluster(ctx, status)
}

// exemptBlocks keeps the network configuration's ipMasq from applying between pods of different blocks.
func (a *agent) exemptBlocks(status api.Status, state *supervision) error {
	blocks := slices.DeleteFunc(status.ListCIDRs(), func(cidr netip.Prefix) bool { return !cidr.Addr().Is4() })
	// The chart passes the configuration without white space.
	if len(blocks) <= max(1, state.exemptBlockCount) || !strings.Contains(a.options.networkConfig, `"ipMasq":true`) {
		return nil
	}
	err := masquerade.ExemptBlocks(blocks)
	if err == nil {
		state.exemptBlockCount = len(blocks)
	}
	return err
}
