package rollout

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/platform/sysctl"
	"ringlet/internal/runtime/kubernetes/cniconfig"
	"ringlet/internal/runtime/kubernetes/supervisor"
)

// dryRunVariables make a daemon a cluster of its own. Its block is one for documentation,
// so that the running daemon's scan finds none of its addresses in the dry run's namespaces.
var dryRunVariables = []string{
	"RINGLET_CIDR=203.0.113.0/24", "RINGLET_GATEWAY=", "RINGLET_EXCLUDE=", "RINGLET_CLUSTER_ID=", "RINGLET_JOIN=",
	"RINGLET_LISTEN=0.0.0.0:6790", "RINGLET_ADVERTISE=127.0.0.1:6790", "RINGLET_METRICS_LISTEN=", "RINGLET_SCAN=off",
	"RINGLET_FENCE_HOOK=", "RINGLET_LOG_LEVEL=error",
}

const dryRunIPv6Prefix = "2001:db8:ffff::/64"

// DryRun has a pod's executables, settings and network configuration.
type DryRun struct {
	Timeout time.Duration
	// NewRingletCommand returns a call of ringlet with the daemon's settings.
	NewRingletCommand   func(ctx context.Context, arguments ...string) *exec.Cmd
	ExecutableDirectory string
	PluginCalls         []cniconfig.PluginCall
	// RunOnNode makes a call in the node's mount namespace, which has the other plugins in NodePluginDirectory.
	RunOnNode           func(call func() error) error
	NodePluginDirectory string
	// RunningStatus is that of the node's daemon, or zero.
	RunningStatus api.Status
}

// PerformDryRun founds a temporary cluster, and attaches a container to it. It runs in new network and
// mount namespaces, so it affects neither the node nor the daemon that runs there.
func (p *Pod) PerformDryRun(ctx context.Context, run DryRun) error {
	ctx, cancel := context.WithTimeout(ctx, run.Timeout)
	defer cancel()
	result := make(chan error)
	go func() {
		// The thread stays locked, so it ends with this goroutine, and its namespaces with it.
		runtime.LockOSThread()
		result <- p.performDryRunOnThread(ctx, run)
	}()
	if err := <-result; err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("dry run: timeout after %s: %w", run.Timeout, err)
	} else if err != nil {
		return fmt.Errorf("dry run: %w", err)
	}
	return nil
}

func (p *Pod) performDryRunOnThread(ctx context.Context, run DryRun) error {
	containerNamespace, err := isolateThread(p.DataDirectory, p.RuntimeDirectory)
	if err != nil {
		return fmt.Errorf("create the namespaces: %w", err)
	}
	defer containerNamespace.Close()
	command := run.NewRingletCommand(ctx, "daemon")
	// The node's location record must not name the temporary state.
	command.Env = slices.Concat(command.Env, dryRunVariables, []string{"RINGLET_LOCATION_DIR=" + p.RuntimeDirectory})
	daemon, err := supervisor.StartProcess(command)
	if err != nil {
		return err
	}
	defer daemon.Stop()
	if err := run.foundCluster(ctx, daemon); err != nil {
		return err
	}
	for _, call := range run.PluginCalls {
		config, err := run.copyResolvConf(call.Config, filepath.Join(p.RuntimeDirectory, "resolv.conf"))
		if err != nil {
			return fmt.Errorf("resolvConf of cni.config: %w", err)
		}
		call.Config = config
		if err := run.attachContainer(ctx, call, supervisor.FormatDescriptorPath(containerNamespace)); err != nil {
			return err
		}
	}
	return nil
}

// foundCluster gives daemon a cluster, which has IPv6 unless the node's cluster is known to lack it.
func (r DryRun) foundCluster(ctx context.Context, daemon *supervisor.Process) error {
	for {
		err := supervisor.RunToCompletion(r.NewRingletCommand(ctx, "init", "--standalone", "--without-token"))
		if err == nil {
			break
		}
		if !supervisor.SleepFor(ctx, supervisor.TickInterval) {
			return err
		}
		if daemon.HasExited() {
			return cmp.Or(daemon.Err, err)
		}
	}
	isIPv6 := func(prefix netip.Prefix) bool { return prefix.Addr().Is6() }
	mayHaveIPv6 := r.RunningStatus.State == "" || slices.ContainsFunc(r.RunningStatus.AddedCIDRs, isIPv6)
	if mayHaveIPv6 && sysctl.IsIPv6Enabled() {
		return supervisor.RunToCompletion(r.NewRingletCommand(ctx, "block", "enable-ipv6", dryRunIPv6Prefix))
	}
	return nil
}

// copyResolvConf copies the node's resolvConf, which the pod lacks, to copyPath, and returns config with that path.
func (r DryRun) copyResolvConf(config []byte, copyPath string) ([]byte, error) {
	var fields struct {
		ResolvConf string
		IPAM       struct{ ResolvConf string }
	}
	_ = json.Unmarshal(config, &fields) // The plugin reports a wrong type.
	nodePath := cmp.Or(fields.IPAM.ResolvConf, fields.ResolvConf)
	if nodePath == "" {
		return config, nil
	}
	var contents []byte
	err := r.RunOnNode(func() (err error) {
		contents, err = os.ReadFile(nodePath)
		return err
	})
	config = bytes.ReplaceAll(config, fmt.Appendf(nil, "%q", nodePath), fmt.Appendf(nil, "%q", copyPath))
	return config, errors.Join(err, os.WriteFile(copyPath, contents, 0o600))
}

// isolateThread moves the calling thread, and so the processes that it starts, into an
// empty network namespace, and covers each of directories with an empty one. It
// returns a second empty network namespace.
func isolateThread(directories ...string) (*os.File, error) {
	if err := unix.Unshare(unix.CLONE_NEWNS | unix.CLONE_NEWNET); err != nil {
		return nil, err
	}
	// Without this, the following mounts could propagate to the node.
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return nil, err
	}
	for _, directory := range directories {
		if err := unix.Mount("tmpfs", directory, "tmpfs", 0, "mode=700"); err != nil {
			return nil, err
		}
	}
	secondNamespace, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		return nil, err
	}
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		_ = secondNamespace.Close()
		return nil, err
	}
	return secondNamespace, nil
}

// The main thread never ends, and `kubectl exec` enters its namespaces. Locking it to the
// main goroutine keeps a dry run off it.
func init() { runtime.LockOSThread() }
