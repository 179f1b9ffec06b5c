package scenario

import (
	"errors"
	"testing"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// Of three voters, one loses power and one is destroyed. The first then returns with its current disk.
func TestSiteReclaimsOnceARebootedVoterRestoresItsQuorum(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		s := newScript(t, simulator.Options{Seed: seed, HasFenceHook: true})
		s.AddHosts("a", 3)
		b := s.AddHosts("b", 3)
		s.Bootstrap()
		s.RunFor(settleTime)
		b[1].CutPower()
		destroyedID := simulator.DestroyHosts(b[2])[0]
		early := s.AddHost("b")
		s.requireServing(early)
		s.NotEqual(b[0].ID().Domain, early.ID().Domain)

		b[1].Start()
		var stall error
		if !s.PollUntil(promisedTimeout, func() bool { return s.ExplainStrandedSpace() == "" }) {
			s.Positive(countOwned(b[0], destroyedID))
			stall = errors.New(s.ExplainStrandedSpace())
		}
		knownbug.ExpectFailure(t, "N218", stall, "is not retired in epoch")
		late := s.AddHost("b")
		s.requireServing(late)
		s.Equal(b[0].ID().Domain, late.ID().Domain)

		s.NoError(b[0].Recover().Wait().Err)
		s.waitForTakeover(b[0], destroyedID)
		s.requireRecovery()
	}
}

func TestSiteReclaimsAVoterThatIsDestroyedSoonAfterAnotherHasRebooted(t *testing.T) {
	runScript(t, simulator.Options{HasFenceHook: true}, func(s *script) {
		hosts := s.AddHosts("a", 3)
		s.Bootstrap()
		s.RunFor(settleTime)
		hosts[1].Reboot()
		s.True(s.RunUntil(promisedTimeout, hosts[1].IsServing))
		s.RunFor(time.Second)
		s.waitForTakeover(hosts[0], simulator.DestroyHosts(hosts[2])[0])
		s.requireRecovery()
	})
}

// runWithPermanentGap runs steps on a site of seven hosts, after one of its three voters has rebooted
// while another, destroyedID, was destroyed. members holds the running hosts that are no voters.
func runWithPermanentGap(t *testing.T, steps func(d *transferDriver, members []*host, destroyedID hostid.ID)) {
	runScript(t, simulator.Options{MaxVoterCount: 3}, func(s *script) {
		d := &transferDriver{script: s}
		d.bootstrapSites(7, 3)
		listVoters := func(observer *host) []*host {
			return d.FilterHosts(func(member *host) bool {
				return member.IsRunning() && getEpoch(observer, observer.ID()).Voters.Contains(member.ID().Node)
			})
		}
		voters := listVoters(d.a[0])
		destroyedID := simulator.DestroyHosts(voters[1])[0]
		voters[0].Reboot()
		d.RunFor(promisedTimeout)
		d.True(getEpoch(voters[2], destroyedID).HasGap())
		steps(d, excludeHosts(d.a, append(listVoters(voters[2]), voters[1])...), destroyedID)
		d.shouldDrop = nil
		d.NoError(voters[2].Recover().Wait().Err)
		d.requireRecovery()
	})
}

func TestGapDelaysNoHostThatHasAnsweredSince(t *testing.T) {
	runWithPermanentGap(t, func(d *transferDriver, members []*host, destroyedID hostid.ID) {
		// A leave needs the refill messages.
		d.InterceptMessage = func(message *simulator.Message) { message.Deliver() }
		operator, leaverID := members[0], members[1].ID()
		d.Equal(reclaim.NeedsRecovery, d.getReport(operator, true, destroyedID).Missing)
		d.NoError(members[1].Leave().Wait().Err)
		d.waitForTakeover(operator, leaverID)
		laterID := simulator.DestroyHosts(members[2])[0]
		d.Equal(reclaim.NeedsNothing, d.getReport(operator, true, laterID).Missing)
		d.waitForTakeover(operator, laterID)

		// The hosts' last changes cause one more round after a minute.
		d.RunFor(time.Minute + settleTime)
		number := getEpochNumber(operator)
		d.RunFor(10 * promisedTimeout)
		d.Equal(number, getEpochNumber(operator))
		d.True(getEpoch(operator, destroyedID).HasState(destroyedID, epoch.Fenced))
	})
}

