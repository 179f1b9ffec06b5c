// Package daemon runs one host: it connects the protocol of package node to a
// real clock, disk and network, and serves the local API.
package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"ringlet/internal/api"
	"ringlet/internal/api/server"
	"ringlet/internal/daemon/metrics"
	"ringlet/internal/daemon/tuning"
	"ringlet/internal/platform/advertise"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/platform/wakeup"
)

// ErrHasLeft is the error of Start from the end of a leave until savedstate.Reset.
var ErrHasLeft = errors.New("the host has left the cluster, so the daemon does not start; to join as a new host, run `ringlet reset` first")

// Daemon owns the sockets, which outlive a change of identity, and the current instance.
type Daemon struct {
	config  Config
	logger  *slog.Logger
	current atomic.Pointer[instance]
	metrics *metrics.Requests
	// stopServers holds one function per listener.
	stopServers []func()
	// isRuntimeRestorePending means that only the socket of a deleted runtime directory has been restored.
	isRuntimeRestorePending bool

	// keyMutex guards keys, and orders their reload with a change of instance.
	keyMutex sync.Mutex
	keys     clusterkey.Keyring
}

// Start restores the host's state and returns once the local socket answers.
// The caller must then call Wait.
func Start(config Config, logger *slog.Logger) (*Daemon, error) {
	err := config.validateValues()
	if err != nil {
		return nil, err
	}
	if api.HasLeft(config.Storage.DataDirectory, config.Storage.RuntimeDirectory) {
		return nil, ErrHasLeft
	}
	if config.Storage.Machine == (storage.MachineIdentity{}) {
		if config.Storage.Machine, err = statedir.ReadMachineIdentity(); err != nil {
			return nil, err
		}
	}
	tuning.TuneRuntime()
	config.MachineID = cmp.Or(config.MachineID, config.Storage.Machine.MachineID, config.Storage.Machine.HardwareUUID)
	config.Storage.WatchesStateFile = !config.PollsDataDirectory
	d := &Daemon{config: config, logger: logger, metrics: metrics.NewRequests()}
	if d.keys, err = clusterkey.ReadFile(config.KeyFile); err != nil {
		return nil, err
	}
	if err := d.replaceInstance(); err != nil {
		return nil, err
	}
	_ = os.Remove(api.GetLeftMarkerPath(config.Storage.DataDirectory)) // It has no effect beside a state.
	if err := d.startServers(); err != nil {
		return nil, errors.Join(err, d.shutDown(""))
	}
	d.current.Load().connectToPeers()
	logger.Info("started", "version", config.Version, "name", config.Name, "site", d.current.Load().node.Peer().Site, "endpoint", d.Endpoint(), "cidr", config.Block.Prefix)
	return d, nil
}

// Endpoint returns the HOST:PORT that peers dial.
func (d *Daemon) Endpoint() string { return d.current.Load().advertised.Endpoint }

// Wait serves until ctx ends or the host has left the cluster, then releases
// all resources. Both are a success.
func (d *Daemon) Wait(ctx context.Context) error {
	socketCheck := time.NewTicker(socketCheckInterval)
	defer socketCheck.Stop()
	for {
		current := d.current.Load()
		select {
		case <-ctx.Done():
		case <-current.left:
		case <-current.stale:
		case <-current.moved:
		case <-current.siteConflict:
		case <-socketCheck.C:
			if !d.needsRuntimeRestore() {
				continue
			}
		}
		// The proof of staleness is only in memory, so it takes precedence over a signal.
		switch {
		case wakeup.IsClosed(current.stale):
			if err := d.abandonInstance(current); err != nil {
				return errors.Join(err, d.shutDown(""))
			}
		case wakeup.IsClosed(current.left):
			d.logger.Info("left the cluster")
			markerErr := renameio.WriteFile(api.GetLeftMarkerPath(d.config.Storage.DataDirectory), nil, 0o600)
			return errors.Join(markerErr, d.shutDown("the host left the cluster"))
		case wakeup.IsClosed(current.siteConflict) && ctx.Err() == nil:
			d.logger.Warn("the cluster was founded with the site that this host had when it answered init")
			if err := d.restartInstance(); err != nil {
				return errors.Join(err, d.shutDown(""))
			}
		case wakeup.IsClosed(current.moved) && ctx.Err() == nil:
			d.logger.Warn("the host's address has changed", "previous", current.advertised.Endpoint, "address", current.nextSeedRoute.Source)
			if err := d.restartInstance(); err != nil {
				return errors.Join(err, d.shutDown(""))
			}
		case ctx.Err() == nil:
			if err := d.restoreRuntimeDirectory(); err != nil {
				return errors.Join(err, d.shutDown(""))
			}
		case current.runtimes.stopDocker != nil:
			// The API serves until the driver's deferred releases end, which takes longer than a CNI plugin waits for the socket.
			current.runtimes.stopDocker()
			current.runtimes.stopDocker = nil
		default:
			d.logger.Info("stopping")
			return d.shutDown("")
		}
	}
}

