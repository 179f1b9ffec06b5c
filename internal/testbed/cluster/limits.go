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
)

// limitDaemonParallelism gives each daemon of a crowded machine one processor,
// unless the user has set GOMAXPROCS.
func (c *Cluster) limitDaemonParallelism() {
	isSet := slices.ContainsFunc(slices.Concat(c.config.DaemonEnvironment, os.Environ()), func(variable string) bool {
		return strings.HasPrefix(variable, "GOMAXPROCS=")
	})
	if !isSet && len(c.hosts) > maxDaemonsPerCore*runtime.NumCPU() {
		c.config.DaemonEnvironment = append(slices.Clone(c.config.DaemonEnvironment), "GOMAXPROCS=1")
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
