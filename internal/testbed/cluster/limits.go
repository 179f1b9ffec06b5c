package cluster

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// threadsPerDaemon is typical of a daemon on a machine with many cores.
const threadsPerDaemon = 8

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
