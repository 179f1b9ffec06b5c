package main

import (
	"math"
	"time"
)

const (
	// Stalls are log-normal, with a median of 6 ms and a p99 of 130 ms, like the fdatasync probes of journal/where-the-time-went.md.
	stallSigma        = 1.3
	meanStallDuration = 15 * time.Millisecond
	// maxBurstStallDuration applies to a bursting host, whose local starts bypass the event loop and so would not stall with it.
	maxBurstStallDuration = 40 * time.Millisecond
	maxStealShare         = 0.65
)

// startStalls stalls member at random. The hosts' shares of stolen time are exponentially distributed around stealShare.
func (r *replay) startStalls(member *host) {
	if r.stealShare <= 0 {
		return
	}
	random := r.cluster.Random
	share := min(r.stealShare*random.ExpFloat64(), maxStealShare)
	meanInterval := min(float64(meanStallDuration)*(1-share)/share, float64(time.Hour))
	var scheduleStall func(after time.Duration)
	scheduleStall = func(after time.Duration) {
		r.cluster.AfterFunc(after+time.Duration(meanInterval*random.ExpFloat64()), func() {
			duration := time.Duration(float64(meanStallDuration) * math.Exp(stallSigma*(random.NormFloat64()-stallSigma/2)))
			if member.isBursting {
				duration = min(duration, maxBurstStallDuration)
			}
			member.Stall(duration)
			scheduleStall(duration)
		})
	}
	scheduleStall(0)
}
