package refill

import (
	"math"
	"time"

	"ringlet/internal/core/allocator"
)

const (
	// maxReserve is an idle host's low watermark while space is plentiful. It
	// lasts 128 ms at 500 starts a second.
	maxReserve = 64
	// maxBurstWatermark is how far burstLeadTime can raise the low watermark.
	maxBurstWatermark = 96
	burstLeadTime     = 400 * time.Millisecond
	// minLeadTime is the demand that the low watermark covers at any rate.
	minLeadTime = 25 * time.Millisecond
	// slowGrantLeadCount is the number of consecutive slow grants that the low watermark covers.
	slowGrantLeadCount = 8
	// burstWindow and sustainedWindow are the time constants of the two rate averages.
	burstWindow     = 100 * time.Millisecond
	sustainedWindow = 5 * time.Second
	// maxIdleRequestCount limits a request that no measured demand justifies.
	maxIdleRequestCount = 512
)

// demand holds exponentially weighted averages of the allocations per second.
type demand struct {
	burstRate, sustainedRate float64
	createdCount             uint64
	observedAt               time.Duration
}

// addSample assumes that the allocations since the last sample were evenly spaced.
func (d *demand) addSample(now time.Duration, createdCount uint64) {
	elapsed := max(now-d.observedAt, time.Nanosecond).Seconds()
	rate := float64(createdCount-d.createdCount) / elapsed
	d.burstRate -= (rate - d.burstRate) * math.Expm1(-elapsed/burstWindow.Seconds())
	d.sustainedRate -= (rate - d.sustainedRate) * math.Expm1(-elapsed/sustainedWindow.Seconds())
	d.createdCount, d.observedAt = createdCount, now
}

// predictCount returns the allocations to expect within horizon at the burst rate.
func (d *demand) predictCount(horizon time.Duration) int { return int(d.burstRate * horizon.Seconds()) }

// countRecent returns about the number of allocations in the last sustainedWindow.
func (d *demand) countRecent() int { return int(d.sustainedRate * sustainedWindow.Seconds()) }

// observeDemand samples the allocator and returns its counts.
func (s *Supply) observeDemand() allocator.Counts {
	counts := s.local.Counts()
	s.demand.addSample(s.environment.Now(), counts.Created)
	return counts
}

// computeReserve returns the low watermark of an idle host in a domain with
// meanFreeCount free addresses per host. Reserves shrink as space becomes scarce.
func computeReserve(meanFreeCount int) int { return min(max(meanFreeCount/6, 1), maxReserve) }

// computeRetainedCount returns what an idle donor keeps. The margin above the
// reserve keeps a donation from causing the donor's own refill.
func computeRetainedCount(meanFreeCount int) int { return computeReserve(meanFreeCount) * 5 / 4 }

// computeLowWatermark returns the free count below which the host asks for space.
func (s *Supply) computeLowWatermark() int {
	// With under two free addresses per host, even a reserve of one only moves them around.
	reserve := min(computeReserve(s.getOwnTotals().computeMeanFree()), s.sumTotals().computeMeanFree()/2)
	return max(
		reserve,
		min(s.demand.predictCount(burstLeadTime), maxBurstWatermark, 8*reserve),
		s.demand.predictCount(max(minLeadTime, 2*s.refill.latency)),
	) + s.computeSlowGrantMargin()
}

// computeSlowGrantMargin returns what slow grants add to the low watermark. The
// bound keeps a host from starving its peers in a nearly full block.
func (s *Supply) computeSlowGrantMargin() int {
	return min(int(s.demand.sustainedRate*slowGrantLeadCount*s.refill.excessLatency.Seconds()), 2*s.sumTotals().computeMeanFree())
}

// computeRefillSize returns how far above the low watermark a request aims. Few
// large grants cost less gossip and fewer ranges than many small ones, but a
// host that asks for much more than the mean starves its peers.
func (s *Supply) computeRefillSize(meanFreeCount int) int {
	idleCount := min(meanFreeCount/2, maxIdleRequestCount, max(int(s.state.Plan().Size()/256), maxReserve))
	burstCount := min(max(s.demand.predictCount(time.Second), s.demand.countRecent()), 2*meanFreeCount)
	return max(idleCount, burstCount, s.demand.countRecent()/4)
}
