package refill

import (
	"math"
	"time"

	"ringlet/internal/core/env"
	"ringlet/internal/protocol/refill/transfer"
)

const (
	// maxReserve is an idle host's low watermark while space is plentiful. It
	// lasts 128 ms at 500 starts a second.
	maxReserve = 64
	// maxActiveReserve is the least low watermark of a host with recent starts, also in a nearly full block.
	maxActiveReserve = 2
	// maxWithheldCount is what one urgent order leaves to an idle donor.
	maxWithheldCount = 4
	// burstLeadTime can raise the low watermark to maxBurstWatermark, and to maxBurstRatio times the site's mean.
	maxBurstWatermark = 144
	maxBurstRatio     = 2.5
	burstLeadTime     = 400 * time.Millisecond
	// While space is plentiful, the low watermark covers stallLeadTime of sustained
	// demand, for a first grant from a slow disk.
	stallLeadTime     = 6 * time.Second
	maxStallWatermark = 3 * maxReserve
	// urgentLeadTime is how long before exhaustion a host may take its peers' reserves.
	urgentLeadTime = 200 * time.Millisecond
	// minOrderInterval is the least demand that an order covers beyond the low watermark, whatever the site's mean.
	minOrderInterval = 50 * time.Millisecond
	// slowGrantLeadCount is the number of consecutive slow grants that the low watermark covers.
	slowGrantLeadCount = 8
	// burstWindow and sustainedWindow are the time constants of two rate averages.
	burstWindow     = 100 * time.Millisecond
	sustainedWindow = 5 * time.Second
	// maxBacklogRatio limits the estimate of unread requests, as a multiple of the site's mean free count.
	maxBacklogRatio = 5
	// minExtraRequiredCount keeps a host with a small low watermark from ordering at each start.
	minExtraRequiredCount = 2
	// The low watermark rises by turnoverShare of the releases of about the last turnoverWindow,
	// up to maxReserve. So a host whose containers replace each other uses no address twice in that time.
	turnoverWindow = 10 * time.Second
	turnoverShare  = 0.6
	// minFastBurstRate is in starts per second.
	minFastBurstRate = 100
	// minRetainedMargin is what a donor keeps above a small low watermark.
	minRetainedMargin = 4
	// maxIdleRequestCount limits a request that no measured demand justifies.
	maxIdleRequestCount = 512
)

// startRates holds exponentially weighted averages of the allocations per second.
type startRates struct {
	burst, lastSecond, sustained float64
}

// addSample assumes that count allocations were evenly spaced over elapsed.
func (s *startRates) addSample(elapsed time.Duration, count uint64) {
	seconds := max(elapsed, time.Nanosecond).Seconds()
	rate := float64(count) / seconds
	s.burst -= (rate - s.burst) * math.Expm1(-seconds/burstWindow.Seconds())
	s.lastSecond -= (rate - s.lastSecond) * math.Expm1(-seconds)
	s.sustained -= (rate - s.sustained) * math.Expm1(-seconds/sustainedWindow.Seconds())
}

// predictCount returns the allocations to expect within horizon at the burst rate.
func (s *startRates) predictCount(horizon time.Duration) int {
	return int(s.computeBurstRate() * horizon.Seconds())
}

// computeBurstRate omits the weight of one start, which is no evidence of a burst.
func (s *startRates) computeBurstRate() float64 { return max(0, s.burst-1/burstWindow.Seconds()) }

// isActive reports whether the host has had a start within a few times burstWindow.
func (s *startRates) isActive() bool { return s.burst >= 1 }

// predictUrgentCount returns the allocations to expect within urgentLeadTime, or within minOrderInterval after one batch of starts.
func (s *startRates) predictUrgentCount() int {
	return max(s.predictCount(minOrderInterval), min(s.predictCount(urgentLeadTime), s.countRecent()/2))
}

