package scenario

import (
	"math"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/ownership"
	"ringlet/internal/testing/simulator"
)

// settleTime is long enough for a cut to be noticed, for new links to
// synchronize and for the resulting rounds to finish.
const settleTime = 12 * time.Second

// transferDriver is a script that makes every transfer itself, because all refill
// messages are dropped, and that can stop a round of site "a" before its decision.
//
// These scripts also run against mutants. They assert outcomes only at the end,
// so that a removed rule shows as a violation and not as an unexpected step.
type transferDriver struct {
	*script
	a, b []*host
	// shouldDrop, if not nil, selects membership messages to drop.
	shouldDrop func(*simulator.Message) bool
	// No epoch of site "a" after epochLimit is decided.
	epochLimit uint32
	isStalled  bool
}

// runWithTransferDriver bootstraps sites "a" and "b" with the given sizes and runs steps.
func runWithTransferDriver(t *testing.T, firstSiteSize, secondSiteSize int, steps func(*transferDriver)) {
	runAtVersion(t, replica.MaxVersion, firstSiteSize, secondSiteSize, steps)
}

// runAtVersion is runWithTransferDriver for a cluster that is founded at version.
func runAtVersion(t *testing.T, version replica.Version, firstSiteSize, secondSiteSize int, steps func(*transferDriver)) {
	runScript(t, simulator.Options{FoundingVersion: version}, func(s *script) {
		d := &transferDriver{script: s}
		d.bootstrapSites(firstSiteSize, secondSiteSize)
		steps(d)
		s.requireRecovery()
	})
}

func (d *transferDriver) bootstrapSites(firstSiteSize, secondSiteSize int) {
	d.a, d.b, d.epochLimit = d.AddHosts("a", firstSiteSize), d.AddHosts("b", secondSiteSize), math.MaxUint32
	d.InterceptMessage = d.filterMessage
	d.Bootstrap()
	d.RunFor(settleTime)
}

func (d *transferDriver) filterMessage(message *simulator.Message) {
	switch isAudit := message.Kind == messaging.KindAuditPoll || message.Kind == messaging.KindAuditReport; {
	case !message.Kind.IsCausal() && !isAudit && message.Kind != messaging.KindWitnessRequest, d.shouldDrop != nil && d.shouldDrop(message):
	case message.Type == "acceptance" && getEpochNumber(message.To) >= d.epochLimit:
		d.isStalled = true
	default:
		message.Deliver()
	}
}

// getEpochNumber returns the newest epoch of site "a" that observer knows.
func getEpochNumber(observer *host) uint32 {
	for _, newest := range observer.Node.Replica.Epochs() {
		if newest.Site == "a" {
			return newest.Number
		}
	}
	return 0
}

// stallRoundAfter runs until the voters have accepted the successor of epoch
// number. Its value is then fixed, but no host learns it until resumeRounds.
func (d *transferDriver) stallRoundAfter(number uint32) {
	d.epochLimit, d.isStalled = number, false
	d.waitUntil("a round proposes", func() bool { return d.isStalled })
	d.RunFor(100 * time.Millisecond)
}

func (d *transferDriver) resumeRounds() { d.epochLimit = math.MaxUint32 }

// separateGroups replaces all cuts: each group reaches only itself, and so do the other hosts.
func (d *transferDriver) separateGroups(groups ...[]*host) {
	d.ReplaceCuts(func() {
		for _, group := range groups {
			d.Isolate(group...)
		}
	})
	d.RunFor(settleTime)
}

func (d *transferDriver) dropMessagesFrom(sender *host) {
	d.shouldDrop = func(message *simulator.Message) bool { return message.From == sender }
}

// selectSpan returns the index-th span of four usable addresses that owner has adopted.
func selectSpan(owner *host, index uint32) block.Span {
	space := owner.Node.Allocator.CopySpace()
	space.Ready.Or(&space.Deferred.Bitmap)
	first := space.Ready.Minimum() + 4*index
	return block.NewSpan(first, first+4)
}

// transferSpan starts a grant or an export, and reports whether the donor's rules allowed it.
func (d *transferDriver) transferSpan(donor, recipient *host, span block.Span) bool {
	description, _ := recipient.Node.Ownership.DescribeSelf()
	return d.transferSpanTo(donor, description, span)
}

func (d *transferDriver) transferSpanTo(donor *host, recipient ownership.Recipient, span block.Span) (isAllowed bool) {
	donor.RunOnLoop("transfer", func() {
		isAllowed = donor.Node.Ownership.Transfer([]block.Span{span}, recipient, func(ring.Records) {}) == span.Count()
	})
	return isAllowed
}

// reclaimHost destroys target, declares that on operator, and lets the rounds run.
func (d *transferDriver) reclaimHost(operator, target *host) {
	id := target.ID()
	target.Destroy()
	d.declareDestroyed(operator, id)
	d.RunFor(settleTime)
}

func hasAdopted(owner *host, span block.Span) bool {
	return owner.Node.Allocator.CountOwned(span) == span.Count()
}

// hideExport destroys site "a" after an export to recipient has reached only carrier,
// which then goes down. It then runs recover, which must wait for carrier.
func (d *transferDriver) hideExport(carrier, recipient *host) block.Span {
	donor, span := d.a[2], selectSpan(d.a[2], 0)
	d.separateGroups(append([]*host{carrier}, d.a...))
	d.True(d.transferSpan(donor, recipient, span))
	d.RunFor(settleTime)
	d.NoError(carrier.AllocateNext().Wait().Err)
	carrier.CutPower()
	simulator.DestroyHosts(d.a...)
	d.Heal()
	d.RunFor(settleTime)
	d.b[0].Recover().Wait()
	d.RunFor(settleTime)
	return span
}
