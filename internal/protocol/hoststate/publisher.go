// Package hoststate publishes the facts about hosts that no epoch records: change counts, new endpoints,
// joiners, failed disks and splits. Their packages select the recipients and the message.
package hoststate

import (
	"time"

	"ringlet/internal/core/env"
)

// Publisher collects the newest value of each key, and sends them together.
type Publisher[Key comparable, Value any] struct {
	// Unsent holds the values of the next batch. A caller may delete one that a peer has published.
	Unsent map[Key]Value

	loop           env.Loop
	task           *env.Task
	interval       time.Duration
	earliestSendAt time.Duration
}

// NewPublisher returns a publisher whose calls of send are at least interval apart, and have at least one value.
// drawDelay postpones a batch until it returns 0. It is messaging.Network.DrawFloodDelay if send floods, and else nil.
func NewPublisher[Key comparable, Value any](
	loop env.Loop, interval time.Duration, drawDelay func() time.Duration, send func(map[Key]Value),
) *Publisher[Key, Value] {
	p := &Publisher[Key, Value]{Unsent: map[Key]Value{}, loop: loop, interval: interval, earliestSendAt: env.DistantPast}
	p.task = env.NewTask(loop, func() {
		var delay time.Duration
		if drawDelay != nil {
			delay = drawDelay()
		}
		if len(p.Unsent) > 0 && delay > 0 {
			p.task.Reschedule(delay)
		} else if len(p.Unsent) > 0 {
			send(p.TakeBatch())
		}
	})
	return p
}

// TakeBatch returns the unsent values, or nil, for the caller to send now. A batch starts a new interval.
func (p *Publisher[Key, Value]) TakeBatch() map[Key]Value {
	batch := p.Unsent
	if len(batch) == 0 {
		return nil
	}
	p.Unsent, p.earliestSendAt = map[Key]Value{}, p.loop.Now()+p.interval
	p.task.Cancel()
	return batch
}

// Publish sends value within delay, unless the interval or drawDelay postpones it.
func (p *Publisher[Key, Value]) Publish(key Key, value Value, delay time.Duration) {
	p.Unsent[key] = value
	p.task.ScheduleWithin(max(delay, p.earliestSendAt-p.loop.Now()))
}
