package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"ringlet/internal/testing/testbed/fence"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/topology"
)

const (
	maxPollInterval = 100 * time.Millisecond
	logTailBytes    = 2000
)

// Host is one local daemon with its directories. Queries are safe at any time;
// faults on one host must not run concurrently with each other.
type Host struct {
	topology.Host
	localapi.Client
	DataDirectory    string
	RuntimeDirectory string
	LogPath          string
	// Flags are the daemon's flags, without dashes. Changes apply at the next Start.
	Flags map[string]string

	cluster           *Cluster
	snapshotDirectory string
	// machineID changes whenever the identity may end, because one that two
	// identities share is no evidence for the fence hook.
	machineID atomic.Uint64
	process   atomic.Pointer[process] // nil until the first Start
	isOld     atomic.Bool

	mutex      sync.Mutex
	identities []string
}

func newHost(cluster *Cluster, location topology.Host, seeds []string) *Host {
	config := &cluster.config
	fileName := "host-" + url.PathEscape(location.Name)
	host := &Host{
		Host:              location,
		DataDirectory:     filepath.Join(config.DataRoot, fileName),
		RuntimeDirectory:  filepath.Join(cluster.runtimeRoot, strconv.Itoa(location.Index)),
		LogPath:           filepath.Join(cluster.LogDirectory(), fileName+".log"),
		cluster:           cluster,
		snapshotDirectory: filepath.Join(config.WorkDirectory, "snapshots", fileName),
	}
	host.machineID.Store(uint64(time.Now().UnixNano()))
	host.SocketPath = filepath.Join(host.RuntimeDirectory, "ringlet.sock")
	host.Flags = map[string]string{
		"cidr":        config.CIDR.String(),
		"name":        location.Name,
		"site":        location.Site,
		"listen":      location.Listen.String(),
		"advertise":   location.Advertise.String(),
		"join":        strings.Join(seeds, ","),
		"key-file":    config.KeyFile,
		"data-dir":    host.DataDirectory,
		"runtime-dir": host.RuntimeDirectory,
		"fence-hook":  cluster.inventory.HookPath(),
	}
	// The default is beside the key, in the work directory, which may be a tmpfs.
	if filepath.Dir(config.DataRoot) != config.WorkDirectory {
		host.Flags["location-dir"] = filepath.Join(config.DataRoot, "location")
	}
	return host
}

// Start starts the daemon, after killing a running one, and waits until its
// socket answers.
func (h *Host) Start(ctx context.Context) error {
	if err := errors.Join(h.Kill(), h.cluster.network.AttachHost(h.Host)); err != nil {
		return err
	}
	config := &h.cluster.config
	arguments := []string{h.getExecutable(), "daemon"}
	if h.Flags["machine-id"] == "" {
		arguments = append(arguments, "--machine-id="+fence.FormatMachineID(h.Name, h.machineID.Load()))
	}
	for name, value := range h.Flags {
		arguments = append(arguments, "--"+name+"="+value)
	}
	slices.Sort(arguments[2:])
	// The first definition of a variable takes precedence.
	environment := slices.Concat(config.DaemonEnvironment, os.Environ())
	started, err := startProcess(append(arguments, config.DaemonArguments...), environment, h.LogPath)
	if err != nil {
		return err
	}
	h.process.Store(started)
	return h.waitForStatus(ctx, "answering", func(localapi.Status) bool { return true })
}

func (h *Host) getExecutable() string {
	if h.isOld.Load() {
		return h.cluster.config.OldRingletPath
	}
	return h.cluster.config.RingletPath
}

// Upgrade selects Config.RingletPath for the next Start and for all commands.
func (h *Host) Upgrade() { h.isOld.Store(false) }

// RollBack selects Config.OldRingletPath, as Upgrade does Config.RingletPath.
func (h *Host) RollBack() { h.isOld.Store(true) }

// WaitUntilServing waits until the host has joined its cluster.
func (h *Host) WaitUntilServing(ctx context.Context) error {
	return h.waitForStatus(ctx, "serving", localapi.Status.IsServing)
}

