package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/netip"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/vishvananda/netlink"
	"go4.org/netipx"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/platform/netns"
)

const (
	gateStartRate     = 100
	gateFillPercent   = 97
	gateForkLoopCount = 3
	gateRestartCount  = 20
	// churningCount is the number of containers that are replaced in turn. The others stay.
	churningCount = 100
)

// runGateSuite replaces containers on a busy, nearly full host, with the gate off and with that of each build.
func runGateSuite(f *fixture) error {
	if isDone, err := f.runIsolated("gate"); isDone {
		return err
	}
	// The block's first two addresses are never allocated.
	addresses := []netip.Addr{addressBlock.Addr().Next().Next()}
	for range max(f.namespaceCount, churningCount) * 100 / gateFillPercent {
		addresses = append(addresses, addresses[len(addresses)-1].Next())
	}
	base := gateCase{idleAddresses: addresses[:max(0, f.namespaceCount-churningCount)], firstExcluded: addresses[len(addresses)-1]}
	err := createBusyHost(base.idleAddresses)
	for _, base.forkLoopCount = range []int{0, gateForkLoopCount} {
		cases := []gateCase{base}
		cases[0].buildDirectory, cases[0].scanMode = f.buildDirectories[0], "off"
		for _, base.recordsNamespace = range []bool{true, false} {
			for _, base.buildDirectory = range f.buildDirectories {
				base.scanMode = "all"
				cases = append(cases, base)
			}
		}
		for _, selected := range cases {
			if err == nil {
				err = selected.runCase(f.ctx, f.options)
			}
		}
	}
	return err
}

// gateCase is one row of the suite.
type gateCase struct {
	buildDirectory, scanMode string
	recordsNamespace         bool
	forkLoopCount            int
	idleAddresses            []netip.Addr
	firstExcluded            netip.Addr
}

// gateRun is a gateCase with its daemon.
type gateRun struct {
	gateCase
	*fixture
	client    *client.Client
	processID int
	// holders maps each address in use to its container's ID.
	holders sync.Map
}

func (c gateCase) runCase(ctx context.Context, settings options) error {
	f, err := newFixture(ctx, settings)
	if err != nil {
		return err
	}
	run := &gateRun{gateCase: c, fixture: f, client: client.New(f.runtimeRoot)}
	if err = run.startDaemon(); err == nil {
		err = run.measureStarts()
	}
	return errors.Join(err, f.Close())
}

func (r *gateRun) startDaemon() (err error) {
	flags := []string{"--scan", r.scanMode}
	for _, prefix := range netipx.IPRangeFrom(r.firstExcluded, netipx.PrefixLastIP(addressBlock)).Prefixes() {
		flags = append(flags, "--exclude", prefix.String())
	}
	r.processID, err = r.startStandalone(r.buildDirectory, r.runtimeRoot, flags, "--import")
	var imports errgroup.Group
	imports.SetLimit(64)
	for _, address := range r.idleAddresses {
		r.holders.Store(address, "idle")
		imports.Go(func() error {
			_, err := r.client.Import(r.ctx, address.String(), address)
			return err
		})
	}
	err = errors.Join(err, imports.Wait(), r.client.Do(r.ctx, http.MethodPost, api.ImportFinishPath, api.ImportFinishRequest{IsForced: true}, nil))
	for range r.forkLoopCount {
		_, loopErr := r.startProcess("sh", "-c", "while :; do /bin/true; done")
		err = errors.Join(err, loopErr)
	}
	return err
}

// container is a mounted namespace. Its address is zero if the daemon has refused it one.
type container struct {
	id, path string
	address  netip.Addr
	latency  time.Duration
	socket   *netlink.Handle
}

var loopbackLink = &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: 1, Name: "lo"}}

