package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

// The image lacks two grants. The recipient of one is cut off, and the other has been
// passed on, so no reachable record has the restored host as its author.
func TestRestoredSurvivorDetectsAGrantThatWasPassedOn(t *testing.T) {
	runWithTransferDriver(t, 7, 3, func(d *transferDriver) {
		restored, visible, hidden := d.a[0], selectSpan(d.a[0], 0), selectSpan(d.a[0], 2)
		image := restored.Disk.CopyImage()
		d.passSpan(visible, restored, d.a[1], d.a[3])
		simulator.DestroyHosts(d.a[3:]...)
		d.separateGroups([]*host{restored, d.a[2]})
		d.passSpan(hidden, restored, d.a[2])
		restored.CutPower()
		d.separateGroups(d.a[2:3])
		d.Equal([]string{"a"}, d.b[0].CloseUnreachableDomains().Wait().Result.ClosedSites)
		restored.RestoreOldDisk(image)
		d.RunFor(settleTime)
		d.NotNil(restored.Successor)
		restored.Destroy()
		d.Heal()
		d.NoError(d.b[0].Recover().Wait().Err)
	})
}

// passSpan transfers span from each host of chain to the next, and lets gossip spread each record.
func (d *transferDriver) passSpan(span block.Span, chain ...*host) {
	for index, recipient := range chain[1:] {
		d.True(d.transferSpan(chain[index], recipient, span))
		d.RunFor(time.Second)
	}
}

// One voter holds an export that the image lacks. The site has no quorum until the restored host is confirmed.
// The export predates cluster version 4, or else that voter would prove the image stale.
func TestExportThatARestoredHostHasLostIsNeverDecided(t *testing.T) {
	runAtVersion(t, replica.Version4, 3, 3, func(d *transferDriver) {
		restored, span := d.a[0], selectSpan(d.a[0], 0)
		image := restored.Disk.CopyImage()
		d.a[2].CutPower()
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "writeAcknowledgement" }
		d.True(d.transferSpan(restored, d.b[0], span))
		d.RunFor(100 * time.Millisecond)
		d.Positive(d.a[1].Counters["membership.write_stored"])
		restored.CutPower()
		d.shouldDrop = nil
		d.MigrateFrom(replica.Version3)
		d.RunFor(time.Minute)
		restored.RestoreOldDisk(simulator.DowngradeImage(image, replica.Version3))
		d.waitUntil("the restored host serves", restored.IsServing)
		d.NoError(restored.Claim(span.First).Wait().Err)
		d.RunFor(promisedTimeout)

		// A round without the restored host would decide an export that a voter still holds.
		d.a[2].Start()
		d.separateGroups([]*host{restored})
		d.True(hasAdopted(restored, span))
	})
}

// The round that omits the export changes no row, but must be followed by one after which the export expires.
func TestLostExportExpiresInAnIdleSite(t *testing.T) {
	runAtVersion(t, replica.Version4, 4, 3, func(d *transferDriver) {
		restored, span := d.a[0], selectSpan(d.a[0], 0)
		image := restored.Disk.CopyImage()
		d.shouldDrop = func(message *simulator.Message) bool {
			return message.Type == "writeAcknowledgement" || isAnswer(message)
		}
		d.True(d.transferSpan(restored, d.b[0], span))
		d.RunFor(100 * time.Millisecond)
		restored.CutPower()
		d.MigrateFrom(replica.Version3)
		d.RunFor(settleTime)
		restored.RestoreOldDisk(simulator.DowngradeImage(image, replica.Version3))
		d.waitUntil("the restored host serves", restored.IsServing)
		d.NoError(restored.Claim(span.First).Wait().Err)
		d.shouldDrop = nil
		d.RunFor(promisedTimeout)
		d.separateGroups([]*host{restored})
		d.True(hasAdopted(restored, span))
	})
}

// A crash loses the donor's merge of a completed export, which only its recipient has.
func TestRoundDecidesAnExportThatIsPendingAgainAfterACrash(t *testing.T) {
	runScript(t, simulator.Options{FoundingVersion: replica.Version4}, func(s *script) {
		d := &transferDriver{script: s}
		d.bootstrapSites(4, 4)
		donor, recipient, span := d.a[3], d.b[3], selectSpan(d.a[3], 0)
		d.Isolate(recipient)
		d.True(d.transferSpan(donor, recipient, span))
		exports := donor.Node.Membership.PendingExports()
		d.waitUntil("the export completes", func() bool { return len(donor.Node.Membership.PendingExports()) == 0 })
		recipient.RunOnLoop("the donor's reply", func() { d.NoError(recipient.Node.Ownership.ReceiveRecords(exports)) })
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "writeRequest" && message.From == donor }
		donor.CrashKeeping(0)
		donor.Start()
		d.NotEmpty(donor.Node.Membership.PendingExports())
		d.AddHost("a") // Its rounds make the stored writes expire.
		d.RunFor(settleTime)
		d.reclaimHost(d.a[0], donor)
		d.requireRecovery()
	})
}
