package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/testing/simulator"
)

// The coordinator is paused or destroyed after each of its events in the
// rounds of a reclaim. A paused one resumes after the others have finished.
func TestInterruptedCoordinatorCausesOneTakeover(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*host){"pause": (*host).Pause, "destroy": (*host).Destroy} {
		t.Run(name, func(t *testing.T) {
			eventCount := 0
			defer func() { t.Logf("the last interruption followed %d events", eventCount) }()
			for !interruptCoordinator(newScript(t, simulator.Options{CIDR: "10.32.0.0/27"}), interrupt, eventCount) {
				eventCount++
			}
		})
	}
}

// interruptCoordinator reports whether the takeover was complete before the interruption.
func interruptCoordinator(s *script, interrupt func(*host), eventCount int) (isComplete bool) {
	a := s.AddHosts("a", 5)
	s.Bootstrap()
	id, offset := a[4].ID(), selectSpan(a[4], 0).First
	a[4].Destroy()
	s.RunFor(settleTime)
	coordinator := s.FindHost(getEpoch(a[0], id).Voters[0].Node)
	operator := excludeHosts(a, coordinator)[0]
	takeovers := make(map[ring.Register]bool)
	for _, observer := range a {
		observer.Node.Replica.Subscribe(func(change replica.Change) {
			for _, record := range change.Changed {
				if record.Kind() == ring.Takeover && record.Contains(offset) {
					takeovers[record.Register] = true
				}
			}
		})
	}
	operator.Reclaim(true, id)
	s.waitUntil("the round starts", func() bool { return coordinator.Counters["membership.round_for_evidence"] > 0 })
	s.AfterHostEvent = func(current *host) {
		if current == coordinator {
			eventCount--
		}
	}
	s.waitUntil("the interruption is due", func() bool { return eventCount <= 0 || countOwned(operator, id) == 0 })
	isComplete = countOwned(operator, id) == 0
	interrupt(coordinator)
	s.waitForTakeover(operator, id)
	coordinator.Resume()
	s.RunFor(settleTime)
	s.Len(takeovers, 1)
	if coordinator.IsDestroyed() {
		s.declareDestroyed(operator, coordinator.ID())
	}
	s.requireRecovery()
	return isComplete
}

// 50 hosts are destroyed an hour, and the evidence for each comes ten minutes late.
func TestLaterFailuresDoNotBlockEarlierOnes(t *testing.T) {
	t.Parallel()
	const interval, awaitingCount = time.Hour / 50, 8
	s := newScript(t, simulator.Options{HasFenceHook: true, EvidenceDelay: 10 * time.Minute})
	a := s.AddHosts("a", 4)
	s.Bootstrap()
	var ids []hostid.ID
	for index := range 2 * awaitingCount {
		target := s.Hosts[len(s.Hosts)-1]
		ids = append(ids, target.ID())
		target.Destroy()
		s.AddHost("a")
		s.RunFor(interval)
		if index >= awaitingCount {
			s.waitForTakeover(a[0], ids[index-awaitingCount])
		}
	}
}

// The one host that reports a grant reaches only the coordinator. The
// coordinator is destroyed, and rebooted voters finish its round.
func TestAcceptedValueKeepsItsCheckpoint(t *testing.T) {
	runWithTransferDriver(t, 7, 0, func(d *transferDriver) {
		donor, recipient, span := d.a[5], d.a[6], selectSpan(d.a[5], 0)
		d.True(d.grantAndDestroy(donor, recipient))
		coordinator := d.FindHost(getEpoch(d.a[0], donor.ID()).Voters[0].Node)
		voters := excludeHosts(d.a[:5], coordinator)
		d.ReplaceCuts(func() { d.Partition(voters, []*host{recipient}) })
		d.stallRoundAfter(getEpochNumber(coordinator))
		d.Isolate(recipient)
		coordinator.Destroy()
		for _, voter := range voters {
			voter.CrashKeeping(0)
			voter.Start()
		}
		d.resumeRounds()
		d.waitForTakeover(voters[0], donor.ID())
		d.reclaimHost(voters[0], coordinator)
		d.Positive(d.SumCounters()["membership.accepted_value_proposed"])
		d.Equal(recipient.ID(), voters[0].Node.Replica.Ring().Lookup(span.First).Owner)
	})
}

