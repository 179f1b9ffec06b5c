package main

import (
	"errors"
	"fmt"
	"net/netip"
	"time"
)

const (
	largeRangeCount = 100_000
	// gossipInterval is the time between two grants while allocations are timed.
	gossipInterval  = 5 * time.Millisecond
	settleTime      = 2 * time.Second
	snapshotCounter = "daemon.snapshots_captured"
)

// fragmenter splits a ring with real grants: one host claims every other address of another.
// The donor holds the addresses between them, so that nothing can merge the ranges.
type fragmenter struct {
	donor, claimant service
	addresses       []netip.Addr
}

// newFragmenter uses the two other hosts of the cluster of host.
func newFragmenter(host *ringletHost) (*fragmenter, error) {
	hosts := host.cluster.Hosts()
	donor, statusErr := hosts[1].GetStatus()
	ranges, ringErr := host.GetRing()
	created := &fragmenter{
		donor:    service{socketPath: hosts[1].SocketPath, ledger: newLedger()},
		claimant: service{socketPath: hosts[2].SocketPath, ledger: newLedger()},
	}
	for _, owned := range ranges {
		for address := owned.First.Next().Next().Next(); owned.Owner == donor.HostID && address.Less(owned.Last); address = address.Next().Next() {
			created.addresses = append(created.addresses, address)
		}
	}
	return created, errors.Join(statusErr, ringErr)
}

func (g *fragmenter) claimAddresses(count int) error {
	if count > len(g.addresses) {
		return fmt.Errorf("the donor has %d addresses left, expected %d", len(g.addresses), count)
	}
	claimed := g.addresses[:count]
	g.addresses = g.addresses[count:]
	err := g.donor.sendConcurrently(count, func(client socketClient, index int) error {
		return g.donor.holdAddress(client, claimed[index].Prev())
	})
	if err != nil {
		return err
	}
	return g.claimant.sendConcurrently(count, func(client socketClient, index int) error {
		return g.claimant.holdAddress(client, claimed[index])
	})
}

// runRingSuite measures a host whose ring has largeRangeCount ranges.
func runRingSuite(f *fixture) error {
	for _, directory := range f.buildDirectories {
		small, smallErr := f.startCluster(directory, 3, usualHeldCount)
		large, largeErr := f.startCluster(directory, 3, usualHeldCount)
		if err := errors.Join(smallErr, largeErr); err != nil {
			return err
		}
		grants, err := newFragmenter(large)
		if err == nil {
			err = f.measureMerge(large, grants)
		}
		if err == nil {
			err = f.measureUnderGossip(small, large, grants)
		}
		if err == nil {
			err = f.measureRingOperations(large)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// measureMerge fragments the ring while host is cut off, and times its allocations until it has caught up.
func (f *fixture) measureMerge(host *ringletHost, grants *fragmenter) error {
	hosts := host.cluster.Hosts()
	if err := host.cluster.Partition([][]string{{host.Name}, {hosts[1].Name, hosts[2].Name}}, false); err != nil {
		return err
	}
	if err := grants.claimAddresses(largeRangeCount / 2); err != nil {
		return err
	}
	status, err := host.GetStatus()
	if err != nil || status.RangeCount > largeRangeCount/100 {
		return errors.Join(err, fmt.Errorf("the partitioned host has %d ranges before the merge", status.RangeCount))
	}
	merge := f.newBurstRow(host.label+" merge", host.service, true)
	stop := runInBackground(func() error { return f.measureSlice(merge) })
	healErr := host.cluster.Heal()
	mergeErr := f.waitUntil("the merge", func() bool {
		status, _ = host.GetStatus()
		return status.RangeCount >= largeRangeCount
	})
	if err := errors.Join(healErr, mergeErr, stop()); err != nil {
		return fmt.Errorf("with %d ranges: %w", status.RangeCount, err)
	}
	return errors.Join(printRows(merge), printState("merged", host))
}

func (f *fixture) measureUnderGossip(small, large *ringletHost, grants *fragmenter) error {
	stop := runInBackground(func() error {
		defer sleepUntil(time.Now().Add(gossipInterval))
		return grants.claimAddresses(1)
	})
	small.label, large.label = "small", "large"
	var rows []*row
	for _, host := range []*ringletHost{small, large} {
		rows = append(rows, f.newBurstRow(host.label+" burst", host.service, true))
		rows = append(rows, f.newSocketRows(host.service, usualHeldCount)...)
	}
	return errors.Join(f.measureRows(rows...), stop(), printState("loaded", large))
}

func (f *fixture) measureRingOperations(host *ringletHost) error {
	restartDaemon := timeCall(func() error { return errors.Join(host.Start(f.ctx), host.holdAddresses(1)) })
	err := f.measureRows(
		newRow("status", f.newCommandOperation(host, "serving", "status")),
		newRow("ranges", f.newCommandOperation(host, host.Name, "ranges")),
		newRow("check", f.newCommandOperation(host, "3 hosts", "check")))
	if err != nil {
		return err
	}
	return errors.Join(printState("queried", host), f.measureRows(newRow("restart", func() (time.Duration, error) {
		if err := host.Kill(); err != nil {
			return 0, err
		}
		return restartDaemon()
	})), printState("restarted", host))
}

// printState reports the resident memory now and after settleTime.
func printState(stage string, host *ringletHost) error {
	status, statusErr := host.GetStatus()
	first, firstErr := host.ReadUsage()
	time.Sleep(settleTime)
	second, secondErr := host.ReadUsage()
	peakBytes, peakErr := readPeakMemory(second.PID)
	fmt.Printf("%s: %d ranges, %d snapshots, %.1f then %.1f MB, peak %.1f MB\n", stage, status.RangeCount, status.Counters[snapshotCounter],
		float64(first.ResidentBytes)/1e6, float64(second.ResidentBytes)/1e6, float64(peakBytes)/1e6)
	return errors.Join(statusErr, firstErr, secondErr, peakErr)
}
