package replay

import (
	"context"
	"sync"
	"time"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
)

const (
	minDigestPollInterval = 20 * time.Millisecond
	maxDigestPollInterval = 500 * time.Millisecond
	// timedHealPollDelay keeps the polling out of the late-start share after a heal.
	timedHealPollDelay = 2 * time.Second
	// digestPollSpacing limits polling to 10,000 requests a second.
	digestPollSpacing = 100 * time.Microsecond
	// digestTimeResolution gives the records of one sweep equal times, which compress well.
	digestTimeResolution = 10 * history.Millisecond
	// maxFetchedRangeCount and maxRecordedRangeCount bound the cost of one sweep
	// over the hosts' rings.
	maxFetchedRangeCount  = 2_000_000
	maxRecordedRangeCount = 400_000
)

// digestPoller records each change of each local host's ring digest.
type digestPoller struct {
	driver      *Driver
	minInterval time.Duration
	mutex       sync.Mutex
	lastDigests map[*hostDriver]string
	rangeCount  int
}

func (d *Driver) newDigestPoller() *digestPoller {
	return &digestPoller{driver: d, minInterval: minDigestPollInterval, lastDigests: map[*hostDriver]string{}}
}

// pollOnce reports whether all running hosts that serve returned one digest.
func (p *digestPoller) pollOnce() (isAgreed bool) {
	digests := map[string]bool{}
	start := p.driver.clock.getElapsed()
	p.driver.forEachHost(func(host *hostDriver) {
		if host.getState() != running {
			return
		}
		status, err := host.daemon.Load().GetStatus()
		if err != nil || !status.IsServing() {
			return
		}
		elapsed := p.driver.clock.getElapsed() - start
		p.mutex.Lock()
		defer p.mutex.Unlock()
		digests[status.RingDigest], p.rangeCount = true, status.RangeCount
		if p.lastDigests[host] != status.RingDigest {
			p.lastDigests[host] = status.RingDigest
			p.driver.writer.Append(history.Record{
				Op: history.Digest, Host: host.name, At: start, Duration: (elapsed/digestTimeResolution + 1) * digestTimeResolution,
				Detail: &history.Detail{Status: localapi.Status{RingDigest: status.RingDigest}},
			})
		}
	})
	return len(digests) <= 1
}

// pollUntilAgreed returns false at deadline or when ctx ends. Agreement among
// local hosts proves nothing in a multi-machine run, which always polls on.
func (p *digestPoller) pollUntilAgreed(ctx context.Context, deadline history.Microseconds) bool {
	d := p.driver
	start := time.Now()
	minInterval := max(p.minInterval, time.Duration(len(d.listHosts()))*digestPollSpacing)
	for {
		sweepStart, isLastSweep := time.Now(), d.clock.getElapsed() >= deadline
		if p.pollOnce() && !d.config.Cluster.IsMultiMachine() {
			return true
		}
		interval := max(minInterval, min(time.Since(start)/20, maxDigestPollInterval))
		if isLastSweep || !sleepFor(ctx, interval-time.Since(sweepStart)) {
			return false
		}
	}
}

// pollDigestsContinuously serves runs whose partitions are injected from
// outside, at times that the driver does not know.
func (d *Driver) pollDigestsContinuously() {
	poller := d.newDigestPoller()
	d.clock.sleepUntil(d.ctx, history.FromTraceTime(d.header.MeasureFrom))
	for sleepFor(d.ctx, maxDigestPollInterval) {
		poller.pollOnce()
	}
}

// observeConvergence runs after a heal. Under load the digests may never be
// equal at one time, so it then records the rings twice, which lets the checker
// tell a lasting disagreement from changes in transit.
func (d *Driver) observeConvergence(ctx context.Context) {
	poller, deadline := d.newDigestPoller(), d.clock.getElapsed()+history.ConvergenceDeadline
	if d.config.TimesRecords {
		// The records time the heal, so the digests only confirm it.
		poller.minInterval = maxDigestPollInterval
		if !sleepFor(ctx, timedHealPollDelay) {
			return
		}
	}
	if poller.pollUntilAgreed(ctx, deadline) || d.config.Cluster.IsMultiMachine() {
		return
	}
	for _, delay := range []time.Duration{0, history.StableDisagreement.Duration()} {
		if sleepFor(ctx, delay) {
			d.recordRings(poller.rangeCount, maxRecordedRangeCount)
		}
	}
}

// recordRings hashes the rings of as many evenly spaced hosts as the cost
// allows, and records distinct rings until rangeBudget ranges are used up.
func (d *Driver) recordRings(rangeCount, rangeBudget int) {
	hosts := d.listHosts()
	var selected []*hostDriver
	for index := 0; index < len(hosts); index += 1 + len(hosts)*rangeCount/maxFetchedRangeCount {
		selected = append(selected, hosts[index])
	}
	var mutex sync.Mutex
	isRecorded := map[string]bool{}
	runConcurrently(selected, func(host *hostDriver) {
		host.recordRing(func(ringHash string) bool {
			mutex.Lock()
			defer mutex.Unlock()
			if isRecorded[ringHash] || len(isRecorded)*rangeCount >= rangeBudget {
				return false
			}
			isRecorded[ringHash] = true
			return true
		})
	})
}
