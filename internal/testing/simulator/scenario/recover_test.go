package scenario

import (
	"fmt"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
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

// A survivor's export is stored by voters that do not know of the closure. At version 5 they publish it in an epoch,
// which reaches the survivor after the closure. At version 6 they withhold it.
func TestExportOfAClosedIdentityIsNoProofOfAnOldDisk(t *testing.T) {
	t.Parallel()
	for _, version := range []replica.Version{replica.Version5, replica.MaxVersion} {
		t.Run(fmt.Sprintf("version %d", version), func(t *testing.T) {
			runAtVersion(t, version, 4, 3, func(d *transferDriver) {
				survivor, closedID, span := d.a[3], d.a[3].ID(), selectSpan(d.a[3], 0)
				hasExport := func(observer *host) bool {
					record := observer.Node.Replica.Ring().Lookup(span.First)
					return record.Author == closedID && record.Owner == d.b[1].ID()
				}
				d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "writeAcknowledgement" }
				d.True(d.transferSpan(survivor, d.b[1], span))
				d.RunFor(time.Second)
				d.separateGroups(d.a[:3])
				d.shouldDrop = nil
				d.Equal([]string{"a"}, d.b[0].CloseUnreachableDomains().Wait().Result.ClosedSites)
				d.RunFor(settleTime)
				d.Equal(version == replica.Version5, hasExport(d.a[0]))
				d.False(hasExport(survivor))
				d.Heal()
				d.RunFor(settleTime)
				d.Empty(survivor.Node.Membership.StaleReason())
				d.NoError(d.b[0].Recover().Wait().Err)
			})
		})
	}
}

// recoverWithIdentities runs recover in site b, with an inventory that lists each stopped host by its identity.
func (d *transferDriver) recoverWithIdentities() error {
	return d.b[0].RecoverWith(simulator.RecoverOptions{ListMachines: d.ListMachinesWithIdentities, Timeout: time.Minute}).Wait().Err
}

// deliverLateTransfer gives recipient the last frame of a destroyed author, which transfers span to it.
func (d *transferDriver) deliverLateTransfer(author hostid.ID, recipient *host, span block.Span) {
	register := ring.Register{Version: recipient.Node.Replica.Ring().Lookup(span.First).Version.Next(), Owner: recipient.ID(), Author: author}
	if author.Domain == register.Owner.Domain {
		register.AuthorEpoch = 1
	}
	recipient.RunOnLoop("late frame", func() {
		d.NoError(recipient.Node.Ownership.ReceiveRecords(ring.Records{{Span: span, Register: register}}))
	})
}

// Only a host in repair has the lost site's last export, and it has not answered since the closure.
func TestReleaseAwaitsAMemberThatIsListedByItsIdentity(t *testing.T) {
	runWithTransferDriver(t, 3, 5, func(d *transferDriver) {
		// The rounds of this admission confirm every row.
		d.AddHost("b")
		d.RunFor(settleTime)
		span := d.hideExport(d.b[4], d.b[4])
		d.ErrorIs(d.recoverWithIdentities(), simulator.ErrRecoveryIncomplete)
		d.b[4].Start()
		d.NoError(d.recoverWithIdentities())
		d.True(hasAdopted(d.b[4], span))
	})
}

// The lost site's last export arrives after its recipient has acknowledged the closure. The recipient then loses power.
func TestExportThatArrivesAfterTheClosureIsNotAdopted(t *testing.T) {
	runWithTransferDriver(t, 3, 4, func(d *transferDriver) {
		recipient, span := d.b[3], selectSpan(d.a[0], 0)
		donorID := simulator.DestroyHosts(d.a...)[0]
		d.b[0].CloseUnreachableDomains().Wait()
		d.RunFor(settleTime)
		d.Isolate(recipient)
		d.deliverLateTransfer(donorID, recipient, span)
		d.NoError(recipient.AllocateNext().Wait().Err)
		recipient.CutPower()
		d.NoError(d.recoverWithIdentities())
		recipient.Start()
	})
}

// A host of site c has imported a range from the lost site, granted it, and been retired, all unseen. Its
// grant arrives during the takeover in site b, while site c is cut off.
func TestRefusedGrantIsNotTakenOverBeforeTheRelease(t *testing.T) {
	runWithTransferDriver(t, 3, 5, func(d *transferDriver) {
		c, span := d.AddHosts("c", 4), selectSpan(d.a[0], 0)
		d.RunFor(settleTime)
		d.reclaimHost(c[0], c[3])
		simulator.DestroyHosts(d.a...)
		d.b[0].Recover()
		d.waitUntil("the release is sent", func() bool { return d.b[0].Counters["membership.release_sent"] > 0 })
		d.IsolateSite("c")
		d.deliverLateTransfer(c[3].ID(), c[1], span)
		d.RunFor(settleTime)
		d.True(c[0].Node.Replica.Ring().Lookup(span.First).Owner.IsPool())
		d.Heal()
		d.NoError(d.b[0].Recover().Wait().Err)
	})
}
