package main

import (
	"net/netip"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// burstInterval gives the 500 requests a second of a host in a deploy.
const burstInterval = 2 * time.Millisecond

// sleepUntil avoids time.Sleep, which rounds up to a millisecond.
func sleepUntil(deadline time.Time) {
	for time.Now().Before(deadline) {
		remaining := unix.NsecToTimespec(time.Until(deadline).Nanoseconds())
		_ = unix.Nanosleep(&remaining, nil) // The loop handles an interruption.
	}
}

// newOpenLoopRow starts one of callers at each burstInterval. A latency includes
// the wait for an idle caller, but not the lateness of the generator's own timer.
func newOpenLoopRow(name string, processID int, callers ...func() error) *row {
	idle := make(chan func() error, len(callers))
	for _, call := range callers {
		idle <- call
	}
	return &row{name: name, processID: processID, runSlice: func(duration time.Duration) ([]time.Duration, error) {
		latencies := make([]time.Duration, max(1, duration/burstInterval))
		origin := time.Now()
		var group errgroup.Group
		for index := range latencies {
			sleepUntil(origin.Add(time.Duration(index) * burstInterval))
			group.Go(func() error {
				arrivalTime := time.Now()
				call := <-idle
				err := call()
				latencies[index] = time.Since(arrivalTime)
				idle <- call
				return err
			})
		}
		return latencies, group.Wait()
	}}
}

func (f *fixture) newBurstRow(name string, target service, isPersistent bool) *row {
	callers := make([]func() error, concurrentCallerCount)
	for index := range callers {
		client := f.openClient(target)
		callers[index] = func() error {
			if !isPersistent {
				defer client.Close()
			}
			return target.holdAddress(client, netip.Addr{})
		}
	}
	return newOpenLoopRow(name, target.processID, callers...)
}

// runBurstSuite reports what one allocation costs at the rate of a deploy.
func runBurstSuite(f *fixture) error {
	syncFile, err := f.newSyncFloor()
	if err != nil {
		return err
	}
	hosts, err := f.startHosts(usualHeldCount)
	if err != nil {
		return err
	}
	rows := []*row{newOpenLoopRow("fdatasync", os.Getpid(), syncFile)}
	for _, host := range hosts {
		rows = append(rows, f.newBurstRow(host.label, host.service, true), f.newBurstRow(host.label+" dial", host.service, false))
	}
	return f.measureRows(rows...)
}

// runLateSuite compares the share of late allocations in a deploy with the floor's.
func runLateSuite(f *fixture) error {
	floor, callers, err := f.startFloorServer()
	if err != nil {
		return err
	}
	hosts, err := f.startHosts(usualHeldCount)
	if err != nil {
		return err
	}
	rows := []*row{newOpenLoopRow(floor.label, floor.processID, callers...)}
	for _, host := range hosts {
		rows = append(rows, f.newBurstRow(host.label, host.service, true))
	}
	return f.measureRows(rows...)
}
