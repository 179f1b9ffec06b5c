package scenario

import (
	"slices"
	"testing"

	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

// The simulator checks every version vector against all records written so far.

func TestVectorDoesNotPassAPendingExport(t *testing.T) {
	runWithTransferDriver(t, 4, 3, func(d *transferDriver) {
		donor, exported, granted := d.a[3], selectSpan(d.a[3], 0), selectSpan(d.a[3], 2)
		d.dropMessagesFrom(donor)
		d.True(d.transferSpan(donor, d.b[2], exported))
		d.True(d.transferSpan(donor, d.a[0], granted))
		d.RunFor(settleTime)
		d.shouldDrop = nil
		d.separateGroups(d.b)
		d.waitUntil("the export completes", func() bool { return len(donor.Node.Membership.PendingExports()) == 0 })
		d.True(d.transferSpan(d.b[0], d.b[1], selectSpan(d.b[0], 0)))
		d.Heal()
		d.waitUntil("the export arrives", func() bool { return hasAdopted(d.b[2], exported) })
	})
}

// All records from before cluster version 3 share one position, which an old disk must not declare complete.
func TestRestoredDiskDoesNotCoverItsUnnumberedRecords(t *testing.T) {
	runScript(t, simulator.Options{FoundingVersion: replica.Version4}, func(s *script) {
		d := &transferDriver{script: s}
		d.bootstrapSites(4, 0)
		restored := d.a[3]
		d.True(d.transferSpan(restored, d.a[0], selectSpan(restored, 1)))
		d.RunFor(settleTime)
		image := simulator.DowngradeImage(restored.Disk.CopyImage(), replica.Version2)
		d.True(d.transferSpan(restored, d.a[0], selectSpan(restored, 3)))
		d.RunFor(settleTime)
		d.MigrateFrom(replica.Version2)
		d.RunFor(settleTime)
		restored.RestoreDisk(image)
		d.RunFor(settleTime)
		d.Positive(restored.Counters["membership.stale_state_proved"])
	})
}

// The image lacks a grant that a later record has replaced, so nothing proves it stale. Only hosts
// that are cut off have that grant's entry. It must not cover the restored host's next grant.
func TestVectorDoesNotCoverTheWritesAfterARestore(t *testing.T) {
	runWithTransferDriver(t, 7, 0, func(d *transferDriver) {
		restored, origin, recipient, witness := d.a[6], d.a[5], d.a[4], d.a[0]
		restored.Reboot() // Only a later process draws its incarnation.
		d.RunFor(settleTime)
		image, forgotten, granted := restored.Disk.CopyImage(), selectSpan(origin, 0), selectSpan(restored, 1)
		d.separateGroups(d.a[4:])
		d.passSpan(forgotten, origin, restored, recipient)
		restored.CutPower()
		d.separateGroups(d.a[4:5], d.a[5:6])
		d.passSpan(forgotten, recipient, witness)
		reply := slices.Collect(recipient.Node.Replica.Ring().Ranges(forgotten))
		witness.RunOnLoop("the donor's reply", func() { d.NoError(witness.Node.Ownership.ReceiveRecords(reply)) })

		restored.RestoreDisk(image)
		d.RunFor(settleTime)
		d.True(d.transferSpan(restored, witness, granted))
		d.RunFor(settleTime)
		d.True(d.transferSpan(origin, recipient, selectSpan(origin, 1)))
		d.Zero(restored.Counters["membership.stale_state_proved"])
	})
}
