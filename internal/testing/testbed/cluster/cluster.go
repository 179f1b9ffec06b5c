// Package cluster runs ringlet daemons as separate processes, each with its own
// endpoint, data directory and runtime directory, and injects faults into them.
// It uses only the product's public commands and local API.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlet/internal/testing/testbed/fence"
	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/topology"
)

const initRetryDelay = 250 * time.Millisecond

// Cluster is a set of daemons. It is safe for concurrent use.
type Cluster struct {
	config      Config
	topology    *topology.Topology
	network     network.Network
	inventory   *fence.Inventory
	runtimeRoot string
	// cleanups run in reverse order on Close.
	cleanups []func() error

	mutex           sync.Mutex
	hosts           map[string]*Host // local hosts only
	shouldKeepFiles bool
}

// New prepares a cluster and its founders without starting any daemon.
func New(config Config) (*Cluster, error) {
	c := &Cluster{config: config, hosts: map[string]*Host{}}
	for _, prepare := range []func() error{
		c.config.resolveExecutables, c.createDirectories, c.lockWorkDirectory, c.createKey,
		c.createRuntimeRoot, c.createNetwork, c.addFounders, c.createInventoryCommand, c.checkThreadLimit,
	} {
		if err := prepare(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	c.setDensityVariables()
	return c, nil
}

func (c *Cluster) registerHosts(seeds []string, locations ...topology.Host) error {
	c.mutex.Lock()
	for _, location := range locations {
		if location.Machine == c.config.MachineIndex {
			c.hosts[location.Name] = newHost(c, location, seeds)
		}
	}
	c.mutex.Unlock()
	return c.inventory.AddHosts(locations...)
}

// AddHost adds a host whose seeds are the oldest remaining hosts, without
// starting it. FindHost returns it if it belongs to this machine.
func (c *Cluster) AddHost(name, site string) error {
	seeds := c.topology.SelectSeeds()
	location, err := c.topology.AddHost(name, site)
	if err != nil {
		return err
	}
	return errors.Join(c.registerHosts(seeds, location), c.appendMachineChange("+"+name))
}

// FindHost returns the newest local host called name, or nil.
func (c *Cluster) FindHost(name string) *Host {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hosts[name]
}

// Hosts returns the local hosts, departed ones included, oldest first.
func (c *Cluster) Hosts() []*Host {
	var hosts []*Host
	for _, location := range c.topology.Hosts() {
		if host := c.FindHost(location.Name); host != nil {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// Topology returns the locations of all hosts, local or not.
func (c *Cluster) Topology() *topology.Topology { return c.topology }

// WorkDirectory returns the directory of the logs, the key and the fence hook.
func (c *Cluster) WorkDirectory() string { return c.config.WorkDirectory }

// LogDirectory returns the directory that holds one log per host.
func (c *Cluster) LogDirectory() string { return filepath.Join(c.config.WorkDirectory, "logs") }

// DaemonEnvironment returns the variables that are added to each daemon's environment.
func (c *Cluster) DaemonEnvironment() []string { return c.config.DaemonEnvironment }

// DataRoot returns the parent of the data directories.
func (c *Cluster) DataRoot() string { return c.config.DataRoot }

// StartDaemons starts every local host and waits until its socket answers.
func (c *Cluster) StartDaemons(ctx context.Context) error {
	return c.forEachHost(ctx, (*Host).Start)
}

// WaitUntilServing waits until every local host has joined.
func (c *Cluster) WaitUntilServing(ctx context.Context) error {
	return c.forEachHost(ctx, (*Host).WaitUntilServing)
}

func (c *Cluster) forEachHost(ctx context.Context, action func(*Host, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for _, host := range c.Hosts() {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return action(host, ctx)
		})
	}
	return group.Wait()
}

// RunInit repeats `ringlet init` on the first founder until it succeeds. It
// does nothing if that host belongs to another machine.
func (c *Cluster) RunInit(ctx context.Context) error {
	first := c.FindHost(c.config.Founders[0].Name)
	if first == nil {
		return nil
	}
	var previousErr error
	for {
		_, err := first.RunCommand(ctx, "init")
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return errors.Join(err, previousErr)
		}
		previousErr = err
		time.Sleep(initRetryDelay)
	}
}

// Partition replaces the partition in force. groups list hosts or sites.
func (c *Cluster) Partition(groups [][]string, isOneWay bool) error {
	return c.network.SetPartition(topology.NewPartition(groups, isOneWay))
}

// Heal ends the partition.
func (c *Cluster) Heal() error { return c.Partition(nil, false) }

// MarkDestroyed makes this machine's fence hook report the host called name,
// which may belong to any machine, and identities.
func (c *Cluster) MarkDestroyed(name string, identities ...string) error {
	return errors.Join(c.MarkDeparted(name), c.inventory.MarkDestroyed(name, identities...))
}

// MarkDestroyedAt is MarkDestroyed for a host of another machine. The report outlasts a reuse of name after scheduledAt.
func (c *Cluster) MarkDestroyedAt(name string, scheduledAt time.Time) error {
	return errors.Join(c.MarkDeparted(name), c.inventory.MarkDestroyedAt(name, scheduledAt))
}

// RunRinglet runs the ringlet executable and returns its standard output. The
// error of a failed command includes both of its output streams.
func (c *Cluster) RunRinglet(ctx context.Context, arguments ...string) (string, error) {
	return c.runExecutable(ctx, c.config.RingletPath, arguments)
}

func (c *Cluster) runExecutable(ctx context.Context, path string, arguments []string) (string, error) {
	command := exec.CommandContext(ctx, path, arguments...)
	command.Env = append(os.Environ(), "PATH="+c.config.WorkDirectory+":"+os.Getenv("PATH"))
	output, err := command.Output()
	if exitErr, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("ringlet %s: %w: %s%s", arguments[0], err, output, exitErr.Stderr)
	}
	return string(output), err
}

// KeepFiles makes Close leave a temporary work directory for diagnosis.
func (c *Cluster) KeepFiles() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.shouldKeepFiles = true
}

// KillDaemons signals every daemon before it waits for any. On an overloaded
// machine, a process needs seconds to exit while the others still run.
func (c *Cluster) KillDaemons() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, host := range c.hosts {
		if current := host.process.Load(); current != nil {
			current.startKill()
		}
	}
	for _, host := range c.hosts {
		err = errors.Join(err, host.Kill())
	}
	return err
}

// Close kills every daemon and removes the temporary directories.
func (c *Cluster) Close() error {
	err := c.KillDaemons()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cleanup := range slices.Backward(c.cleanups) {
		err = errors.Join(err, cleanup())
	}
	c.cleanups = nil
	return err
}