func TestAnswerInAGapBringsTheWholeRing(t *testing.T) {
	runWithPermanentGap(t, func(d *transferDriver, members []*host, _ hostid.ID) {
		kinds := make(map[messaging.Kind]bool)
		d.shouldDrop = func(message *simulator.Message) bool {
			if isAnswer(message) && message.From == members[0] {
				kinds[message.Kind] = true
			}
			return false
		}
		countBefore := members[0].Counters["membership.poll_answered_without_ring"]
		d.reclaimHost(members[0], members[1])
		d.True(kinds[messaging.KindRingAnswerBatch])
		d.Equal(countBefore, members[0].Counters["membership.poll_answered_without_ring"])
	})
}

func TestAnswerInAGapBringsPendingExports(t *testing.T) {
	runWithPermanentGap(t, func(d *transferDriver, members []*host, _ hostid.ID) {
		span := selectSpan(members[0], 0)
		d.shouldDrop = func(message *simulator.Message) bool { return message.Kind == messaging.KindWriteRequest }
		d.True(d.transferSpan(members[0], d.b[0], span))
		d.reclaimHost(members[0], members[1])
		withheld := getEpoch(members[0], members[0].ID()).ListWithheldExports()
		d.Len(withheld, 1)
		d.Equal(span, withheld[0].Records[0].Span)
		// No voter has stored the export, so only the answer can have brought it to the takeover.
		d.reclaimHost(members[2], members[0])
		d.waitUntil("the export arrives", func() bool { return hasAdopted(d.b[0], span) })
	})
}

// The donor cannot tell the joiner from a host whose admission a restored voter has lost.
func TestTransferInAGapToAHostWithoutARowIsAnExport(t *testing.T) {
	runWithPermanentGap(t, func(d *transferDriver, members []*host, _ hostid.ID) {
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "poll" }
		joiner, span := d.AddHost("a"), selectSpan(members[0], 0)
		d.waitUntil("the joiner is admitted", joiner.IsServing)
		d.True(d.transferSpan(members[0], joiner, span))
		d.waitUntil("the span arrives", func() bool { return hasAdopted(joiner, span) })
		d.Equal(ring.Export, joiner.Node.Replica.Ring().Lookup(span.First).Kind())
	})
}

// For every host but the joiner, this history equals one reboot and one death, however many witnesses there are.
func TestNoWitnessRevealsAnAdmissionThatARestoredVoterHasLost(t *testing.T) {
	runWithTransferDriver(t, 3, 3, func(d *transferDriver) {
		restored, donor, witnesses := d.a[0], d.a[1], append([]*host{d.a[2]}, d.b...)
		restoredID, image := restored.ID(), restored.Disk.CopyImage()
		d.Isolate(witnesses...)
		joiner, span := d.admitWithoutRound()
		d.NoError(joiner.Claim(span.First).Wait().Err)
		restored.CutPower()
		donorID := simulator.DestroyHosts(donor)[0]
		d.ReplaceCuts(func() { d.Isolate(joiner) })
		restored.RestoreDisk(image)
		d.RunFor(promisedTimeout)
		d.NoError(restored.Node.CheckConfirmed())
		d.Equal(restoredID, restored.ID())
		for _, witness := range witnesses {
			d.False(witness.Node.Replica.HasMember(joiner.ID().Node))
			d.Equal(donorID, witness.Node.Replica.Ring().Lookup(span.First).Owner)
		}
		d.declareDestroyed(restored, donorID)
		d.RunFor(settleTime)
		d.separateGroups()
		d.NoError(d.b[0].Recover().Wait().Err)
		d.True(hasAdopted(joiner, span))
	})
}

func TestHostThatWasAdmittedUnderAGapIsReclaimed(t *testing.T) {
	runWithTransferDriver(t, 3, 3, func(d *transferDriver) {
		d.shouldDrop = func(message *simulator.Message) bool { return message.Type == "poll" }
		joiner := d.AddHost("a")
		d.waitUntil("the joiner is admitted", joiner.IsServing)
		simulator.DestroyHosts(d.a[2])
		d.a[1].Reboot()
		d.shouldDrop = nil
		d.RunFor(promisedTimeout)
		operator, joinerID, span := d.a[0], joiner.ID(), selectSpan(d.a[0], 0)
		d.True(getEpoch(operator, joinerID).HasGapAt(joinerID.Epoch))
		d.True(d.transferSpan(operator, joiner, span))
		d.waitUntil("the span arrives", func() bool { return hasAdopted(joiner, span) })

		simulator.DestroyHosts(joiner)
		d.Equal(reclaim.NeedsNothing, d.getReport(operator, true, joinerID).Missing)
		d.waitForTakeover(operator, joinerID)
		d.NoError(operator.Recover().Wait().Err)
		d.requireRecovery()
	})
}
