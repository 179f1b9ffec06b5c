// Package cluster runs ringlet daemons as separate processes, each with its own
// endpoint, data directory and runtime directory, and injects faults into them.
// It uses only the product's public commands and local API.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlet/internal/testbed/fence"
	"ringlet/internal/testbed/network"
	"ringlet/internal/testbed/topology"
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
		c.createRuntimeRoot, c.createNetwork, c.addFounders, c.checkThreadLimit,
	} {
		if err := prepare(); err != nil {
			return nil, errors.Join(err, c.Close())
		}
	}
	c.setDensityVariables()
	return c, nil
}

func (c *Cluster) createDirectories() (err error) {
	config := &c.config
	if config.WorkDirectory == "" {
		// /tmp is often a tmpfs, on which fsync costs nothing.
		if config.WorkDirectory, err = createTemporaryDirectory(os.Getenv("TMPDIR"), "/var/tmp", "/tmp"); err != nil {
			return err
		}
		c.cleanups = append(c.cleanups, func() error {
			if c.shouldKeepFiles {
				return nil
			}
			return os.RemoveAll(config.WorkDirectory)
		})
	}
	if config.WorkDirectory, err = filepath.Abs(config.WorkDirectory); err != nil {
		return err
	}
	config.DataRoot = cmp.Or(config.DataRoot, filepath.Join(config.WorkDirectory, "data"))
	return errors.Join(os.MkdirAll(config.DataRoot, 0o700), os.MkdirAll(c.LogDirectory(), 0o700))
}

// createRuntimeRoot links the runtime directories from the work directory, so
// that a resumed run can remove those that its killed predecessor left.
func (c *Cluster) createRuntimeRoot() (err error) {
	link := filepath.Join(c.config.WorkDirectory, "runtime")
	if previous, err := os.Readlink(link); err == nil && strings.HasPrefix(filepath.Base(previous), temporaryPrefix) {
		if err := errors.Join(os.RemoveAll(previous), os.Remove(link)); err != nil {
			return err
		}
	}
	// Both parents are short, because a Unix socket path holds at most 107 bytes.
	if c.runtimeRoot, err = createTemporaryDirectory("/dev/shm", "/tmp"); err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, func() error { return os.RemoveAll(c.runtimeRoot) })
	return os.Symlink(c.runtimeRoot, link)
}

// lockWorkDirectory keeps a second testbed from using the same files.
func (c *Cluster) lockWorkDirectory() error {
	directory, err := os.Open(c.config.WorkDirectory)
	if err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, directory.Close)
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("another testbed is using the work directory %s: %w", c.config.WorkDirectory, err)
	}
	return nil
}

func (c *Cluster) createKey() error {
	if c.config.KeyFile != "" {
		return nil
	}
	c.config.KeyFile = filepath.Join(c.config.WorkDirectory, "cluster.key")
	if _, err := os.Stat(c.config.KeyFile); err == nil {
		return fmt.Errorf("work directory %s holds an earlier run: remove it or choose another", c.config.WorkDirectory)
	}
	_, err := c.RunRinglet(context.Background(), "keygen", c.config.KeyFile)
	return err
}

func (c *Cluster) createNetwork() (err error) {
	layout := topology.Layout{Machines: c.config.Machines, BasePort: c.config.BasePort}
	if !c.config.IsMultiMachine() {
		loopbackLayout, reservation, err := network.ReserveLoopbackLayout()
		if err != nil {
			return err
		}
		layout = loopbackLayout
		c.cleanups = append(c.cleanups, reservation.Close)
	}
	layout.IsProxied = c.config.NetworkMode == network.ModeProxy
	c.topology = topology.New(layout)
	if c.network, err = network.New(c.config.NetworkMode, c.topology, c.config.SiteDelay); err != nil {
		return err
	}
	c.cleanups = append(c.cleanups, c.network.Close)
	return nil
}

func (c *Cluster) addFounders() (err error) {
	if c.inventory, err = fence.NewInventory(c.config.WorkDirectory, c.config.TestbedPath); err != nil {
		return err
	}
	for _, founder := range c.config.Founders {
		if _, err := c.topology.AddHost(founder.Name, founder.Site); err != nil {
			return err
		}
	}
	return c.registerHosts(c.topology.SelectSeeds(), c.topology.Hosts()...)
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
	return c.registerHosts(seeds, location)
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
	c.topology.MarkDeparted(name)
	return c.inventory.MarkDestroyed(name, identities...)
}

// RunRinglet runs the ringlet executable and returns its standard output. The
// error of a failed command includes both of its output streams.
func (c *Cluster) RunRinglet(ctx context.Context, arguments ...string) (string, error) {
	output, err := exec.CommandContext(ctx, c.config.RingletPath, arguments...).Output()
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