// A host answers a poll and is destroyed. The evidence arrives before that round is decided.
func TestEarlierAnswerDoesNotRefuteEvidence(t *testing.T) {
	runWithTransferDriver(t, 5, 3, func(d *transferDriver) {
		target, operator, isPublished := d.a[4], d.b[0], false
		d.AddHost("a")
		d.stallRoundAfter(1)
		target.Destroy()
		d.RunFor(settleTime) // The operator's host may report the target as unreachable, in a notice without evidence.
		d.shouldDrop = func(message *simulator.Message) bool {
			isPublished = isPublished || (message.Type == "notice" && message.From == operator)
			return false
		}
		operator.Reclaim(true, target.ID())
		d.waitUntil("the evidence is published", func() bool { return isPublished })
		d.resumeRounds()
		d.waitUntil("the round is decided", func() bool { return getEpochNumber(d.a[0]) > 1 })
		d.True(getEpoch(d.a[0], target.ID()).HasState(target.ID(), epoch.Active))
		d.waitForTakeover(d.a[0], target.ID())
	})
}

// The voters of a site leave one after another, down to the last.
func TestLeavingVotersKeepTheQuorum(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		for _, leaving := range a[1:] {
			id := leaving.ID()
			s.NoError(leaving.Leave().Wait().Err)
			s.waitForTakeover(a[0], id)
		}
		s.requireRecovery()
	})
}

// A paused coordinator's proposal arrives after the voters have promised a
// competitor that proposes another value, and both then collect their replies.
func TestOvertakenProposalIsRejected(t *testing.T) {
	runWithTransferDriver(t, 5, 0, func(d *transferDriver) {
		var proposals []*simulator.Message
		d.shouldDrop = func(message *simulator.Message) bool {
			if message.Type == "proposal" {
				proposals = append(proposals, message)
			}
			return message.Type == "proposal" || (message.Type == "poll" && len(proposals) > 0 && message.To == proposals[0].From)
		}
		d.AddHost("a")
		d.waitUntil("a coordinator proposes", func() bool { return len(proposals) == len(d.a) })
		first := proposals[0].From
		first.Pause()
		d.waitUntil("a competitor proposes", func() bool { return len(proposals) == 2*len(d.a)-1 })
		first.Resume()
		for _, proposal := range proposals {
			if proposal.From == first || proposal.To != first {
				proposal.Deliver()
			}
		}
		d.RunFor(100 * time.Millisecond)
		d.Zero(first.Counters["membership.epoch_decided"])
	})
}

// A range is taken over in one site, exported, and taken over in another site
// after the same number of epochs.
func TestTakeoversOfTwoSitesGetDifferentGenerations(t *testing.T) {
	runWithTransferDriver(t, 4, 4, func(d *transferDriver) {
		span := selectSpan(d.b[3], 0)
		d.reclaimHost(d.b[0], d.b[3])
		first := d.a[0].Node.Replica.Ring().Lookup(span.First)
		d.True(d.transferSpan(d.FindHost(first.Owner.Node), d.a[3], span))
		d.RunFor(settleTime)
		d.reclaimHost(d.a[0], d.a[3])
		d.Greater(d.a[0].Node.Replica.Ring().Lookup(span.First).Version.Generation, first.Version.Generation)
	})
}

// Rounds fail for minutes for lack of a quorum. After healing, each one has to
// wait for a destroyed member while new admissions prompt the other voters.
func TestRoundsRecoverFromALongBackoff(t *testing.T) {
	runWithTransferDriver(t, 5, 0, func(d *transferDriver) {
		d.a[4].Destroy()
		d.separateGroups(d.a[:2])
		d.RunFor(5 * time.Minute)
		d.Heal()
		d.AfterFunc(3*time.Second, func() { d.a[0].Reclaim(true, d.a[4].ID()) })
		for index := range 10 {
			d.AfterFunc(time.Duration(index)*3*time.Second, func() { d.AddHost("a") })
		}
		d.waitForTakeover(d.a[0], d.a[4].ID())
		d.RunFor(promisedTimeout)
	})
}

// Two voters are split, and each has a joiner that needs a round.
func TestHalfOfTheVotersDecideNothing(t *testing.T) {
	runWithTransferDriver(t, 2, 0, func(d *transferDriver) {
		number, joiners := getEpochNumber(d.a[0]), d.AddHosts("a", 2)
		d.separateGroups([]*host{d.a[0], joiners[0]})
		d.RunFor(time.Minute)
		d.Equal(number, getEpochNumber(d.a[0]))
		d.Equal(number, getEpochNumber(d.a[1]))
	})
}
