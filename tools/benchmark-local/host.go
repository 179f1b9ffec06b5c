package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ringlet/internal/api"
	"ringlet/internal/platform/fdtable"
)

const (
	allScenarios    = "idle,full,port,udp,routes,saturated,groups,deletes,burst,socket"
	busyFlowCount   = 100000
	fleetRouteCount = 35000
	// A nearly full host has fullHostFreeCount free addresses, and replaces replacementRate containers a second.
	fullHostFreeCount, replacementRate = 20, 10
	hostRowFormat                      = "%-44s %-10s %8v %8v %9v %9v %6v\n"
)

var (
	fullHostBlock = netip.MustParsePrefix("10.32.0.0/22")
	scenarios     = map[string]func(*hostRun) error{
		"idle": measureIdleHost, "full": measureFullHost, "port": measureTCPPort, "udp": measureUDPPort,
		"routes": measureFleetRoutes, "saturated": measureSaturatedCores, "deletes": measureDeletionStorm,
		"groups": measureSaturatedGroups, "burst": measureStartBurst, "socket": measureSocketAllocation,
	}
)

// hostRun is one scenario for one build, with its own daemon and namespaces.
type hostRun struct {
	*fixture
	daemon, floorServer service
	// variants holds ringlet-veth, and then its floor.
	variants     [2]attacher
	portProtocol string
}

// comparison holds the latencies of each of hostRun.variants.
type comparison [2][]time.Duration

// runHostSuite times a host that is busy with a deploy. The builds alternate for each scenario.
func runHostSuite(f *fixture) error {
	if os.Getenv(isolationVariable) != "" {
		return runScenario(f)
	}
	fmt.Printf(hostRowFormat, "ms", "build", "p50", "p99", "floor p50", "floor p99", "ratio")
	for name := range strings.SplitSeq(f.scenarioNames, ",") {
		if scenarios[name] == nil {
			return fmt.Errorf("--scenarios has %q, expected some of %s", name, allScenarios)
		}
		for _, directory := range f.buildDirectories {
			if _, err := f.runIsolated("host", "--scenarios", name, "--builds", directory); err != nil {
				return err
			}
		}
	}
	return nil
}

func runScenario(f *fixture) (err error) {
	// Neither a collection nor a growing descriptor table may delay the load.
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	if err := cmp.Or(fdtable.ReserveSlots(8*burstCount), runScript(uplinkScript)); err != nil {
		return err
	}
	if f.scenarioNames == "full" {
		f.block = fullHostBlock
	}
	if _, err := startScanHost(f, "--install-routes", "all", "--masquerade"); err != nil {
		return err
	}
	run := &hostRun{fixture: f}
	run.daemon = service{socketPath: filepath.Join(api.DefaultRuntimeDirectory, "ringlet.sock"), ledger: newLedger()}
	if run.floorServer, _, err = f.startFloorServer(); err != nil {
		return err
	}
	run.variants = [2]attacher{
		f.newChain("ringlet", f.buildDirectories[0], run.daemon.ledger, pluginConfig{"type": "ringlet-veth"}),
		{"floor", run.newFloorCommand("ADD"), run.newFloorCommand("DEL")},
	}
	return scenarios[f.scenarioNames](run)
}

func (r *hostRun) newFloorCommand(command string) func(*sandbox) error {
	return func(target *sandbox) error {
		_, err := runExecutable(locateTool("floor-plugin"), "{}", "CNI_COMMAND="+command, "CNI_NETNS="+target.path,
			"FLOOR_SOCKET="+r.floorServer.socketPath, fmt.Sprint("FLOOR_INDEX=", target.number),
			fmt.Sprint("FLOOR_IPV6=", r.isDualStack), fmt.Sprint("FLOOR_PORT=", target.portProtocol != ""))
		return err
	}
}

// renewContainers makes each of sandboxes a new container in the same namespace.
func (r *hostRun) renewContainers(sandboxes []*sandbox) {
	for _, target := range sandboxes {
		target.number, target.portProtocol = uint32(lastContainerNumber.Add(1)), r.portProtocol
		target.id = fmt.Sprintf("%064x", target.number)
	}
}

