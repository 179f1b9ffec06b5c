package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/testing/simulator"
)

// A whole site is destroyed, and the message with its last export is
// handled only after a recovery, by a recipient that is then cut off.
func TestDelayedExportIsIgnoredAfterRecovery(t *testing.T) {
	runWithTransferDriver(t, 3, 4, func(d *transferDriver) {
		donor, recipient, offset := d.a[2], d.b[3], selectSpan(d.a[2], 1).First
		var delayed *simulator.Message
		d.InterceptMessage = func(message *simulator.Message) {
			switch message.Type {
			case "claimRequest":
				// Gossip sends this grant at once, and therefore delays the export.
				d.AfterFunc(0, func() { d.transferSpan(donor, d.a[0], selectSpan(donor, 0)) })
				d.AfterFunc(time.Millisecond, message.Deliver)
			case "Grant":
				delayed = message
			default:
				d.filterMessage(message)
			}
		}
		recipient.Claim(offset)
		d.waitUntil("the export is sent", func() bool { return delayed != nil })
		simulator.DestroyHosts(d.a...)
		d.RunFor(settleTime)
		d.Equal(donor.ID(), recipient.Node.Replica.Ring().Lookup(offset).Owner)
		d.NoError(d.b[0].Recover(listIDs(d.a...)...).Wait().Err)
		d.Isolate(recipient)
		delayed.Deliver()
		d.waitForTakeover(d.b[0], donor.ID())
		d.RunFor(time.Second)
		d.Equal(donor.ID(), recipient.Node.Replica.Ring().Lookup(offset).Owner)
	})
}

// Every survivor of a lost quorum runs recover at the same time.
func TestConcurrentRecoveriesAgree(t *testing.T) {
	runWithTransferDriver(t, 5, 3, func(d *transferDriver) {
		simulator.DestroyHosts(d.a[2:]...)
		d.RunFor(settleTime)
		for _, survivor := range d.FilterHosts((*host).IsRunning) {
			survivor.Recover(listIDs(d.a[2:]...)...)
		}
		d.waitForTakeover(d.a[0], d.a[2].ID())
	})
}

// The voters are destroyed after they admit a host and before a round records
// it. During the recovery its daemon is stopped, but its containers run.
func TestRecoveryKeepsTheSpaceOfAnUnrecordedHost(t *testing.T) {
	runWithTransferDriver(t, 3, 3, func(d *transferDriver) {
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "poll" }
		joiner, span := d.AddHost("a"), selectSpan(d.b[0], 0)
		d.waitUntil("the joiner is admitted", joiner.IsServing)
		simulator.DestroyHosts(d.a...)
		d.shouldDrop = nil
		d.True(d.transferSpan(d.b[0], joiner, span))
		d.waitUntil("the export arrives", func() bool { return hasAdopted(joiner, span) })
		d.Equal(span.Count(), joiner.AllocateMany(span.Count()))
		id := joiner.ID()
		joiner.Crash()
		for _, survivor := range d.b {
			survivor.Node.Membership.SetFenceHook(func(members []*epoch.Member, done func([]hostid.ID)) {
				for _, member := range members {
					d.NotEmpty(member.Name, "the fence hook was asked about %s", member.ID)
				}
				done(nil)
			})
		}

		d.NoError(d.b[0].Recover(listIDs(d.a...)...).Wait().Err)
		d.RunFor(settleTime)
		joiner.Start()
		d.waitForTakeover(d.b[0], d.a[0].ID())
		d.Equal(id, joiner.ID())
		d.True(hasAdopted(joiner, span))
	})
}
