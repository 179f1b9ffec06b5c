package schedule

import (
	"time"

	"ringlet/internal/testing/simulator"
)

// triggerCounters are the protocol events at which faults are aimed.
var triggerCounters = []string{
	"ownership.grants_written", "ownership.grants_written", "ownership.exports_written", "ownership.exports_written",
	"ownership.ranges_adopted", "ownership.coalesces_written", "ownership.grants_pooled",
	"membership.poll_answered", "membership.proposal_sent", "membership.proposal_received", "membership.epoch_decided",
	"membership.write_stored", "membership.export_acknowledged", "membership.identity_created", "membership.admitted",
	"bootstrap.init_voted", "membership.left", "recovery.closures_added", "membership.identity_closed", "membership.release_sent", "overlay.messages_held",
}

// waitForTrigger runs until a random protocol event happens on any host, which
// becomes the focus. It stops at once, before the event's entries are durable,
// or slightly later, when its frames have reached some peers but not all.
func (r *run) waitForTrigger() {
	names := [...]string{drawElement(r, triggerCounters), drawElement(r, triggerCounters), drawElement(r, triggerCounters)}
	sumCounters := func(host *simulator.Host) (sum uint64) {
		for _, name := range names {
			sum += host.Counters[name]
		}
		return sum
	}
	baselines := make(map[*simulator.Host]uint64, len(r.Hosts))
	for _, host := range r.Hosts {
		baselines[host] = sumCounters(host)
	}
	r.AfterHostEvent = func(host *simulator.Host) {
		if sumCounters(host) != baselines[host] {
			r.focus = host
		}
	}
	hasFired := r.RunUntil(r.maxGap, func() bool { return r.focus != nil })
	r.AfterHostEvent = nil
	if !hasFired {
		return
	}
	r.focus.Tracef("trigger: one of %v", names)
	r.focus.Counters.Increment("schedule.trigger")
	if r.Random.IntN(2) == 0 {
		r.RunFor(r.drawDuration(r.focus.Disk.SyncLatency, 4*r.focus.Disk.SyncLatency))
	}
}

// interruptTransfer makes a donor transfer an address, cuts it off the moment the
// record exists, usually with the recipient, and often has it reclaimed.
func (r *run) interruptTransfer() {
	recipient := r.drawHost()
	r.focus = nil
	donor := r.drawHost()
	if donor == recipient || !donor.IsRunning() || donor.Node.Allocator.Counts().Free == 0 {
		return
	}
	space := donor.Node.Allocator.CopySpace()
	space.Ready.Or(&space.Delayed.Bitmap)
	space.Ready.Or(&space.Pinned.Bitmap)
	// The daemon refuses an address of a block that it does not know yet.
	if !recipient.IsRunning() || space.Ready.IsEmpty() || space.Ready.Minimum() >= recipient.Node.Replica.Plan().Size() {
		return
	}
	recipient.Claim(space.Ready.Minimum())
	name := drawChoice(r.Random, "refill.grants_sent", "claims.granted")
	baseline := donor.Counters[name]
	if !r.RunUntil(time.Second, func() bool { return donor.Counters[name] > baseline }) {
		return
	}
	r.ReplaceCuts(func() { r.Isolate(donor, drawChoice(r.Random, donor, recipient, recipient, r.drawHost())) })
	r.RunFor(r.drawDuration(50*time.Millisecond, 10*time.Second))
	if r.Random.IntN(3) == 0 {
		r.ReplaceCuts(func() { r.Isolate(donor, recipient) })
		r.RunFor(r.drawDuration(time.Second, 3*time.Second))
	}
	if r.isRemovable(donor) && r.Random.IntN(3) > 0 {
		r.destroyHost(donor)
		r.declareEvidence(r.survivor)
		r.RunFor(r.drawDuration(time.Second, 10*time.Second))
	}
}
