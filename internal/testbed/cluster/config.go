package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/testbed/network"
	"ringlet/internal/testbed/topology"
	"ringlet/internal/testbed/trace"
)

// Config describes a cluster. CIDR, Founders and NetworkMode are required.
type Config struct {
	CIDR        netip.Prefix
	Founders    []trace.Host
	NetworkMode network.Mode
	// SiteDelay is the one-way delay between sites. It needs network.ModeProxy.
	SiteDelay time.Duration

	// RingletPath defaults to ringlet beside this executable, then on PATH.
	RingletPath string
	// TestbedPath runs the fence hook. It defaults to this executable.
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
			return os.MkdirTemp(parent, "ringlet-testbed-")
		}
	}
	return "", fmt.Errorf("none of the directories %q is writable", parents)
}

// reserveLoopbackLayout picks a loopback subnet and port that no other testbed
// uses, and holds them through the returned listener. The ports are below the
// ephemeral range, so outgoing connections never occupy them.
func reserveLoopbackLayout() (layout topology.Layout, reservation net.Listener, err error) {
	for range 100 {
		layout = topology.Layout{LoopbackOctet: byte(1 + rand.IntN(254)), BasePort: uint16(20_000 + 2*rand.IntN(4000))}
		reservation, err = net.Listen("tcp4", fmt.Sprintf("127.%d.0.1:%d", layout.LoopbackOctet, layout.BasePort))
		if err == nil {
			return layout, reservation, nil
		}
	}
	return layout, nil, fmt.Errorf("reserve a loopback subnet: %w", err)
}
