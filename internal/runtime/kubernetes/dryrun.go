package kubernetes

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

	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/platform/sysctl"
)

// dryRunVariables make a daemon a cluster of its own. Its block is one for documentation,
// so that the running daemon's scan finds none of its addresses in the dry run's namespaces.
var dryRunVariables = []string{
	"RINGLET_CIDR=203.0.113.0/24", "RINGLET_GATEWAY=", "RINGLET_EXCLUDE=", "RINGLET_CLUSTER_ID=", "RINGLET_JOIN=",
	"RINGLET_LISTEN=0.0.0.0:6790", "RINGLET_ADVERTISE=127.0.0.1:6790", "RINGLET_METRICS_LISTEN=", "RINGLET_SCAN=off",
	"RINGLET_FENCE_HOOK=", "RINGLET_LOG_LEVEL=error",
}

const dryRunIPv6Prefix = "2001:db8:ffff::/64"

// performDryRun founds a temporary cluster with this pod's executables and settings, and
// attaches a container with its network configuration. It runs in new network and
// mount namespaces, so it affects neither the node nor the daemon that runs there.
// running is the status of that daemon, or zero.
func (a *agent) performDryRun(ctx context.Context, running api.Status) error {
	ctx, cancel := context.WithTimeout(ctx, a.options.dryRunTimeout)
	defer cancel()
	result := make(chan error)
	go func() {
		// The thread stays locked, so it ends with this goroutine, and its namespaces with it.
		runtime.LockOSThread()
		result <- a.performDryRunOnThread(ctx, running)
	}()
	if err := <-result; err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("dry run: timeout after %s: %w", a.options.dryRunTimeout, err)
	} else if err != nil {
		return fmt.Errorf("dry run: %w", err)
	}
	return nil
}

func (a *agent) performDryRunOnThread(ctx context.Context, running api.Status) error {
	calls, _, err := a.options.listPluginCalls()
	if err != nil {
		return err
	}
	containerNamespace, err := isolateThread(a.options.dataDirectory, a.options.runtimeDirectory)
	if err != nil {
		return fmt.Errorf("create the namespaces: %w", err)
	}
	defer containerNamespace.Close()
	command := a.newRingletCommand(ctx, "daemon")
	command.Env = append(command.Env, dryRunVariables...)
	daemon, err := startProcess(command)
	if err != nil {
		return err
	}
	defer daemon.Stop()
	if err := a.foundTemporaryCluster(ctx, daemon); err != nil {
		return err
	}
	mayHaveIPv6 := running.State == "" || slices.ContainsFunc(running.AddedCIDRs, func(prefix netip.Prefix) bool { return prefix.Addr().Is6() })
	if mayHaveIPv6 && sysctl.IsIPv6Enabled() {
		if err := runToCompletion(a.newRingletCommand(ctx, "block", "enable-ipv6", dryRunIPv6Prefix)); err != nil {
			return err
		}
	}
	for _, call := range calls {
		config, err := a.copyResolvConf(call.config)
		if err != nil {
			return fmt.Errorf("resolvConf of cni.config: %w", err)
		}
		for _, operation := range []string{"ADD", "DEL"} {
			plugin := exec.CommandContext(ctx, filepath.Join(a.options.executableDirectory, call.executable))
			plugin.Stdin = bytes.NewReader(config)
			plugin.Env = append(os.Environ(), "CNI_COMMAND="+operation, "CNI_CONTAINERID=dry-run", "CNI_IFNAME=eth0",
				"CNI_NETNS="+formatDescriptorPath(containerNamespace), "CNI_PATH="+a.options.executableDirectory)
			if err := runToCompletion(plugin); err != nil {
				return fmt.Errorf("%s with the network configuration: %w", operation, err)
			}
		}
	}
	return nil
}

// copyResolvConf follows isolateThread. It returns config with a copy of the node's file resolvConf, which the pod lacks.
func (a *agent) copyResolvConf(config []byte) ([]byte, error) {
	var fields struct {
		ResolvConf string
		IPAM       struct{ ResolvConf string }
	}
	_ = json.Unmarshal(config, &fields) // The plugin reports a wrong type.
	nodePath, copyPath := cmp.Or(fields.IPAM.ResolvConf, fields.ResolvConf), filepath.Join(a.options.runtimeDirectory, "resolv.conf")
	if nodePath == "" {
		return config, nil
	}
	var contents []byte
	_, runOnNode := a.locateNodePlugins()
	if err := runOnNode(func() (err error) {
		contents, err = os.ReadFile(nodePath)
		return err
	}); err != nil {
		return nil, err
	}
	return bytes.ReplaceAll(config, fmt.Appendf(nil, "%q", nodePath), fmt.Appendf(nil, "%q", copyPath)), os.WriteFile(copyPath, contents, 0o600)
}

func (a *agent) foundTemporaryCluster(ctx context.Context, daemon *process) error {
	for {
		err := runToCompletion(a.newRingletCommand(ctx, "init", "--standalone", "--without-token"))
		if err == nil || !sleepFor(ctx, tickInterval) {
			return err
		}
		if daemon.hasExited() {
			return cmp.Or(daemon.err, err)
		}
	}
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
