package gossip

import "time"

const (
	// loadFactor is the ratio of a pacer's interval under lasting load to its least interval.
	loadFactor = 10
	// burstDuration is the size of a pacer's token bucket, as time at the rate under lasting load.
	burstDuration = 8 * time.Second
)

// pacer is a token bucket for one stream of frames. A frame after a pause leaves at once, those of a
// short burst minInterval apart, and those of a lasting load loadFactor times that.
type pacer struct {
	// nextAt is the earliest time of the next frame.
	nextAt time.Duration
	// refilledAt is when the bucket is full again.
	refilledAt time.Duration
}

func (p *pacer) recordFrame(now, minInterval time.Duration) {
	p.refilledAt = min(max(p.refilledAt, now), now+burstDuration) + loadFactor*minInterval
	p.nextAt = max(now+minInterval, p.refilledAt-burstDuration)
}
