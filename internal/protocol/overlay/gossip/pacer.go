package gossip

import "time"

// burstDuration is the size of a pacer's token bucket, as time at the rate under lasting load.
const burstDuration = 8 * time.Second

// pace holds the intervals between the frames of a stream, in a short burst and under lasting load.
type pace struct{ burstInterval, loadInterval time.Duration }

func (p pace) scaleBy(factor float64) pace {
	return pace{time.Duration(factor * float64(p.burstInterval)), time.Duration(factor * float64(p.loadInterval))}
}

// pacer is a token bucket for one stream of frames. A frame after a pause leaves at once.
type pacer struct {
	// nextAt is the earliest time of the next frame.
	nextAt time.Duration
	// refilledAt is when the bucket is full again.
	refilledAt time.Duration
}

func (p *pacer) recordFrame(now time.Duration, intervals pace) {
	p.refilledAt = min(max(p.refilledAt, now), now+burstDuration) + intervals.loadInterval
	p.nextAt = max(now+intervals.burstInterval, p.refilledAt-burstDuration)
}