// alternateVariants calls measure for each variant in turn, and omits the first round, which warms up.
func (r *hostRun) alternateVariants(measure func(variantIndex int) (adds, deletes []time.Duration, _ error)) (
	adds, deletes comparison, _ error,
) {
	for round := range r.roundCount + 1 {
		for index := range r.variants {
			sliceAdds, sliceDeletes, err := measure(index)
			if err != nil {
				return adds, deletes, fmt.Errorf("%s: %w", r.variants[index].name, err)
			}
			if round > 0 {
				adds[index], deletes[index] = append(adds[index], sliceAdds...), append(deletes[index], sliceDeletes...)
			}
		}
	}
	return adds, deletes, nil
}

// measureCycles starts count containers at rate in each round, and then deletes them at rate.
func (r *hostRun) measureCycles(count, rate int) (adds, deletes comparison, _ error) {
	sandboxes, err := createSandboxes(count)
	if err != nil {
		return adds, deletes, err
	}
	return r.alternateVariants(func(index int) (adds, deletes []time.Duration, err error) {
		r.renewContainers(sandboxes)
		if adds, err = runAtRate(sandboxes, rate, r.variants[index].attach); err == nil {
			deletes, err = runAtRate(sandboxes, rate, r.variants[index].detach)
		}
		return adds, deletes, err
	})
}

// printComparison prints one row, unless err is not nil, and returns err.
func (r *hostRun) printComparison(name string, latencies comparison, err error) error {
	if err != nil {
		return err
	}
	var cells []any
	var medians [2]float64
	for index, samples := range latencies {
		slices.Sort(samples)
		medians[index] = 1000 * samples[len(samples)/2].Seconds()
		cells = append(cells, fmt.Sprintf("%.3f", medians[index]), fmt.Sprintf("%.2f", 1000*samples[len(samples)*99/100].Seconds()))
	}
	ratio := fmt.Sprintf("%.2f", medians[0]/medians[1])
	fmt.Printf(hostRowFormat, slices.Concat([]any{name, filepath.Base(r.buildDirectories[0])}, cells, []any{ratio})...)
	return nil
}

func measureIdleHost(r *hostRun) error {
	adds, deletes, err := r.measureCycles(25, 50)
	return cmp.Or(r.printComparison("ADD", adds, err), r.printComparison("DEL", deletes, err))
}

// measureFullHost deletes a container before each ADD, so that an address returns after 2 s.
func measureFullHost(r *hostRun) error {
	// Most of a round reuses the addresses of that round. startDelay gives each
	// variant's ADD the same distance from the start of the DEL, however soon that returns.
	const count, startDelay = 50, time.Second / replacementRate / 2
	// The block's first and last address and its gateway are not usable.
	usableCount := 1<<(32-fullHostBlock.Bits()) - 3
	if err := cmp.Or(r.daemon.holdAddresses(usableCount-fullHostFreeCount-count), createFlows(busyFlowCount)); err != nil {
		return err
	}
	sandboxes, err := createSandboxes(3 * count)
	if err != nil {
		return err
	}
	r.renewContainers(sandboxes)
	running, spare := [2][]*sandbox{sandboxes[:count], sandboxes[count : 2*count]}, sandboxes[2*count:]
	for index, variant := range r.variants {
		if _, err := runAtRate(running[index], 0, variant.attach); err != nil {
			return err
		}
	}
	adds, _, err := r.alternateVariants(func(index int) (adds, _ []time.Duration, err error) {
		stopping, starting := running[index], spare
		running[index], spare, adds = starting, stopping, make([]time.Duration, count)
		r.renewContainers(starting)
		_, err = runAtRate(stopping, replacementRate, func(target *sandbox) (err error) {
			position, startTime := slices.Index(stopping, target), time.Now().Add(startDelay)
			if err := r.variants[index].detach(target); err != nil {
				return err
			}
			time.Sleep(time.Until(startTime))
			adds[position], err = timeCall(func() error { return r.variants[index].attach(starting[position]) })()
			return err
		})
		return adds, nil, err
	})
	return r.printComparison("ADD, nearly full, 100,000 flows", adds, err)
}

