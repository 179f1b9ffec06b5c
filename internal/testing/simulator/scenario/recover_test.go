package scenario

import (
	"testing"
	"time"

	"ringlet/internal/testing/simulator"
)

// The voters are destroyed after they admit a host and before a round records
// it. During the first recovery its daemon is stopped, but its containers run.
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
		joiner.Crash()
		incomplete := d.b[0].Recover().Wait()
		d.RunFor(time.Second)
		d.ErrorIs(incomplete.Err, simulator.ErrRecoveryIncomplete)
		joiner.Start()
		d.NoError(d.b[0].Recover().Wait().Err)
		d.True(hasAdopted(joiner, span))
	})
}

// An import from the lost site is being exported to a third site. Its quorum write
// could complete after the takeover, so the round that settles the domain decides it.
func TestSettlingDecidesAPendingExport(t *testing.T) {
	runWithTransferDriver(t, 3, 4, func(d *transferDriver) {
		importer, recipient, span := d.b[3], d.AddHosts("c", 3)[0], selectSpan(d.a[0], 0)
		d.RunFor(settleTime)
		d.True(d.transferSpan(d.a[0], importer, span))
		d.waitUntil("the import arrives", func() bool { return hasAdopted(importer, span) })
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "writeRequest" }
		d.True(d.transferSpan(importer, recipient, span))
		simulator.DestroyHosts(d.a...)
		d.b[0].CloseUnreachableDomains().Wait()
		d.RunFor(settleTime)
		d.True(hasAdopted(recipient, span))
		d.shouldDrop = nil
		d.NoError(d.b[0].Recover().Wait().Err)
	})
}

// A survivor's export is stored by voters that do not know of the closure, and that decide it in an epoch.
func TestExportOfAClosedIdentityIsNoProofOfAnOldDisk(t *testing.T) {
	runWithTransferDriver(t, 4, 3, func(d *transferDriver) {
		survivor := d.a[3]
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "writeAcknowledgement" }
		d.True(d.transferSpan(survivor, d.b[1], selectSpan(survivor, 0)))
		d.RunFor(time.Second)
		d.separateGroups(d.a[:3])
		d.shouldDrop = nil
		d.Equal([]string{"a"}, d.b[0].CloseUnreachableDomains().Wait().Result.ClosedSites)
		d.RunFor(settleTime)
		d.Heal()
		d.NoError(d.b[0].Recover().Wait().Err)
	})
}
