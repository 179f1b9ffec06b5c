package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/testing/testbed/fence"
	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/topology"
)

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

// createKey writes the run's key file with a founding token. A configured key is copied, so that it serves many runs.
func (c *Cluster) createKey() (err error) {
	keys, runKeyPath := clusterkey.Keyring{clusterkey.GenerateKey()}, filepath.Join(c.config.WorkDirectory, "run.key")
	if c.config.KeyFile != "" {
		if keys, err = clusterkey.ReadFile(c.config.KeyFile); err != nil {
			return err
		}
		_ = os.Remove(runKeyPath) // A resumed run has the copy already.
	} else if _, err := os.Stat(runKeyPath); err == nil {
		return fmt.Errorf("work directory %s holds an earlier run: remove it or choose another", c.config.WorkDirectory)
	}
	c.config.KeyFile = runKeyPath
	return keys.CreateFileWithToken(runKeyPath)
}

func (c *Cluster) createNetwork() (err error) {
	layout := topology.Layout{
		Machines: c.config.Machines, LocalMachine: c.config.MachineIndex,
		BasePort: c.config.BasePort, DedicatedHosts: c.config.DedicatedHosts,
	}
	if !c.config.IsMultiMachine() {
		loopbackLayout, reservation, err := network.ReserveLoopbackLayout()
		if err != nil {
			return err
		}
		layout = loopbackLayout
		c.cleanups = append(c.cleanups, reservation.Close)
	}
	if depotCount := len(c.config.Depots.Sites); depotCount > 0 && c.config.IsMultiMachine() {
		return fmt.Errorf("the %d depots of the trace need one machine, because the proxy identifies a host by its address", depotCount)
	}
	layout.IsProxied, layout.Depots = c.config.NetworkMode == network.ModeProxy, c.config.Depots
	c.topology = topology.New(layout)
	if c.network, err = network.New(c.config.NetworkMode, c.topology, c.config.Delays); err != nil {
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
	err = c.registerHosts(c.topology.SelectSeeds(), c.topology.Hosts()...)
	for _, founder := range c.Hosts() {
		founder.isOld.Store(c.config.OldRingletPath != "")
	}
	return err
}