// startContainer times the request alone, and fails if its address is a duplicate.
func (r *gateRun) startContainer(id string, requested *netip.Addr) (started container, _ error) {
	started.id, started.path = id, "/run/netns/"+id
	err := runInNewNamespace(started.path, func() (err error) {
		started.socket, err = netlink.NewHandle(unix.NETLINK_ROUTE)
		return err
	})
	reference, identifyErr := netns.Identify(started.path)
	if err = errors.Join(err, identifyErr); err != nil {
		return started, err
	}
	body, reply := api.AllocationRequest{Address: requested}, api.Allocation{}
	if r.recordsNamespace {
		body.Namespace = api.Namespace(reference)
	}
	sentAt := time.Now()
	isServed := r.client.Do(r.ctx, http.MethodPut, api.AllocationPrefix+id, body, &reply) == nil
	if started.latency, started.address = time.Since(sentAt), reply.Address; !isServed {
		return started, nil
	}
	if holder, isHeld := r.holders.LoadOrStore(reply.Address, id); isHeld {
		return started, fmt.Errorf("%q got %s, which %q has", id, reply.Address, holder)
	}
	return started, started.socket.AddrAdd(loopbackLink, convertAddress(reply.Address))
}

// stopContainer has the order of a CNI runtime: remove the address, release it, and delete the namespace.
func (r *gateRun) stopContainer(stopped container) (err error) {
	if stopped.socket == nil {
		return nil
	}
	if stopped.address.IsValid() {
		err = stopped.socket.AddrDel(loopbackLink, convertAddress(stopped.address))
		r.holders.Delete(stopped.address)
	}
	stopped.socket.Close()
	return errors.Join(err, r.client.Release(r.ctx, stopped.id), unix.Unmount(stopped.path, unix.MNT_DETACH))
}

func (r *gateRun) measureStarts() error {
	refusedRestartCount, restartLatency, err := r.restartStatic()
	running := make(chan container, churningCount)
	for index := range churningCount {
		started, startErr := r.startContainer(fmt.Sprint("initial", index), nil)
		running <- started
		err = errors.Join(err, startErr)
	}
	before, beforeErr := readUsage(r.processID, r.diskRoot)
	beganAt := time.Now()
	results, churnErr := r.replaceContainers(running)
	after, afterErr := readUsage(r.processID, r.diskRoot)
	corePercent := 100 * float64(after.cpuTime-before.cpuTime) / float64(time.Since(beganAt))
	for range churningCount {
		err = errors.Join(err, r.stopContainer(<-running))
	}
	var lateCount, refusedCount int
	for _, result := range results {
		if !result.address.IsValid() {
			refusedCount++
		} else if result.latency > 10*time.Millisecond {
			lateCount++
		}
	}
	fmt.Printf("%-8s scan=%s forks=%d recorded=%-5t late=%.1f%% refused=%d cpu=%.0f%%  static: refused=%d/%d p50=%.1f ms\n",
		filepath.Base(r.buildDirectory), r.scanMode, r.forkLoopCount, r.recordsNamespace, 100*float64(lateCount+refusedCount)/float64(len(results)),
		refusedCount, corePercent, refusedRestartCount, gateRestartCount, 1000*restartLatency.Seconds())
	return errors.Join(err, beforeErr, churnErr, afterErr)
}

// replaceContainers stops the oldest container and starts a new one, at Poisson arrivals, for 10 times --duration.
func (r *gateRun) replaceContainers(running chan container) ([]container, error) {
	results, random := make([]container, int(10*r.duration.Seconds()*gateStartRate)), rand.New(rand.NewPCG(1, 0))
	var replacements errgroup.Group
	arrival := time.Now()
	for index := range results {
		arrival = arrival.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / gateStartRate))
		time.Sleep(time.Until(arrival))
		replacements.Go(func() (err error) {
			stopErr := r.stopContainer(<-running)
			results[index], err = r.startContainer(fmt.Sprint("container", index), nil)
			running <- results[index]
			return errors.Join(stopErr, err)
		})
	}
	return results, replacements.Wait()
}

// restartStatic restarts one container with a static address, without a pause.
func (r *gateRun) restartStatic() (refusedCount int, median time.Duration, err error) {
	latencies := make([]time.Duration, 1+gateRestartCount)
	for index := range latencies {
		started, startErr := r.startContainer(fmt.Sprint("static", index), new(r.firstExcluded.Prev()))
		if latencies[index] = started.latency; !started.address.IsValid() {
			refusedCount++
		}
		err = errors.Join(err, startErr, r.stopContainer(started))
	}
	slices.Sort(latencies)
	return refusedCount, latencies[len(latencies)/2], err
}
