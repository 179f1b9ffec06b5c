package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/netns"
)

const (
	scanNamespaceCount = 600
	scanCount          = 50
	releaseInterval    = 3 * time.Second
	// cpuPeriod includes one periodic collection.
	cpuPeriod = time.Minute
	// sandboxScript creates the sandbox $0 with a veth pair, the address $1 and three processes.
	sandboxScript = `mkdir -p /run/netns; touch /run/netns/$0
		unshare --net=/run/netns/$0 sh -ec "ip link add eth0 up type veth peer name $0 netns 1; ip address add $1/12 dev eth0; ip link set lo up"
		ip link set $0 up
		for prefix in "" "nsenter --net=/run/netns/$0" "nsenter --net=/run/netns/$0"; do $prefix sleep 3600 >/dev/null 2>&1 & done`
)

// runScanSuite measures the namespace scan, and the daemon's CPU use, among 600 sandboxes.
func runScanSuite(f *fixture) error {
	if isDone, err := f.runIsolated("scan"); isDone {
		return err
	}
	host, err := startScanHost(f)
	if err != nil {
		return err
	}
	for _, step := range []func() error{host.createSandboxes, host.measureScans, host.measureCPU, host.measureInterference} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// scanHost is a daemon with default settings.
type scanHost struct {
	*fixture
	client    *client.Client
	processID int
}

func startScanHost(f *fixture, flags ...string) (*scanHost, error) {
	err := errors.Join(unix.Mount("tmpfs", "/run", "tmpfs", 0, ""), exec.Command("ip", "link", "set", "lo", "up").Run())
	if err != nil {
		return nil, err
	}
	host := &scanHost{fixture: f, client: client.New(api.DefaultRuntimeDirectory)}
	host.processID, err = f.startStandalone(f.buildDirectories[0], api.DefaultRuntimeDirectory, flags)
	return host, err
}

// startStandalone founds a cluster of one daemon, whose settings are the defaults except for daemonFlags.
func (f *fixture) startStandalone(buildDirectory, runtimeDirectory string, daemonFlags []string, initFlags ...string) (processID int, err error) {
	ringletPath, keyPath := filepath.Join(buildDirectory, "ringlet"), filepath.Join(f.diskRoot, "key")
	if err := exec.Command(ringletPath, "keygen", keyPath).Run(); err != nil {
		return 0, err
	}
	common := []string{"--config", os.DevNull, "--runtime-dir", runtimeDirectory}
	processID, err = f.startProcess(ringletPath, slices.Concat([]string{"daemon", "--cidr", cmp.Or(f.block, addressBlock).String(), "--listen", "127.0.0.1:0",
		"--key-file", keyPath, "--data-dir", filepath.Join(f.diskRoot, "data")}, common, daemonFlags)...)
	if err != nil {
		return 0, err
	}
	return processID, f.waitUntil("init", func() bool {
		return exec.Command(ringletPath, slices.Concat([]string{"init"}, common, initFlags)...).Run() == nil
	})
}

func (h *scanHost) createSandboxes() error {
	for index := range scanNamespaceCount {
		id, name := fmt.Sprintf("cni/pods/%064x/eth0", index), fmt.Sprint("pod", index)
		allocation, err := h.client.Allocate(h.ctx, id, netip.Addr{})
		if err != nil {
			return err
		}
		if output, err := exec.Command("sh", "-ec", sandboxScript, name, allocation.Address.String()).CombinedOutput(); err != nil {
			return fmt.Errorf("create %s: %w: %s", name, err, strings.TrimSpace(string(output)))
		}
		reference, err := netns.Identify("/run/netns/" + name)
		body := api.AllocationRequest{Attributes: api.Attributes{Namespace: api.Namespace(reference)}}
		if err := errors.Join(err, h.client.Do(h.ctx, http.MethodPut, api.AllocationPrefix+url.PathEscape(id), body, nil)); err != nil {
			return err
		}
	}
	return nil
}

func (h *scanHost) measureScans() error {
	durations := make([]time.Duration, scanCount)
	var scanner netns.Scanner
	defer scanner.Close()
	for index := range durations {
		time.Sleep(100 * time.Millisecond)
		start := time.Now()
		scan := scanner.ReadNamespaces(netns.Request{})
		durations[index] = time.Since(start)
		if scan.Err != nil || len(scan.Namespaces) != 1+scanNamespaceCount {
			return fmt.Errorf("a scan found %d namespaces, expected %d; error: %w", len(scan.Namespaces), 1+scanNamespaceCount, scan.Err)
		}
	}
	printDurations("first scan", durations[:1])
	printDurations("later scans", durations[1:])
	return nil
}

func (h *scanHost) measureCPU() error {
	for _, label := range []string{"idle", "one release every 3 s"} {
		before, err := readUsage(h.processID, h.diskRoot)
		for range cpuPeriod / releaseInterval {
			if label != "idle" {
				_, allocationErr := h.client.Allocate(h.ctx, "churn", netip.Addr{})
				err = errors.Join(err, allocationErr, h.client.Release(h.ctx, "churn"))
			}
			time.Sleep(releaseInterval)
		}
		after, usageErr := readUsage(h.processID, h.diskRoot)
		if err := errors.Join(err, usageErr); err != nil {
			return err
		}
		fmt.Printf("%-32s %.3f%% of a core\n", "daemon, "+label, 100*float64(after.cpuTime-before.cpuTime)/float64(cpuPeriod))
	}
	return nil
}

// measureInterference times allocations without scans, and among the scans that a client's checks force.
func (h *scanHost) measureInterference() error {
	for _, label := range []string{"allocate, no scan", "allocate, continuous scans"} {
		deadline, scanned := time.Now().Add(5*h.duration), make(chan error)
		go func() {
			var err error
			for err == nil && label != "allocate, no scan" && time.Now().Before(deadline) {
				_, err = client.Post[api.CheckResult](h.ctx, h.client, api.CheckPath, nil)
			}
			scanned <- err
		}()
		var durations []time.Duration
		for ; time.Now().Before(deadline); time.Sleep(time.Millisecond) {
			start := time.Now()
			if _, err := h.client.Allocate(h.ctx, fmt.Sprint(label, len(durations)), netip.Addr{}); err != nil {
				return err
			}
			durations = append(durations, time.Since(start))
		}
		if err := <-scanned; err != nil {
			return err
		}
		printDurations(label, durations)
	}
	return nil
}

func printDurations(label string, durations []time.Duration) {
	slices.Sort(durations)
	count := len(durations)
	fmt.Printf("%-32s p50=%d p99=%d max=%d µs\n", label, durations[count/2].Microseconds(), durations[count*99/100].Microseconds(), durations[count-1].Microseconds())
}
