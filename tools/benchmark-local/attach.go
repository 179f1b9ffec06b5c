package main

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlet/internal/platform/fdtable"
)

const (
	// burstCount is the most containers of one measurement, and burstDuration the longest time in which they start.
	burstCount    = 500
	burstDuration = 4 * time.Second
	// One at a time, the variants alternate serialRoundCount times, with serialCount containers each.
	serialRoundCount = 20
	serialCount      = 10
	// settleDelay lets the kernel and the daemon finish the work that a measurement has deferred.
	settleDelay  = 100 * time.Millisecond
	uplinkScript = "ip link add uplink up type veth peer name switch; ip link set switch up; ip address add 192.0.2.2/24 dev uplink; ip route add default via 192.0.2.1"
)

// runAttachSuite times ADD and DEL into network namespaces, from their scheduled arrival until the plugin has exited.
func runAttachSuite(f *fixture) error {
	if isDone, err := f.runIsolated("attach"); isDone {
		return err
	}
	// Neither a collection nor a growing descriptor table may delay the load.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	if err := cmp.Or(fdtable.ReserveSlots(8*burstCount), runScript(uplinkScript)); err != nil {
		return err
	}
	if _, err := startScanHost(f, "--install-routes", "all", "--masquerade"); err != nil {
		return err
	}
	if f.isDualStack {
		if err := f.enableIPv6(); err != nil {
			return err
		}
	}
	variants, shipped, err := f.selectAttachers()
	if err != nil {
		return err
	}
	sandboxes, err := createSandboxes(burstCount)
	if err != nil {
		return err
	}
	runningCount := 0
	for _, count := range f.runningCounts {
		running, err := createSandboxes(count - runningCount)
		if err == nil {
			_, err = runAtRate(running, 0, shipped.attach)
		}
		if err != nil {
			return err
		}
		runningCount = count
		// One untimed burst faults in the memory that the kernel and the daemon need.
		for _, run := range []func(*sandbox) error{shipped.attach, shipped.detach} {
			if _, err := runAtRate(sandboxes, burstCount, run); err != nil {
				return err
			}
		}
		for _, rate := range f.startRates {
			fmt.Printf("## %d running, %d/s\n", runningCount, rate)
			if err := measureAttachers(variants, sandboxes, rate); err != nil {
				return err
			}
		}
	}
	return nil
}

func measureAttachers(variants []attacher, sandboxes []*sandbox, rate int) error {
	roundCount, count := serialRoundCount, serialCount
	if rate > 0 {
		roundCount, count = 1, min(burstCount, rate*int(burstDuration/time.Second))
	}
	var rows []*row
	for _, command := range []string{"ADD ", "DEL "} {
		for _, variant := range variants {
			rows = append(rows, &row{name: command + variant.name})
		}
	}
	for range roundCount {
		for index, variant := range variants {
			for commandIndex, run := range []func(*sandbox) error{variant.attach, variant.detach} {
				current := rows[commandIndex*len(variants)+index]
				latencies, err := runAtRate(sandboxes[:count], rate, run)
				if err != nil {
					return fmt.Errorf("%s: %w", current.name, err)
				}
				current.latencies = append(current.latencies, latencies...)
			}
		}
	}
	return printRows(rows...)
}

// runAtRate calls run for each sandbox in an open loop, or one after another if rate is 0.
func runAtRate(sandboxes []*sandbox, rate int, run func(*sandbox) error) ([]time.Duration, error) {
	runtime.GC()
	time.Sleep(settleDelay + time.Duration(rate)*time.Second/burstCount)
	latencies := make([]time.Duration, len(sandboxes))
	var group errgroup.Group
	startTime := time.Now()
	for index, target := range sandboxes {
		arrival := time.Now()
		if rate > 0 {
			arrival = startTime.Add(time.Duration(index) * time.Second / time.Duration(rate))
			// The goroutine that was started last must not wait for this thread.
			runtime.Gosched()
			sleepUntil(arrival)
		}
		group.Go(func() error {
			defer func() { latencies[index] = time.Since(arrival) }()
			return run(target)
		})
		if rate == 0 && group.Wait() != nil {
			break
		}
	}
	return latencies, group.Wait()
}

// createSandboxes mounts count new network namespaces.
func createSandboxes(count int) (sandboxes []*sandbox, _ error) {
	for range count {
		id := newContainerID()
		created := &sandbox{id: id, path: "/run/netns/" + id}
		if err := cmp.Or(os.MkdirAll("/run/netns", 0o700), os.WriteFile(created.path, nil, 0o600)); err != nil {
			return nil, err
		}
		if output, err := exec.Command("unshare", "--net="+created.path, "ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
			return nil, fmt.Errorf("create %s: %w: %s", created.path, err, output)
		}
		sandboxes = append(sandboxes, created)
	}
	return sandboxes, nil
}