func measureTCPPort(r *hostRun) error {
	r.portProtocol = "tcp"
	return r.measurePorts("TCP port")
}

func measureUDPPort(r *hostRun) error {
	r.portProtocol = "udp"
	if err := createFlows(busyFlowCount); err != nil {
		return err
	}
	return r.measurePorts("UDP port, 100,000 flows")
}

func (r *hostRun) measurePorts(description string) error {
	if err := runScript(floorPortScript); err != nil {
		return err
	}
	adds, deletes, err := r.measureCycles(6, 5)
	return cmp.Or(r.printComparison("ADD, "+description, adds, err), r.printComparison("DEL, "+description, deletes, err))
}

func measureFleetRoutes(r *hostRun) error {
	r.isDualStack = true
	if err := r.enableIPv6(); err != nil {
		return err
	}
	before, _, err := r.measureCycles(10, 0)
	if err = r.printComparison("ADD, dual stack", before, err); err != nil {
		return err
	}
	if err := createFleetRoutes(fleetRouteCount); err != nil {
		return err
	}
	after, _, err := r.measureCycles(10, 0)
	return cmp.Or(r.printComparison("ADD, dual stack, 35,000 CIDRs", after, err),
		r.printComparison("  the same, against no CIDRs as the floor", comparison{after[0], before[0]}, err))
}

func measureSaturatedCores(r *hostRun) error { return r.measureSaturation("ADD, saturated cores") }

// measureSaturatedGroups gives each busy loop a scheduling group, as a container has. A nice value
// then has no effect on their shares. It needs kernel.sched_autogroup_enabled, and the root CPU cgroup.
func measureSaturatedGroups(r *hostRun) error {
	return r.measureSaturation("ADD, cores saturated by other groups", "setsid")
}

func (r *hostRun) measureSaturation(name string, wrapper ...string) error {
	if err := r.saturateCores(wrapper); err != nil {
		return err
	}
	adds, _, err := r.measureCycles(20, 20)
	return r.printComparison(name, adds, err)
}

func measureDeletionStorm(r *hostRun) error {
	const count, startRate = 25, 50
	sandboxes, err := createSandboxes(3 * count)
	if err != nil {
		return err
	}
	starting, stopping := sandboxes[:count], sandboxes[count:]
	adds, _, err := r.alternateVariants(func(index int) (adds, _ []time.Duration, err error) {
		variant := r.variants[index]
		r.renewContainers(sandboxes)
		if _, err := runAtRate(stopping, 0, variant.attach); err != nil {
			return nil, nil, err
		}
		var deletions errgroup.Group
		deletions.Go(func() error {
			_, err := runAtRate(stopping, 2*startRate, variant.detach)
			return err
		})
		adds, err = runAtRate(starting, startRate, variant.attach)
		if err = errors.Join(err, deletions.Wait()); err == nil {
			_, err = runAtRate(starting, 2*startRate, variant.detach)
		}
		return adds, nil, err
	})
	return r.printComparison("ADD, during 100 DELs a second", adds, err)
}

func measureStartBurst(r *hostRun) error {
	adds, _, err := r.measureCycles(burstCount, burstCount)
	return r.printComparison("500 ADDs in 1 s", adds, err)
}

func measureSocketAllocation(r *hostRun) error {
	if err := r.daemon.holdAddresses(usualHeldCount); err != nil {
		return err
	}
	floorClient := r.openClient(r.floorServer)
	callers := [2]operation{
		r.daemon.ledger.newCycle(r.openClient(r.daemon), allocationPhase),
		timeCall(func() error { return checkReply(floorClient.Allocate(newContainerID(), netip.Addr{})) }),
	}
	allocations, _, err := r.alternateVariants(func(index int) (latencies, _ []time.Duration, err error) {
		latencies, err = runClosedLoop(callers[index:index+1], r.duration/time.Duration(r.roundCount))
		return latencies, nil, err
	})
	return r.printComparison("One allocation at the socket", allocations, err)
}
