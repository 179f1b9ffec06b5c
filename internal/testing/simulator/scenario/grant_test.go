package scenario

import (
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/testing/simulator"
)

func (d *transferDriver) requireBlocker(operator, target, expected *host) {
	report := d.getReport(operator, false, target.ID())
	d.Equal(reclaim.NeedsBlockers, report.Missing)
	d.Len(report.Blockers, 1)
	d.Equal(expected.ID(), report.Blockers[0].ID)
}

// grantAndDestroy cuts donor and recipient off together, grants a span, and
// reclaims the donor. It reports whether the recipient has the span.
func (d *transferDriver) grantAndDestroy(donor, recipient *host) bool {
	d.separateGroups([]*host{donor, recipient})
	d.resumeRounds()
	span := selectSpan(donor, 0)
	d.transferSpan(donor, recipient, span)
	d.RunFor(promisedTimeout)
	recipient.Claim(span.First).Wait()
	d.reclaimHost(d.a[0], donor)
	return hasAdopted(recipient, span)
}

// The recipient was suspended long ago, and is admitted again without answering a poll.
func TestGrantAfterReadmissionBlocksTheTakeover(t *testing.T) {
	runWithTransferDriver(t, 5, 0, func(d *transferDriver) {
		donor, recipient := d.a[3], d.a[4]
		d.separateGroups([]*host{recipient})
		number := getEpochNumber(donor)
		d.Heal()
		d.waitUntil("the recipient is admitted", func() bool { return recipient.Node.Membership.EligibleEpoch() >= number })
		d.True(d.grantAndDestroy(donor, recipient))
		d.requireBlocker(d.a[0], donor, recipient)
	})
}

// createMixedGenerations leaves owner cut off with site "b", and returns a span
// of it whose second half has a generation far above any that site "a" knows.
func (d *transferDriver) createMixedGenerations(owner *host) block.Span {
	low, high, target := selectSpan(owner, 0), selectSpan(owner, 1), d.b[3]
	d.True(d.transferSpan(owner, target, high))
	d.RunFor(time.Second)
	d.separateGroups(append(slices.Clone(d.b), owner))
	for range 4 {
		target.Crash()
		d.RunFor(settleTime)
		target.Start()
		d.RunFor(settleTime)
	}
	d.reclaimHost(d.b[0], target)
	newOwner := d.FindHost(owner.Node.Replica.Ring().Lookup(high.First).Owner.Node)
	d.True(d.transferSpan(newOwner, owner, high))
	d.waitUntil("the export returns", func() bool { return hasAdopted(owner, high) })
	return block.NewSpan(low.First, high.End)
}

// Two adjacent grants of very different generations are refused, and the older one is then taken over.
func TestPooledGrantsKeepTheirOwnVersions(t *testing.T) {
	runWithTransferDriver(t, 5, 4, func(d *transferDriver) {
		donor, recipient := d.a[3], d.a[4]
		span := d.createMixedGenerations(donor)
		d.Isolate(donor)
		d.True(d.transferSpan(donor, recipient, span))
		d.separateGroups([]*host{donor, recipient}, d.b)
		d.reclaimHost(d.a[0], donor)
		pooled := slices.Collect(recipient.Node.Replica.Ring().Ranges(span))
		d.Len(pooled, 2)
		d.True(pooled[0].Owner.IsPool() && pooled[1].Owner.IsPool())
	})
}

// A host coalesces next to a range with another domain's high generation, and is then taken over.
func TestCoalescingCannotOutrankATakeover(t *testing.T) {
	runWithTransferDriver(t, 4, 4, func(d *transferDriver) {
		owner := d.a[3]
		span := d.createMixedGenerations(owner)
		var isComplete bool
		owner.RunOnLoop("coalesce", func() { isComplete = owner.Node.Ownership.Coalesce() })
		d.RunFor(time.Second)
		d.reclaimHost(d.a[0], owner)
		d.False(isComplete)
		d.Less(d.a[0].Node.Replica.Ring().MaxGeneration(), d.b[0].Node.Replica.Ring().Lookup(span.End-1).Version.Generation)
	})
}

// A donor's disk hangs before a grant, and a crash loses the grant.
func TestGrantIsDurableBeforeItLeavesTheDonor(t *testing.T) {
	runScript(t, simulator.Options{FoundingVersion: replica.Version4}, func(s *script) {
		d := &transferDriver{script: s}
		d.bootstrapSites(4, 0)
		donor, recipient, span := d.a[3], d.a[0], selectSpan(d.a[3], 2)
		d.NoError(donor.AllocateNext().Wait().Err) // Syncs the earlier entries.
		donor.HangDisk()
		d.True(d.transferSpan(donor, recipient, span))
		d.RunFor(time.Second)
		donor.CrashKeeping(0)
		donor.RepairDisk()
		donor.Start()
		d.RunFor(settleTime)
		d.True(hasAdopted(donor, span))
		d.requireRecovery()
	})
}
