package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/testing/simulator"
)

// An operator declares a running host destroyed, before and after it has noticed that its disk is hung or full.
func TestHostWithAFailedDiskIsNotReclaimed(t *testing.T) {
	for name, failDisk := range map[string]func(*host){"hung": (*host).HangDisk, "full": (*host).BreakDisk} {
		t.Run(name, func(t *testing.T) {
			runScript(t, simulator.Options{}, func(s *script) {
				a, b := s.AddHosts("a", 4), s.AddHosts("b", 3)
				s.Bootstrap()
				s.RunFor(settleTime)
				failed, id := a[3], a[3].ID()
				failDisk(failed)
				failed.RunOnLoop("raise the barrier", func() { s.NoError(failed.Node.Replica.SetFlags(replica.ImportComplete, replica.Local)) })
				early := s.getReport(a[0], true, id)
				s.RunFor(time.Minute)
				late := s.getReport(b[0], true, id)
				s.RunFor(time.Minute)
				s.True(early.IsRefused && late.IsRefused)
				s.Equal(reclaim.NeedsStorage, late.Missing)
				s.Contains(b[1].Node.Reclaimer.ListUnreachableHosts()[0].Explanation, "storage failed")
				s.Empty(failed.Node.Reclaimer.ListUnreachableHosts())
				s.Empty(failed.Node.Reclaimer.ListMissingQuorums())

				// Once the machine is really gone, the evidence counts.
				failed.Destroy()
				s.RunFor(settleTime)
				s.declareDestroyed(a[0], id)
				s.requireRecovery()
			})
		})
	}
}

// The inventory lists a machine ID as destroyed that a stopped host of another site
// has too. It still lists it after the destroyed host has been reclaimed.
func TestSharedMachineIDIsNoEvidence(t *testing.T) {
	runScript(t, simulator.Options{HasFenceHook: true}, func(s *script) {
		a, stopped := s.AddHosts("a", 3), s.AddHosts("b", 4)[3]
		s.Bootstrap()
		s.RunFor(settleTime)
		destroyed := s.AddHost("a")
		destroyed.Config.MachineID = stopped.Config.MachineID
		s.RunFor(settleTime)
		s.Contains(a[0].Node.Reclaimer.ListNotices()[0], stopped.String())
		stopped.Crash()
		s.ReportedMachineIDs[destroyed.Config.MachineID] = true
		s.declareDestroyed(a[0], simulator.DestroyHosts(destroyed)...)
		s.AddHost("b") // Each epoch of the site makes its hosts select anew whom to ask about.
		s.RunFor(2 * time.Minute)
		stopped.Start()
		s.requireRecovery()
	})
}

// Every host of a site leaves, and the voters that it has borrowed are destroyed together.
func TestHostJoinsASiteWithoutMembersOrVoters(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a, closed := s.AddHosts("a", 7), s.AddHosts("b", 1)[0]
		s.Bootstrap()
		s.RunFor(settleTime)
		id := closed.ID()
		s.NoError(closed.Leave().Wait().Err)
		s.RunFor(settleTime)
		voters := getEpoch(a[0], id).Voters
		lost := simulator.DestroyHosts(s.FindHost(voters[0].Node), s.FindHost(voters[1].Node))
		s.RunFor(promisedTimeout)
		survivors := s.FilterHosts((*host).IsRunning)
		missing := survivors[0].Node.Reclaimer.ListMissingQuorums()
		s.SetSeeds(survivors...)
		joiner := s.AddHost("b")
		if !s.RunUntil(promisedTimeout, joiner.IsServing) {
			s.ReportViolation(simulator.Liveness, "%s cannot join", joiner)
		}
		s.Contains(missing, "b")
		s.RunFor(settleTime)
		s.Empty(joiner.Node.Reclaimer.ListMissingQuorums())
		s.declareDestroyed(joiner, lost...)
		s.True(s.WaitForQuiescence(5 * time.Minute))
		s.NoError(s.FindHost(voters[2].Node).Leave().Wait().Err)
	})
}

// A restored image has a pending export, which the peers hold joined to a later export that the image lacks.
// From cluster version 3, their sequences keep the two apart, so both exports precede a migration from version 2.
func TestPendingExportDoesNotExplainAnAdjacentExport(t *testing.T) {
	runScript(t, simulator.Options{FoundingVersion: replica.Version4}, func(s *script) {
		d := &transferDriver{script: s}
		d.bootstrapSites(4, 4)
		donor, id := d.a[3], d.a[3].ID()
		recipient, _ := d.b[3].Node.Ownership.DescribeSelf()
		d.b[3].Crash()
		d.dropMessagesFrom(donor)
		d.True(d.transferSpanTo(donor, recipient, selectSpan(donor, 0)))
		d.waitUntil("the export is durable", func() bool { return donor.Disk.CountUnsynced() == 0 })
		d.NotEmpty(donor.Node.Membership.PendingExports())
		image := simulator.DowngradeImage(donor.Disk.CopyImage(), replica.Version2)
		d.shouldDrop = nil
		d.True(d.transferSpanTo(donor, recipient, selectSpan(donor, 0)))
		d.RunFor(settleTime)
		d.MigrateFrom(replica.Version2)
		d.RunFor(settleTime)
		donor.RestoreDisk(image)
		d.RunFor(settleTime)
		d.NotNil(donor.Successor)
		d.b[3].Start()
		donor.Destroy()
		d.declareDestroyed(d.a[0], id)
		d.requireRecovery()
	})
}