// ReloadKeys rereads the key file. After an error the previous keys stay in use.
func (d *Daemon) ReloadKeys() (clusterkey.Keyring, error) {
	d.keyMutex.Lock()
	defer d.keyMutex.Unlock()
	current := d.current.Load()
	keys, err := clusterkey.ReadFile(d.config.KeyFile)
	if err == nil {
		err = current.transport.SetKeys(keys)
	}
	if err != nil {
		d.logger.Error("cannot reload the keys; the previous keys stay in use", "error", err)
		return nil, err
	}
	d.keys = keys
	current.keys.Store(&keys)
	current.loop.Post(current.node.Founder.DeleteUsedToken)
	d.logger.Info("reloaded the keys", "fingerprints", keys.ListFingerprints())
	return keys, nil
}

// reloadChangedKeys runs once the socket exists. A `ringlet key` command that found no socket had already written the file.
func (d *Daemon) reloadChangedKeys() {
	keys, _ := clusterkey.ReadFile(d.config.KeyFile)
	d.keyMutex.Lock()
	isChanged := !slices.Equal(keys, d.keys)
	d.keyMutex.Unlock()
	if isChanged {
		_, _ = d.ReloadKeys() // It logs its result.
	}
}

func (d *Daemon) replaceInstance() error {
	d.keyMutex.Lock()
	defer d.keyMutex.Unlock()
	var route advertise.SeedRoute
	if previous := d.current.Load(); previous != nil {
		route = previous.nextSeedRoute
	}
	next, err := startInstance(&d.config, d.logger, d.metrics, d.keys, route)
	if err != nil {
		return err
	}
	if d.current.Swap(next) != nil {
		next.connectToPeers() // Start does that for the first instance.
	}
	return nil
}

// abandonInstance archives a stale state and starts an empty one.
func (d *Daemon) abandonInstance(stale *instance) error {
	d.logger.Error("the saved state is an old copy or a clone; rejoining under a new identity", "reason", stale.staleness.Reason)
	if err := stale.store.SaveInheritance(stale.staleness, stale.requests); err != nil {
		return fmt.Errorf("save the allocations of the stale state for the next identity: %w", err)
	}
	err := stale.store.AbandonAllocations(stale.staleness, stale.node, d.config.getBoot(), wakeup.IsClosed(stale.verified))
	if err != nil {
		d.logger.Error("cannot save the allocations of the old identity for the conflict check", "error", err)
	}
	if err := stale.shutDown(stale.staleness.Reason); err != nil {
		return fmt.Errorf("set the stale state aside: %w; run `ringlet reset` before the next start", err)
	}
	return d.replaceInstance()
}

func (d *Daemon) startServers() error {
	// The open store has locked the runtime directory, so an existing socket is stale.
	listener, err := server.ListenUnix(api.GetSocketPath(d.config.Storage.RuntimeDirectory))
	if err != nil {
		return err
	}
	d.reloadChangedKeys()
	d.stopServers = append(d.stopServers, d.newLocalServer().Start(listener))
	if d.config.MetricsListen != "" {
		listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", d.config.MetricsListen)
		if err != nil {
			return fmt.Errorf("--metrics-listen %s: %w", d.config.MetricsListen, err)
		}
		d.stopServers = append(d.stopServers, d.newMonitoringServer().Start(listener))
	}
	return nil
}

// shutDown stops the servers and the instance. A non-empty archiveReason makes
// the next start join as a new host.
func (d *Daemon) shutDown(archiveReason string) error {
	d.current.Load().history.CopyLastEvents(d.current.Load().lifetime)
	d.stopAllServers()
	return d.current.Load().shutDown(archiveReason)
}

func (d *Daemon) stopAllServers() {
	for _, stopServer := range d.stopServers {
		stopServer()
	}
	d.stopServers = nil
}
