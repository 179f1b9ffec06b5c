package refill

import (
	"slices"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/env"
	"ringlet/internal/protocol/refill/transfer"
)

// recipientInterval limits a publisher to 100 messages a second, whatever the number of its recipients.
const recipientInterval = 10 * time.Millisecond

// publishTiming says when a publisher sends a change.
type publishTiming struct {
	// interval is the least time between two updates.
	interval time.Duration
	// A small change waits until the counts have been constant for quietTime, or for maxDelay.
	quietTime, maxDelay time.Duration
}

var (
	hostTiming = publishTiming{100 * time.Millisecond, 4 * time.Second, 20 * time.Second}
	// siteTiming has a longer interval than groupTiming, because each site total crosses the links between sites many times.
	groupTiming = publishTiming{50 * time.Millisecond, 2 * time.Second, 20 * time.Second}
	siteTiming  = publishTiming{150 * time.Millisecond, time.Second, 20 * time.Second}
	// totalsTiming is that of the totals, which go to every host.
	totalsTiming = publishTiming{200 * time.Millisecond, 2500 * time.Millisecond, 10 * time.Second}
)

// publisher sends inventories when they change.
type publisher struct {
	host   *transfer.Host
	timing publishTiming
	build  func() []inventory
	// send returns the number of recipients.
	send func([]inventory) int
	task *env.Task

	sent, observed []inventory
	// allowedAt is the earliest time of the next update.
	allowedAt time.Duration
	// changedAt is when observed last changed, and dueAt the latest time for an unsent change.
	changedAt, dueAt time.Duration
	// isOutdated means that one recipient has got different counts since sent.
	isOutdated bool
}

func newPublisher(host *transfer.Host, timing publishTiming, build func() []inventory, send func([]inventory) int) *publisher {
	if host.Pool != block.DefaultPool {
		timing.quietTime, timing.maxDelay = poolDelayFactor*timing.quietTime, poolDelayFactor*timing.maxDelay
	}
	p := &publisher{host: host, timing: timing, build: build, send: send, allowedAt: env.DistantPast, dueAt: env.DistantFuture}
	p.task = env.NewTask(host, p.publishInventories)
	return p
}

// buildInventories strips the offers of a resuming host, which is busy, has outdated tables,
// and is probably suspended without knowing it. A search still finds its space.
func (p *publisher) buildInventories() []inventory {
	current := p.build()
	if p.host.Network.IsResuming() {
		for index := range current {
			current[index] = current[index].stripOffer()
		}
	}
	return current
}

// publishInventories must follow every change of the inventories.
func (p *publisher) publishInventories() {
	now := p.host.Now()
	if now < p.allowedAt {
		p.task.ScheduleWithin(p.allowedAt - now)
		return
	}
	current := p.buildInventories()
	if !slices.Equal(current, p.observed) {
		p.observed, p.changedAt = current, now
	}
	if !p.isOutdated && slices.Equal(current, p.sent) {
		p.dueAt = env.DistantFuture
		return
	}
	p.dueAt = min(p.dueAt, now+p.timing.maxDelay)
	sendAt := min(p.dueAt, p.changedAt+p.timing.quietTime)
	if !p.isOutdated && now < sendAt && slices.EqualFunc(current, p.sent, p.isSmallChange) {
		p.task.ScheduleWithin(sendAt - now)
		return
	}
	p.sent, p.dueAt, p.isOutdated = current, env.DistantFuture, false
	p.allowedAt = now + max(p.timing.interval, time.Duration(p.send(current))*recipientInterval)
}

// scheduleRepeat sends the inventories again after delay, even if they have not changed.
func (p *publisher) scheduleRepeat(delay time.Duration) {
	p.isOutdated = true
	p.task.ScheduleWithin(delay)
}

// buildForOne returns the current inventories, for a message to a single recipient.
func (p *publisher) buildForOne() []inventory {
	current := p.buildInventories()
	if !slices.EqualFunc(current, p.sent, p.isSmallChange) {
		p.isOutdated = true
		p.task.ScheduleWithin(max(0, p.allowedAt-p.host.Now()))
	}
	return current
}

// attachInventory returns reply with the publisher's current inventory in each result.
func (p *publisher) attachInventory(reply func(result)) func(result) {
	return func(answer result) { reply(answer.withInventory(p.buildForOne()[0])) }
}
