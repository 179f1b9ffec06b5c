package replay

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

const (
	// resourceSweepLead keeps the first sweep out of the measured phase.
	resourceSweepLead = 500 * history.Millisecond
	minSampleInterval = 250 * time.Millisecond
	// sampleSpacing limits the default rate to 200 samples a second in the fleet.
	sampleSpacing = 5 * time.Millisecond
)

// sampleHosts samples the hosts in turn, evenly spaced, until the run ends.
func (d *Driver) sampleHosts() {
	interval := d.config.SampleInterval
	if interval <= 0 {
		interval = max(minSampleInterval, time.Duration(len(d.header.Hosts))*sampleSpacing)
	}
	for index := 0; ; index++ {
		d.mutex.RLock()
		hosts := d.hosts // only appended to
		d.mutex.RUnlock()
		if !sleepFor(d.ctx, interval/time.Duration(max(1, len(hosts)))) {
			return
		}
		if len(hosts) == 0 {
			continue
		}
		index %= len(hosts)
		host := hosts[index]
		d.observers.Go(host.recordSample)
		if !host.sender.isInBurst.Load() {
			host.sender.closeIdleConnections(idleConnectionsPerHost)
		}
	}
}

// recordObservation records the result of query with the times around it. It
// returns false if the daemon does not run or answer.
func (h *hostDriver) recordObservation(op trace.Op, query func() (*history.Detail, error)) bool {
	if h.getState() != running {
		return false
	}
	record := history.Record{Op: op, Host: h.name, At: h.driver.clock.getElapsed()}
	detail, err := query()
	if err != nil {
		h.detectCrash()
		return false
	}
	if detail != nil {
		record.Detail, record.Duration = detail, h.driver.clock.getElapsed()-record.At
		h.driver.writer.Append(record)
	}
	return true
}

// detectCrash records the exit of a daemon that should be running.
func (h *hostDriver) detectCrash() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.state != running {
		return
	}
	daemon := h.daemon.Load()
	if exitCode, hasExited := daemon.PollExit(); hasExited {
		h.changeState(stopped, h.driver.clock.getElapsed())
		record := history.Record{Op: history.Crash, Host: h.name, At: h.driver.clock.getElapsed(), Detail: &history.Detail{}}
		record.Message = fmt.Sprintf("exit code %d: %s", exitCode, daemon.ReadLogTail())
		h.driver.recordFault(record, record.At)
	}
}

// recordServing waits until the host serves, and records its identity.
func (h *hostDriver) recordServing(ctx context.Context) bool {
	daemon := h.daemon.Load()
	return daemon.WaitUntilServing(ctx) == nil && h.recordObservation(history.Serving, func() (*history.Detail, error) {
		status, err := daemon.GetStatus()
		return &history.Detail{Status: localapi.Status{State: status.State, HostID: status.HostID}}, err
	})
}

func (h *hostDriver) recordSample() {
	h.recordObservation(history.Sample, func() (*history.Detail, error) {
		status, err := h.daemon.Load().GetStatus()
		pools := slices.DeleteFunc(status.Pools, func(pool localapi.PoolStatus) bool { return pool.FreeCount == 0 })
		return &history.Detail{
			Status:     localapi.Status{State: status.State, RangeCount: status.RangeCount, OwnedCount: status.OwnedCount, FreeCount: status.FreeCount, Pools: pools},
			GrantCount: status.CountGrantsSent(),
		}, err
	})
}

func (h *hostDriver) recordResources() {
	h.recordObservation(history.Resources, func() (*history.Detail, error) {
		daemon := h.daemon.Load()
		status, err := daemon.GetStatus()
		if err != nil {
			return nil, err
		}
		usage, err := daemon.ReadUsage()
		return &history.Detail{
			Status: status,
			Usage:  history.Usage{PID: usage.PID, ResidentBytes: usage.ResidentBytes, PeakResidentBytes: usage.PeakResidentBytes, CPUTime: history.ToMicroseconds(usage.CPUTime)},
		}, err
	})
}

func (h *hostDriver) recordListing() {
	h.recordObservation(history.Listing, func() (*history.Detail, error) {
		allocations, err := h.daemon.Load().ListAllocations()
		return &history.Detail{Allocations: allocations}, err
	})
}

// recordRing records a hash of the host's ring, and the ranges too if
// shouldInclude accepts that hash. It omits the digest if the ring changed
// while it was read.
func (h *hostDriver) recordRing(shouldInclude func(ringHash string) bool) {
	h.recordObservation(history.Ring, func() (*history.Detail, error) {
		daemon := h.daemon.Load()
		before, err := daemon.GetStatus()
		if err != nil {
			return nil, err
		}
		ranges, err := daemon.GetRing()
		if err != nil {
			return nil, err
		}
		after, err := daemon.GetStatus()
		hash := sha256.New()
		for _, owned := range ranges {
			_, _ = fmt.Fprintln(hash, owned.First, owned.Last, owned.Owner) // a hash never fails
		}
		detail := &history.Detail{RingHash: fmt.Sprintf("%.8x", hash.Sum(nil))}
		if before.RingDigest == after.RingDigest {
			detail.Status.RingDigest = after.RingDigest
		}
		if shouldInclude(detail.RingHash) {
			detail.Ranges = ranges
		}
		return detail, err
	})
}