// countRecent returns about the number of allocations in the last sustainedWindow.
func (s *startRates) countRecent() int { return int(s.sustained * sustainedWindow.Seconds()) }

// shortage describes what the host lacks at one instant. Negative counts are a surplus.
type shortage struct {
	freeCount int
	// missingCount is what the waiters and the low watermark need together.
	missingCount int
	// urgentCount is what the waiters and the next urgentLeadTime need.
	urgentCount int
	// extraCount and extraUrgentCount are what an order adds to these counts, so
	// that the next start does not cause another.
	extraCount, extraUrgentCount int
	// extraRequiredCount is the part of extraCount that may come in CIDRs below minClass.
	extraRequiredCount, minClass int
	waiterCount                  int
	// isFastBurst means that the low watermark lasts only a few times minOrderTimeout.
	isFastBurst bool
	// isReplacement is order.IsReplacement.
	isReplacement bool
	longestWait   time.Duration
}

// demand sizes the host's reserve and its orders, from its start rate and its site's free space.
type demand struct {
	host     *transfer.Host
	sender   *transfer.Sender
	budget   *retryBudget
	election *election
	// pool is nil for the default pool.
	pool *poolRole
	// sites are the last totals that a matchmaker has sent.
	sites        siteTotals
	rates        startRates
	createdCount uint64
	observedAt   time.Duration
	// backlogCount estimates the starts that a pause has left in the socket, until backlogEnd.
	backlogCount int
	backlogEnd   time.Duration
	// deferredCount is allocator.Counts.Deferred at the last sample.
	deferredCount int
	// heldCount and delayedCount are the allocations, and the free addresses in their reuse delay, at the last sample.
	heldCount, delayedCount int
	// recentReleaseCount decays with turnoverWindow.
	recentReleaseCount float64
	// suspectsCutUntil is RequestTimeout after the last order that has told the host of silent donors.
	suspectsCutUntil time.Duration
}

// sampleRate samples the start rate, and returns the count of free addresses that are neither pinned nor deferred.
func (d *demand) sampleRate() int {
	counts, now := d.host.ViewSpace().Counts(), d.host.Now()
	// The count of a named pool restarts when that pool is removed, and its market can outlast the removal.
	d.createdCount = min(d.createdCount, counts.Created)
	if d.pool != nil && counts.Created > d.createdCount {
		d.pool.usedAt = now
	}
	d.updateBacklog(now, int(counts.Created-d.createdCount))
	d.rates.addSample(now-d.observedAt, counts.Created-d.createdCount)
	releaseCount := max(0, int(counts.Created-d.createdCount)+d.heldCount-counts.Held)
	d.recentReleaseCount = d.recentReleaseCount*math.Exp(-(now-d.observedAt).Seconds()/turnoverWindow.Seconds()) + float64(releaseCount)
	d.heldCount, d.delayedCount = counts.Held, counts.Free-counts.Pinned-counts.Deferred-counts.Ready
	d.createdCount, d.deferredCount, d.observedAt = counts.Created, counts.Deferred, now
	return counts.Free - counts.Pinned - counts.Deferred
}

// updateBacklog lets the first order after a pause cover the starts that the host has not
// read yet. On a saturated machine there may be no time for a second order.
func (d *demand) updateBacklog(now time.Duration, createdCount int) {
	// A host with recent starts takes a sample at least twice in each sustainedWindow.
	if elapsed := now - d.observedAt; elapsed > sustainedWindow && d.rates.countRecent() > 0 {
		// The average is about half of the rate of a burst that began a few seconds earlier.
		expectedCount := 2 * d.rates.sustained * elapsed.Seconds()
		d.backlogCount = int(min(expectedCount, maxIdleRequestCount, maxBacklogRatio*d.estimateMeanFree()))
		d.backlogEnd = now + RequestTimeout
	}
	if d.backlogCount -= createdCount; now >= d.backlogEnd {
		d.backlogCount = 0
	}
}

