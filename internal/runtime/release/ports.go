package release

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"
	"sync"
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
	removalWaitTimeout = 500 * time.Millisecond
	// unknownCommandMessage is how a plugin that was rolled back to an older release refuses every removal.
	unknownCommandMessage = "expected ADD, DEL, CHECK"
	// hostRoot is the root directory of the runtimes, which a daemon in a container does not share.
	hostRoot = "/proc/1/root"
)

// PortRemover removes the port mappings of containers that have ended without a DEL.
// They would lead to the next holder of the address, on whichever host.
type PortRemover struct {
	runtimeDirectory string
	retained         *retention
	// started is closed once Run has set lifetime.
	started  chan struct{}
	lifetime context.Context
	// removalMutex limits the calls of AwaitRemoval to one portmap at a time.
	removalMutex sync.Mutex
}

// NewPortRemover returns a PortRemover that runs no plugin until Run.
func NewPortRemover(runtimeDirectory string, local *allocator.Allocator) *PortRemover {
	return &PortRemover{
		runtimeDirectory: runtimeDirectory, started: make(chan struct{}),
		retained: &retention{local: local, byPath: map[portrecord.PendingDelete]retainedAddress{}},
	}
}

// AwaitRemoval returns once portmap has had the DEL of each path of offsetByPath that may have a mapping, or after removalWaitTimeout.
// Until that DEL, the path's offset stays on this host. The periodic pass of Run repeats a removal that fails. It is safe for concurrent use.
func (r *PortRemover) AwaitRemoval(offsetByPath map[portrecord.PendingDelete]block.Offset) {
	r.retained.removeObsoletePaths()
	paths := r.retained.retainAddresses(offsetByPath)
	if len(paths) == 0 {
		return
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		<-r.started
		for _, path := range r.retained.removeUnmappedPaths(r.lifetime, paths) {
			r.removalMutex.Lock()
			_ = r.retained.removeMappings(r.lifetime, path)
			r.removalMutex.Unlock()
		}
	}()
	select {
	case <-r.started:
	default:
		return
	}
	select {
	case <-finished:
	case <-time.After(removalWaitTimeout):
	}
}

// RestoreRetention calls AwaitRemoval for each file whose allocation has ended. It must follow the replay of the log
// and precede every transfer, because the log may no longer name the container that has held an address.
func (r *PortRemover) RestoreRetention() {
	plan := r.retained.local.Plan()
	if plan == nil {
		return
	}
	offsetByPath := map[portrecord.PendingDelete]block.Offset{}
	for _, path := range portrecord.ListPendingDeletes(r.runtimeDirectory) {
		idHash, addressText := path.ParseName()
		address, _ := netip.ParseAddr(addressText) // An invalid address is in no block.
		offset, isInside := plan.ToOffset(address)
		if holder, _ := r.retained.local.LookupOffset(offset); isInside && portrecord.HashID(holder.ID) != idHash {
			offsetByPath[path] = offset
		}
	}
	r.AwaitRemoval(offsetByPath)
}

// CountDelayedAddresses returns the number of addresses that have waited for portmap for longer than pollInterval.
func (r *PortRemover) CountDelayedAddresses() int { return r.retained.countOlderThan(pollInterval) }

// Run enables AwaitRemoval, and looks for other mappings every pollInterval, until ctx is done.
func (r *PortRemover) Run(ctx context.Context, logger *slog.Logger) {
	runtimeDirectory := r.runtimeDirectory
	chained := chainedPortRemover{runtimeDirectory: runtimeDirectory, retained: r.retained}
	r.lifetime = ctx
	close(r.started)
	failureLog := rate.Sometimes{Interval: time.Minute}
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pollInterval):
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
	if output, err := runPlugin(ctx, invocation, cniCommand); err != nil {
		if bytes.Contains(output, []byte(unknownCommandMessage)) {
			err = errors.Join(err, removeRecord())
		}
		return fmt.Errorf("run %s for %q: %w: %.1000s", invocation.Executable, invocation.ID, err, output)
	}
	return nil
}

func runPlugin(ctx context.Context, invocation portrecord.Invocation, cniCommand string) (output []byte, _ error) {
	ctx, cancel := context.WithTimeout(ctx, portRemovalTimeout)
	defer cancel()
	command := subprocess.NewCommand(ctx, invocation.Executable)
	command.Dir, command.Env = "/", append(invocation.Environment, "CNI_COMMAND="+cniCommand)
	if _, err := os.Stat(invocation.Executable); err != nil {
		command.SysProcAttr.Chroot = hostRoot
	}
	return command.CombinedOutput()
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
