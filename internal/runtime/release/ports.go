package release

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/platform/subprocess"
	"ringlet/internal/runtime/cni/portrecord"
)

const (
	portRemovalTimeout = time.Minute
	// removalWaitTimeout limits AwaitRemoval, so that a request that waits for it can still meet its deadline.
	removalWaitTimeout     = 500 * time.Millisecond
	maxRemovalRequestCount = 16
	// unknownCommandMessage is how a plugin that was rolled back to an older release refuses every removal.
	unknownCommandMessage = "expected ADD, DEL, CHECK"
	// hostRoot is the root directory of the runtimes, which a daemon in a container does not share.
	hostRoot = "/proc/1/root"
)

// PortRemover removes the port mappings of containers that have ended without a DEL.
// They would lead to the next holder of the address, on whichever host.
type PortRemover struct {
	runtimeDirectory string
	requests         chan removalRequest
	retained         *retention
	isRunning        atomic.Bool
}

type removalRequest struct {
	paths    []portrecord.PendingDelete
	finished chan struct{}
}

// NewPortRemover returns a PortRemover that does nothing until Run.
func NewPortRemover(runtimeDirectory string, local *allocator.Allocator) *PortRemover {
	return &PortRemover{
		runtimeDirectory: runtimeDirectory, requests: make(chan removalRequest, maxRemovalRequestCount),
		retained: &retention{local: local, offsetByPath: map[portrecord.PendingDelete]block.Offset{}},
	}
}

// AwaitRemoval returns once portmap has had the DEL of each path of offsetByPath that exists, or after removalWaitTimeout.
// Until that DEL, the path's offset stays on this host. The periodic pass of Run repeats a removal that fails. It is safe for concurrent use.
func (r *PortRemover) AwaitRemoval(offsetByPath map[portrecord.PendingDelete]block.Offset) {
	r.retained.removeObsoletePaths()
	paths := r.retained.retainAddresses(offsetByPath)
	if len(paths) == 0 {
		return
	}
	request := removalRequest{paths, make(chan struct{})}
	select {
	case r.requests <- request:
	default:
		return
	}
	// Before Run, the plugin could not reach the daemon.
	if !r.isRunning.Load() {
		return
	}
	select {
	case <-request.finished:
	case <-time.After(removalWaitTimeout):
	}
}

// Run serves AwaitRemoval, and looks for other mappings every pollInterval, until ctx is done.
func (r *PortRemover) Run(ctx context.Context, logger *slog.Logger) {
	runtimeDirectory := r.runtimeDirectory
	chained := chainedPortRemover{runtimeDirectory: runtimeDirectory, retained: r.retained}
	r.isRunning.Store(true)
	failureLog := rate.Sometimes{Interval: time.Minute}
	for nextPass := time.Now().Add(pollInterval); ; {
		select {
		case <-ctx.Done():
			return
		case request := <-r.requests:
			for _, path := range request.paths {
				_ = r.retained.removeMappings(ctx, path)
			}
			close(request.finished)
			continue
		case <-time.After(time.Until(nextPass)):
		}
		for _, record := range portrecord.ListRecords(runtimeDirectory) {
			if err := removeMappingsIfAbandoned(ctx, runtimeDirectory, record); err != nil && ctx.Err() == nil {
				failureLog.Do(func() {
					logger.Warn("cannot remove the published ports of a container that is gone", "addresses", record.Addresses, "error", err)
				})
			}
		}
		if err := chained.removeMappings(ctx); err != nil && ctx.Err() == nil {
			failureLog.Do(func() { logger.Warn("cannot run portmap for a container that has ended without a DEL", "error", err) })
		}
		r.retained.removeObsoletePaths()
		nextPass = time.Now().Add(pollInterval)
	}
}

// removeMappingsIfAbandoned runs the plugin as the runtime did, since only it can find portmap and iptables.
func removeMappingsIfAbandoned(ctx context.Context, runtimeDirectory string, record portrecord.Record) error {
	if err := checkInterfaceExists(record.HostInterface); !errors.Is(err, unix.ENODEV) {
		return err
	}
	invocation, err := record.ReadFile(runtimeDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return runRemoval(ctx, invocation, portrecord.RemovalCommand, func() error { return record.RemoveFile(runtimeDirectory) })
}

// runRemoval calls removeRecord if the plugin lacks cniCommand.
func runRemoval(ctx context.Context, invocation portrecord.Invocation, cniCommand string, removeRecord func() error) error {
	ctx, cancel := context.WithTimeout(ctx, portRemovalTimeout)
	defer cancel()
	command := subprocess.NewCommand(ctx, invocation.Executable)
	command.Dir, command.Env = "/", append(invocation.Environment, "CNI_COMMAND="+cniCommand)
	if _, err := os.Stat(invocation.Executable); err != nil {
		command.SysProcAttr.Chroot = hostRoot
	}
	if output, err := command.CombinedOutput(); err != nil {
		if bytes.Contains(output, []byte(unknownCommandMessage)) {
			err = errors.Join(err, removeRecord())
		}
		return fmt.Errorf("run %s for %q: %w: %.1000s", invocation.Executable, invocation.ID, err, output)
	}
	return nil
}

// checkInterfaceExists replaces net.InterfaceByName, which lists all interfaces.
func checkInterfaceExists(name string) error {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return err
	}
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return unix.IoctlIfreq(descriptor, unix.SIOCGIFINDEX, request)
}