// estimateMeanFree returns the free addresses per host of the own site. Without
// totals it assumes that the block is three quarters full.
func (d *demand) estimateMeanFree() float64 {
	if d.pool != nil {
		return d.limitMeanFree(d.estimateSiteMean())
	}
	return d.estimateSiteMean()
}

func (d *demand) estimateSiteMean() float64 {
	if len(d.sites) == 0 {
		return float64(d.host.ViewSpace().Size()) / float64(d.host.CountMembers()) / 4
	}
	own := d.sites.findInventory(d.host.Member.Self().Domain).computeMeanFree()
	// A site without space still needs reserves if the others have plenty.
	return max(own, d.sites.sumInventories().computeMeanFree()/2)
}

// computeLowWatermark returns the free count below which the host asks for space.
// Each term is bounded by the site's mean, so that no host starves its peers.
func (d *demand) computeLowWatermark() int {
	if !d.usesPool() {
		return 0
	}
	mean, rates := d.estimateMeanFree(), d.rates
	reserve, activeReserve := d.computeIdleReserve(mean), d.computeActiveReserve(mean)
	// One batch of starts measures as a high rate, so only their count justifies more than the mean.
	burstReserve := min(rates.computeBurstRate()*burstLeadTime.Seconds(), maxBurstWatermark, maxBurstRatio*mean, max(mean, float64(rates.countRecent())))
	stallReserve := min(min(rates.burst, rates.sustained)*stallLeadTime.Seconds(), maxStallWatermark, mean/2)
	if rates.lastSecond*stallLeadTime.Seconds() > 2*maxStallWatermark {
		// The reserve could not cover half of a stall, and would only use up the site's large CIDRs.
		stallReserve = min(stallReserve, maxStallWatermark/2)
	}
	// Serving a long queue measures as thousands of starts a second, just when the latency is highest.
	roundTripReserve := max(rates.burst*(minOrderInterval/2).Seconds(), min(rates.burst*2*d.budget.latency.Seconds(), 2*mean))
	slowGrantMargin := min(rates.sustained*slowGrantLeadCount*d.budget.excessLatency.Seconds(), mean)
	// A start normally takes a deferred address instead of waiting for a grant, so their replacements must come ahead of demand.
	replacementReserve := min(float64(d.deferredCount), maxStallWatermark, mean)
	turnoverMargin := min(turnoverShare*d.recentReleaseCount, float64(d.delayedCount), 2*d.estimateSurplusMean(), maxReserve)
	return int(max(reserve, replacementReserve, burstReserve, activeReserve, stallReserve, roundTripReserve) + slowGrantMargin + turnoverMargin)
}

// CountRetained returns the free addresses that only urgent demand can take from the
// host. The margin keeps a donation from causing the donor's own refill.
func (d *demand) CountRetained() int {
	d.sampleRate()
	if d.sender.IsRetiring {
		return 0
	}
	lowWatermark := d.computeLowWatermark()
	margin := max(lowWatermark/4, min(int(d.estimateSurplusMean()/2), minRetainedMargin*min(lowWatermark, 1)))
	if d.pool != nil && d.usesPool() {
		// A matchmaker collects the addresses of a host that retains none.
		lowWatermark = max(lowWatermark, 1)
	}
	return lowWatermark + margin + d.rates.predictCount(burstLeadTime)
}

// countWithheld returns the part of freeCount that not even an urgent order can take, so that the
// host's next starts do not wait. Repeated orders can still take all addresses of an idle host.
func (d *demand) countWithheld(freeCount int) int {
	return max(d.countWithheldForBurst(), min(freeCount/2, int(d.estimateMeanFree()/4), maxWithheldCount))
}

// countWithheldForBurst is the part of countWithheld that the host keeps from an exhaustive order too.
func (d *demand) countWithheldForBurst() int {
	// A host that withheld more than its urgent watermark could starve one that bursts beside it.
	return max(d.rates.predictCount(minOrderInterval), min(d.rates.predictUrgentCount(), d.computeLowWatermark()/2))
}

