package cluster

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

const (
	// threadsPerDaemon is typical of a daemon on a machine with many cores.
	threadsPerDaemon = 8
	// Above maxDaemonsPerCore, the daemons' spinning scheduler threads take
	// processor time from each other.
	maxDaemonsPerCore = 8
	// Each daemon uses one of the user's inotify instances, 128 by default.
	maxWatchingDaemonCount = 50
)

// setDensityVariables sets the variables that let many daemons share one machine.
func (c *Cluster) setDensityVariables() {
	// The gate is on, but reads no namespace of the machine's other users.
	c.setDefaultVariable("RINGLET_SCAN", "peers")
	if len(c.hosts) > maxDaemonsPerCore*runtime.NumCPU() {
		c.setDefaultVariable("GOMAXPROCS", "1")
	}
	if len(c.hosts) > maxWatchingDaemonCount {
		c.setDefaultVariable("RINGLET_POLL_DATA_DIR", "true")
	}
}

// setDefaultVariable leaves a variable that the user has set unchanged.
func (c *Cluster) setDefaultVariable(name, value string) {
	isSet := slices.ContainsFunc(slices.Concat(c.config.DaemonEnvironment, os.Environ()), func(variable string) bool {
		return strings.HasPrefix(variable, name+"=")
	})
	if !isSet {
		c.config.DaemonEnvironment = append(slices.Clone(c.config.DaemonEnvironment), name+"="+value)
	}
}

// checkThreadLimit refuses a cluster that would use up the machine's process
// IDs, which would also break every other program on it.
func (c *Cluster) checkThreadLimit() error {
	text, err := os.ReadFile("/proc/sys/kernel/pid_max")
	if err != nil {
		return err
	}
	limit, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if required := len(c.hosts) * threadsPerDaemon; err == nil && required > limit {
		return fmt.Errorf("%d daemons need about %d threads, but kernel.pid_max is %d: raise it, or use several machines", len(c.hosts), required, limit)
	}
	return err
}
