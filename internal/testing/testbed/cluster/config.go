package cluster

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"

	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/topology"
	"ringlet/internal/testing/testbed/trace"
)

const temporaryPrefix = "ringlet-testbed-"

// Config describes a cluster. CIDR, Founders and NetworkMode are required.
type Config struct {
	CIDR     netip.Prefix
	Founders []trace.Host
	// Depots needs network.ModeProxy, on one machine.
	Depots      trace.Depots
	NetworkMode network.Mode
	// Delays needs network.ModeProxy.
	Delays network.Delays

	// RingletPath defaults to ringlet beside this executable, then on PATH.
	RingletPath string
	// OldRingletPath, if set, is what each founder runs until Host.Upgrade.
	OldRingletPath string
	// TestbedPath runs the fence hook and the floor servers. It defaults to this executable.
	TestbedPath string
	// DaemonArguments and DaemonEnvironment are appended to each daemon's own.
	DaemonArguments   []string
	DaemonEnvironment []string

	// WorkDirectory holds the logs, the key and the fence hook. The default is a
	// temporary directory that Close removes.
	WorkDirectory string
	// DataRoot holds the data directories. It defaults to WorkDirectory/data.
	DataRoot string
	// KeyFile defaults to a new key. All machines of a run need the same one.
	KeyFile string

	// Machines, if set, spreads the hosts over several machines. This process
	// then runs only the daemons of Machines[MachineIndex], from BasePort up.
	Machines     []topology.Machine
	MachineIndex int
	BasePort     uint16
	// DedicatedHosts run on the dedicated ones of Machines.
	DedicatedHosts []string
}

// IsMultiMachine reports whether other processes run some of the hosts.
func (c *Config) IsMultiMachine() bool { return len(c.Machines) > 0 }

// resolveExecutables makes RingletPath and TestbedPath absolute.
func (c *Config) resolveExecutables() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	if c.TestbedPath, err = filepath.Abs(cmp.Or(c.TestbedPath, self)); err != nil {
		return err
	}
	candidates := []string{c.RingletPath}
	if c.RingletPath == "" {
		candidates = []string{filepath.Join(filepath.Dir(self), "ringlet"), "ringlet"}
	}
	for _, candidate := range candidates {
		if path, err := exec.LookPath(candidate); err == nil {
			c.RingletPath, err = filepath.Abs(path)
			return err
		}
	}
	return fmt.Errorf("ringlet executable not found, tried %q: run `go build -o bin/ ./cmd/...` or pass --ringlet", candidates)
}

// createTemporaryDirectory uses the first writable directory of parents.
func createTemporaryDirectory(parents ...string) (string, error) {
	for _, parent := range parents {
		if unix.Access(parent, unix.W_OK) == nil {
			return os.MkdirTemp(parent, temporaryPrefix)
		}
	}
	return "", fmt.Errorf("none of the directories %q is writable", parents)
}
