package scenario

import (
	"slices"
	"testing"

	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

// The simulator checks every checkpoint against the ring of its wave.

func TestExportThatCompletesAfterALaterGrantCrossesAHealedSplit(t *testing.T) {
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

// A daemon at cluster version 4 pulls by a version vector, which must never cover a record that it lacks.
func TestWritesAtVersion4HaveDistinctSequences(t *testing.T) {
	runScript(t, simulator.Options{FoundingVersion: replica.Version4}, func(s *script) {
		d := &transferDriver{script: s}
		d.bootstrapSites(4, 3)
		donor, positions := d.a[3], map[[2]uint32]bool{}
		for index, recipient := range []*simulator.Host{d.a[0], d.b[2], d.a[1]} {
			donor.Reboot()
			d.RunFor(settleTime)
			span := selectSpan(donor, uint32(2*index))
			d.True(d.transferSpan(donor, recipient, span))
			written := donor.Node.Replica.Ring().Lookup(span.First)
			if pending := donor.Node.Membership.PendingExports(); len(pending) > 0 {
				written = pending[0].Register
			}
			d.NotZero(written.Sequence)
			positions[[2]uint32{written.Incarnation, written.Sequence}] = true
			d.RunFor(settleTime)
		}
		d.Len(positions, 3)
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
// that are cut off have seen that grant. They must still receive the restored host's next one.
func TestWritesAfterARestoreReachHostsThatKnowTheForgottenOnes(t *testing.T) {
	runWithTransferDriver(t, 7, 0, func(d *transferDriver) {
		restored, origin, recipient, witness := d.a[6], d.a[5], d.a[4], d.a[0]
		restored.Reboot()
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
		d.Heal()
		d.waitUntil("the grant arrives", func() bool {
			return origin.Node.Replica.Ring().Lookup(granted.First).Owner.Node == witness.Node.Peer().Node
		})
	})
}