// computeExtraCount returns how far above the low watermark an order aims. Few
// large grants cost less gossip and fewer ranges than many small ones, but a
// host that asks for much more than the mean starves its peers.
func (d *demand) computeExtraCount() int {
	mean := int(d.estimateSurplusMean())
	idleCount := min(mean/2, maxIdleRequestCount, max(int(d.host.ViewSpace().Size()/256), maxReserve))
	// Past starts are highest when a burst ends, so they lift a host only to the mean.
	recentCount := min(d.rates.countRecent(), mean-d.computeLowWatermark())
	if d.rates.burst >= minFastBurstRate {
		// The average lags the rate of a burst that has just begun.
		recentCount = max(recentCount, maxBurstWatermark)
	}
	burstCount := min(max(d.rates.predictCount(burstLeadTime), recentCount), mean)
	return max(idleCount, burstCount, d.rates.predictCount(minOrderInterval))
}

func (d *demand) measureShortage(waiterCount int, longestWait time.Duration) shortage {
	freeCount := d.sampleRate()
	if d.sender.IsRetiring {
		// The host orders only for the requests that wait.
		return shortage{
			freeCount: freeCount, waiterCount: waiterCount, longestWait: longestWait,
			missingCount: waiterCount - freeCount, urgentCount: waiterCount - freeCount,
		}
	}
	lowWatermark, queuedCount := d.computeLowWatermark(), max(waiterCount, d.backlogCount)
	counts, urgentWatermark := d.host.ViewSpace().Counts(), d.rates.predictUrgentCount()
	if counts.HasDeferral {
		// The peers may have only deferred addresses too, which no other order gets.
		urgentWatermark = d.rates.predictCount(burstLeadTime)
	}
	urgentWatermark = min(urgentWatermark, lowWatermark/2)
	if lowWatermark > 0 && d.rates.isActive() {
		urgentWatermark = max(urgentWatermark, 1)
	}
	urgentCount := queuedCount + urgentWatermark - freeCount
	if !counts.AwaitsGrants {
		urgentCount -= d.deferredCount
	}
	// Until the first scan and its search end, a granted address that the log has once released stays gated, and would cause another order.
	if counts.IsUnscanned {
		lowWatermark = max(0, lowWatermark-counts.Gated)
	} else {
		lowWatermark = max(0, lowWatermark-counts.Unsearched)
	}
	return shortage{
		freeCount: freeCount, waiterCount: waiterCount, longestWait: longestWait,
		missingCount: queuedCount + lowWatermark - freeCount, extraCount: d.computeExtraCount(),
		extraRequiredCount: max(min(lowWatermark, int(d.estimateMeanFree()))/2, minExtraRequiredCount), minClass: selectMinClass(d.estimateMeanFree()),
		isFastBurst: d.rates.burst >= minFastBurstRate, isReplacement: counts.Deferred+counts.Pinned > freeCount,
		urgentCount: urgentCount, extraUrgentCount: d.rates.predictCount(minOrderInterval / 2),
	}
}

// predictNextChange returns the loop time at which the inventory may have changed
// without an event, because a rate has decayed or a reuse delay has ended.
func (d *demand) predictNextChange() time.Duration {
	counts := d.host.ViewSpace().Counts()
	switch {
	case d.rates.isActive():
		return d.host.Now() + 2*burstWindow
	case d.host.Now() < d.suspectsCutUntil:
		return d.suspectsCutUntil
	case (counts.IsUnscanned && counts.Gated > 0) || counts.Unsearched > 0 || counts.Ready+counts.Pinned+counts.Deferred < counts.Free || d.rates.countRecent() > 0:
		return d.host.Now() + sustainedWindow/2
	}
	return env.DistantFuture
}