func (h *Host) waitForStatus(ctx context.Context, description string, isExpected func(localapi.Status) bool) error {
	start := time.Now()
	for {
		status, err := h.GetStatus()
		if err == nil && isExpected(status) {
			return nil
		}
		if exitCode, hasExited := h.PollExit(); hasExited {
			return fmt.Errorf("daemon of host %q exited with code %d before %s: %s", h.Name, exitCode, description, h.ReadLogTail())
		}
		if ctx.Err() != nil {
			return fmt.Errorf("host %q is not %s, state %q, explanation %q: %w",
				h.Name, description, status.State, status.Explanation, errors.Join(ctx.Err(), err))
		}
		// The interval grows with the wait, so the relative error stays at 10%.
		time.Sleep(min(time.Millisecond+time.Since(start)/10, maxPollInterval))
	}
}

// GetStatus returns the status of the daemon, and remembers its identity.
func (h *Host) GetStatus() (localapi.Status, error) {
	status, err := h.Client.GetStatus()
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil && status.IsServing() && !slices.Contains(h.identities, status.HostID) {
		h.identities = append(h.identities, status.HostID)
	}
	return status, err
}

// Identities returns each identity under which GetStatus saw the host serve.
func (h *Host) Identities() []string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.identities)
}

// PollExit reports whether the daemon is not running, and its exit code.
func (h *Host) PollExit() (exitCode int, hasExited bool) {
	if current := h.process.Load(); current != nil {
		return current.pollExit()
	}
	return -1, true
}

// ReadUsage returns the memory and CPU time of the running daemon.
func (h *Host) ReadUsage() (Usage, error) {
	if _, hasExited := h.PollExit(); hasExited {
		return Usage{}, fmt.Errorf("daemon of host %q is not running", h.Name)
	}
	return h.process.Load().readUsage()
}

// ReadLogTail returns the end of the daemon's output, for error messages.
func (h *Host) ReadLogTail() string {
	log, err := os.ReadFile(h.LogPath)
	if err != nil {
		return err.Error()
	}
	return string(log[max(0, len(log)-logTailBytes):])
}

// RunCommand runs a ringlet client command against this host.
func (h *Host) RunCommand(ctx context.Context, arguments ...string) (string, error) {
	return h.cluster.runExecutable(ctx, h.getExecutable(), slices.Concat(arguments, []string{"--runtime-dir", h.RuntimeDirectory}))
}

// Kill sends SIGKILL to the daemon, if it runs, and waits for its exit.
func (h *Host) Kill() error { return h.sendSignal(syscall.SIGKILL) }

// Pause sends SIGSTOP to the daemon.
func (h *Host) Pause() error { return h.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT to the daemon.
func (h *Host) Resume() error { return h.sendSignal(syscall.SIGCONT) }

// SetThrottled stops or continues the daemon. It may run concurrently with faults, and ends no Pause.
func (h *Host) SetThrottled(isThrottled bool) {
	if current := h.process.Load(); current != nil {
		current.setThrottled(isThrottled)
	}
}

func (h *Host) sendSignal(signal syscall.Signal) error {
	if current := h.process.Load(); current != nil {
		return current.sendSignal(signal)
	}
	return nil
}

// Reboot kills the daemon, removes its runtime directory and starts it.
func (h *Host) Reboot(ctx context.Context) error {
	if err := errors.Join(h.Kill(), os.RemoveAll(h.RuntimeDirectory)); err != nil {
		return err
	}
	return h.Start(ctx)
}

// Leave runs `ringlet leave` and waits until the daemon exits with code 0.
func (h *Host) Leave(ctx context.Context) error {
	// The daemon may have completed an earlier attempt in the background.
	if _, hasExited := h.PollExit(); !hasExited {
		if _, err := h.RunCommand(ctx, "leave"); err != nil {
			return err
		}
	}
	for ; ctx.Err() == nil; time.Sleep(maxPollInterval / 10) {
		if exitCode, hasExited := h.PollExit(); hasExited {
			if exitCode != 0 {
				return fmt.Errorf("daemon of leaving host %q exited with code %d, expected 0", h.Name, exitCode)
			}
			return h.cluster.MarkDeparted(h.Name)
		}
	}
	return fmt.Errorf("daemon of host %q still runs after leave: %w", h.Name, ctx.Err())
}

// Destroy erases the host without notice to its peers. From then on the fence
// hook reports it.
func (h *Host) Destroy() error {
	if err := h.EraseState(); err != nil {
		return err
	}
	return h.cluster.MarkDestroyed(h.Name, h.Identities()...)
}

// GetPID returns the process ID of the daemon, which must have been started.
func (h *Host) GetPID() int { return h.process.Load().pid }
