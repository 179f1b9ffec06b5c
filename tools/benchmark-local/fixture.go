package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/cluster"
	"ringlet/internal/testing/testbed/network"
	"ringlet/internal/testing/testbed/trace"
)

const (
	setupTimeout = time.Minute
	// isolationVariable is set in the copy of this command that runIsolated starts.
	isolationVariable = "BENCHMARK_IS_ISOLATED"
)

var addressBlock = netip.MustParsePrefix("10.32.0.0/12")

// fixture owns the processes and files of one run of one suite.
type fixture struct {
	options
	ctx context.Context
	// diskRoot is on the measured disk, and runtimeRoot on tmpfs.
	diskRoot, runtimeRoot string
	// block, unless zero, is the part of addressBlock that startStandalone uses.
	block netip.Prefix
	// cleanups run in reverse order on Close.
	cleanups []func() error
}

func newFixture(ctx context.Context, settings options) (*fixture, error) {
	f := &fixture{options: settings, ctx: ctx}
	var diskErr, runtimeErr error
	f.diskRoot, diskErr = os.MkdirTemp(f.directory, "ringlet-benchmark-")
	f.runtimeRoot, runtimeErr = os.MkdirTemp("/dev/shm", "ringlet-benchmark-")
	f.addCleanup(func() error { return errors.Join(os.RemoveAll(f.diskRoot), os.RemoveAll(f.runtimeRoot)) })
	if diskErr != nil || runtimeErr != nil {
		return nil, errors.Join(diskErr, runtimeErr, f.Close())
	}
	return f, nil
}

func (f *fixture) addCleanup(cleanup func() error) { f.cleanups = append(f.cleanups, cleanup) }

// Close runs the final checks, ends the processes and removes the files.
func (f *fixture) Close() (err error) {
	for _, cleanup := range slices.Backward(f.cleanups) {
		err = errors.Join(err, cleanup())
	}
	return err
}

// runIsolated repeats this command for one run of suite, in new mount, network and
// PID namespaces. isDone is false only in that copy, which then runs the suite itself.
// flags override those of this command.
func (f *fixture) runIsolated(suite string, flags ...string) (isDone bool, _ error) {
	if os.Geteuid() != 0 {
		fmt.Println("skipped: this suite requires root")
		return true, nil
	}
	if os.Getenv(isolationVariable) != "" {
		return false, nil
	}
	wrapper := []string{"--mount", "--net", "--pid", "--mount-proc", "--kill-child", "sh", "-c", `"$@"; exit $?`, "sh"}
	command := exec.CommandContext(f.ctx, "unshare", slices.Concat(wrapper, os.Args, []string{"--suites", suite, "--runs", "1"}, flags)...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), isolationVariable+"=1"), os.Stdout, os.Stderr
	return true, command.Run()
}

// locateTool returns the path of an executable beside this one.
func locateTool(name string) string { return filepath.Dir(os.Args[0]) + "/" + name }

// startProcess starts a server that runs until Close, and returns its process ID.
func (f *fixture) startProcess(path string, arguments ...string) (int, error) {
	command := exec.CommandContext(f.ctx, path, arguments...)
	// The default is in /var/lib. An older build would refuse the flag, but ignores the variable.
	command.Env = append(os.Environ(), "RINGLET_LOCATION_DIR="+f.diskRoot)
	if err := command.Start(); err != nil {
		return 0, err
	}
	f.addCleanup(func() error {
		err := command.Process.Kill()
		_ = command.Wait() // It reports the kill.
		return err
	})
	return command.Process.Pid, nil
}

func (f *fixture) waitUntil(description string, isMet func() bool) error {
	ctx, cancel := context.WithTimeout(f.ctx, setupTimeout)
	defer cancel()
	for ; !isMet(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			return fmt.Errorf("wait for %s: %w", description, ctx.Err())
		}
	}
	return nil
}

func (f *fixture) waitForSocket(path string) error {
	return f.waitUntil("the socket "+path, func() bool {
		connection, err := net.Dial("unix", path)
		return err == nil && connection.Close() == nil
	})
}

// ringletHost is a daemon whose replies a ledger checks.
type ringletHost struct {
	*cluster.Host
	service
	cluster          *cluster.Cluster
	dockerSocketPath string
}

// startCluster starts hostCount daemons of one build, and returns the first.
func (f *fixture) startCluster(buildDirectory string, hostCount, heldCount int) (*ringletHost, error) {
	workDirectory, err := os.MkdirTemp(f.diskRoot, "cluster-")
	if err != nil {
		return nil, err
	}
	config := cluster.Config{
		CIDR: addressBlock, NetworkMode: network.ModeProxy, WorkDirectory: workDirectory,
		RingletPath: filepath.Join(buildDirectory, "ringlet"), TestbedPath: locateTool("ringlet-testbed"),
		DaemonEnvironment: []string{"RINGLET_GC_RUNTIME=none"},
	}
	dockerSocketPath := filepath.Join(f.runtimeRoot, filepath.Base(workDirectory)+".sock")
	if hostCount == 1 {
		// An older build ignores an unknown variable, but not an unknown flag.
		config.DaemonEnvironment = append(config.DaemonEnvironment,
			"RINGLET_DOCKER=true", "RINGLET_DOCKER_PLUGIN_SOCKET="+dockerSocketPath)
	}
	for index := range hostCount {
		config.Founders = append(config.Founders, trace.Host{Name: fmt.Sprint("a-", index), Site: "a"})
	}
	started, err := cluster.New(config)
	if err != nil {
		return nil, err
	}
	f.addCleanup(started.Close)
	host := &ringletHost{Host: started.Hosts()[0], cluster: started, dockerSocketPath: dockerSocketPath}
	ctx, cancel := context.WithTimeout(f.ctx, setupTimeout)
	defer cancel()
	for _, step := range []func(context.Context) error{started.StartDaemons, started.RunInit, started.WaitUntilServing} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	usage, err := host.ReadUsage()
	host.service = service{label: "ringlet", socketPath: host.SocketPath, buildDirectory: buildDirectory, processID: usage.PID, ledger: newLedger()}
	if len(f.buildDirectories) > 1 {
		host.label = filepath.Base(buildDirectory)
	}
	f.addCleanup(func() error { return host.checkDurability(f.ctx) })
	return host, errors.Join(err, host.holdAddresses(heldCount))
}

// startHosts starts a cluster of one host for each build.
func (f *fixture) startHosts(heldCount int) (hosts []*ringletHost, err error) {
	for _, directory := range f.buildDirectories {
		host, err := f.startCluster(directory, 1, heldCount)
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// checkDurability kills and restarts the daemon, and compares its allocations with the ledger.
func (h *ringletHost) checkDurability(ctx context.Context) error {
	if err := h.Start(ctx); err != nil {
		return err
	}
	allocations, err := h.ListAllocations()
	return errors.Join(err, h.ledger.checkAllocations(allocations))
}
