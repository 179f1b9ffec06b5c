package scenario

import (
	"fmt"
	"testing"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/platform/wakeup"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/runtime/routes"
	"ringlet/internal/runtime/routes/feed"
	"ringlet/internal/testing/simulator"
)

// runWithLargeSites founds sites "a" and "b" of four and three hosts, which count as large. Each has finished a round.
func runWithLargeSites(t *testing.T, options simulator.Options, steps func(s *script, a, b []*host)) {
	options.LargeSiteMemberCount = 3
	runScript(t, options, func(s *script) {
		a, b := s.AddHosts("a", 4), s.AddHosts("b", 3)
		s.Bootstrap()
		a, b = append(a, s.AddHost("a")), append(b, s.AddHost("b"))
		s.requireServing(a[4], b[3])
		s.RunFor(settleTime)
		steps(s, a, b)
	})
}

// addPartialHost adds a host to site "a", which gets no answer to any query after its first.
func (s *script) addPartialHost() *host {
	members, joiner := s.FilterHosts((*host).IsRunning), s.AddHost("a")
	s.waitUntil("the joiner has member tables", func() bool { return joiner.IsRunning() && joiner.Node.Replica.Genesis() != nil })
	for _, member := range members {
		member.IgnoreQueries()
	}
	return joiner
}

func (s *script) answerQueries() {
	for _, running := range s.FilterHosts((*host).IsRunning) {
		running.AnswerQueries()
	}
}

func lacksOwners(observer *host) bool { return countOwned(observer, hostid.ID{}) > 0 }

func TestJoinerServesBeforeItHasTheRing(t *testing.T) {
	runWithLargeSites(t, simulator.Options{IsMigrated: true}, func(s *script, _, b []*host) {
		held, free := b[0].AllocateNext().Wait().Result, selectSpan(b[1], 2).First
		joiner := s.addPartialHost()
		startedAt := s.Now()
		s.NoError(joiner.AllocateNext().Wait().Err)
		s.Less(s.Now()-startedAt, 20*time.Millisecond)
		for range 2 {
			s.True(lacksOwners(joiner))
			s.Len(joiner.Node.Replica.Epochs(), 1)
			s.ErrorContains(joiner.CheckFleet().Wait().Err, "still fetching")
			s.ErrorContains(joiner.Leave().Wait().Err, "still fetching")
			s.ErrorContains(joiner.Reclaim(true, b[0].ID()).Wait().Err, "still fetching")
			s.ErrorIs(joiner.Claim(held).Wait().Err, allocator.ErrNotOwned)
			s.NoError(joiner.AllocateNext().Wait().Err)
			joiner.Crash()
			joiner.Start()
		}
		s.answerQueries()
		joiner.Crash() // Its queries are lost.
		joiner.Start()
		s.ErrorIs(joiner.Claim(held).Wait().Err, allocator.ErrAddressInUse)
		s.NoError(joiner.Claim(free).Wait().Err)
		s.False(joiner.Node.Replica.IsPartial())
		s.requireRecovery()
	})
}

func TestJoinerStaysPartialAfterACrashAtAnyPointOfItsFetch(t *testing.T) {
	runWithLargeSites(t, simulator.Options{}, func(s *script, _, _ []*host) {
		joiner := s.AddHost("a")
		s.waitUntil("the joiner has the ring", func() bool { return joiner.IsServing() && !joiner.Node.Replica.IsPartial() })
		joiner.Destroy()
		for lastSequence := uint64(1); lastSequence <= joiner.Disk.LastSequence(); lastSequence++ {
			crashed := s.AddHost("a")
			s.RunUntil(time.Second, func() bool { return crashed.Disk.LastSequence() >= lastSequence })
			crashed.CrashKeeping(max(0, crashed.Disk.CountUnsynced()-int(crashed.Disk.LastSequence()-min(lastSequence, crashed.Disk.LastSequence()))))
			crashed.Start()
			state := crashed.Node.Replica
			s.True(state.Genesis() == nil || state.IsPartial() || !lacksOwners(crashed), "after entry %d", lastSequence)
			s.waitUntil("the joiner has the ring", func() bool { return crashed.IsServing() && !crashed.Node.Replica.IsPartial() })
			s.False(lacksOwners(crashed))
			s.NoError(crashed.Leave().Wait().Err)
		}
	})
}

func TestPartialHostInstallsRoutesOnlyOnceItHasTheRing(t *testing.T) {
	runWithLargeSites(t, simulator.Options{}, func(s *script, _, _ []*host) {
		joiner := s.addPartialHost()
		s.NoError(joiner.AllocateNext().Wait().Err)
		changes := feed.New(joiner.NewEnvironment(), joiner.Node)
		partial := changes.DescribeOwnership(routes.Config{}, routes.Query{}, false)
		s.False(partial.IsKnown)
		s.answerQueries()
		s.waitUntil("the joiner has the ring", func() bool { return !joiner.Node.Replica.IsPartial() })
		s.True(wakeup.IsClosed(partial.LocalChange))
		s.True(changes.DescribeOwnership(routes.Config{}, routes.Query{}, false).IsKnown)
	})
}

// The second joiner's only source is the first.
func TestPartialHostSynchronizesNoPeer(t *testing.T) {
	runWithLargeSites(t, simulator.Options{}, func(s *script, _, _ []*host) {
		first := s.addPartialHost()
		s.SetSeeds(first)
		second := s.AddHost("a")
		s.RunFor(2 * time.Second)
		s.True(second.Node.Replica.Genesis() != nil && lacksOwners(second) && second.Node.Replica.IsPartial())
		s.answerQueries()
		s.requireRecovery()
		s.False(first.Node.Replica.IsPartial() || second.Node.Replica.IsPartial())
	})
}

// restoreBesidePartialHost boots an image that lacks a move, cut off together with a joiner that has never seen its record.
func (s *script) restoreBesidePartialHost(restored, recipient *host) (joiner *host) {
	image := restored.Disk.CopyImage()
	s.NoError(recipient.Claim(selectSpan(restored, 0).First).Wait().Err)
	restored.CutPower()
	joiner = s.addPartialHost()
	// The members need each other's answers to repair their tree.
	s.answerQueries()
	joiner.IgnoreAnswers()
	s.NoError(joiner.AllocateNext().Wait().Err)
	s.waitForState(joiner, joiner.ID(), epoch.Active)
	s.RunFor(time.Second)
	s.Isolate(joiner, restored)
	joiner.AnswerQueries()
	s.SetSeeds(joiner)
	restored.RestoreDisk(image)
	restored.ExcludeFromLedger() // It serves provisionally.
	return joiner
}

// The joiner can fetch only the image's ring.
func TestPartialHostConfirmsNoOldDisk(t *testing.T) {
	runWithLargeSites(t, simulator.Options{}, func(s *script, _, b []*host) {
		restored := b[3]
		joiner := s.restoreBesidePartialHost(restored, b[0])
		s.RunFor(promisedTimeout)
		s.False(lacksOwners(joiner))
		s.NotEqual(verification.Confirmed, restored.Node.Verifier.Progress().Phase)
		s.True(joiner.Node.Replica.IsPartial())
	})
}

// A host of a new site fetches all tables at once, from the image or from the partial host.
func TestJoinerWithoutAWholeSourceCompletesNoPartialReplica(t *testing.T) {
	for _, isImageFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("isImageFirst=", isImageFirst), func(t *testing.T) {
			runWithLargeSites(t, simulator.Options{}, func(s *script, _, b []*host) {
				restored := b[3]
				partial := s.restoreBesidePartialHost(restored, b[0])
				s.SetSeeds(partial)
				if isImageFirst {
					s.SetSeeds(restored, partial)
				}
				joiner := s.AddHost("c")
				s.ReplaceCuts(func() { s.Isolate(partial, restored, joiner) })
				s.RunFor(promisedTimeout)
				s.NotEqual(verification.Confirmed, restored.Node.Verifier.Progress().Phase)
				s.True(partial.Node.Replica.IsPartial())
			})
		})
	}
}

func TestJoinerIsAdmittedAlthoughItsSeedIsUnconfirmed(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		members := s.AddHosts("a", 5)
		s.Bootstrap()
		s.RunFor(settleTime)
		s.Partition(members[:1], members[1:])
		members[0].Reboot()
		s.SetSeeds(members[0])
		joiner := s.AddHost("a")
		s.True(s.RunUntil(10*time.Second, joiner.IsServing))
	})
}

// Every link of the joiner opens before its peer is confirmed.
func TestPartialHostCompletesItsReplicaAfterAllPeersHaveRebooted(t *testing.T) {
	runWithLargeSites(t, simulator.Options{}, func(s *script, a, b []*host) {
		joiner := s.addPartialHost()
		s.NoError(joiner.AllocateNext().Wait().Err)
		for _, member := range append(a, b...) {
			member.Reboot()
		}
		s.True(s.RunUntil(5*time.Second, func() bool { return !joiner.Node.Replica.IsPartial() }))
		s.requireRecovery()
	})
}

func TestJoinerFetchesTheRingFirstBelowVersion6(t *testing.T) {
	runWithLargeSites(t, simulator.Options{FoundingVersion: replica.Version5}, func(s *script, _, _ []*host) {
		joiner := s.addPartialHost()
		s.ErrorIs(joiner.AllocateNext().Wait().Err, allocator.ErrNotReady)
		s.Zero(s.SumCounters()["overlay.site_tables_first"])
	})
}

// N635: the founder needs the joiner as its witness, and the joiner needs a confirmed source for the rest of its replica.
func TestRebootedHostIsConfirmedBesideOnlyAPartialMember(t *testing.T) {
	runScript(t, simulator.Options{LargeSiteMemberCount: 1}, func(s *script) {
		founder := s.AddHost("a")
		s.Bootstrap()
		s.RunFor(settleTime)
		joiner := s.addPartialHost()
		s.waitUntil("the joiner has a row", func() bool { return len(founder.Node.Replica.Epochs()[0].Members) == 2 })
		s.True(joiner.Node.Replica.IsPartial())
		founder.Reboot()
		s.True(s.RunUntil(verification.RelayTimeout+time.Second, founder.Node.Verifier.IsConfirmed))
		s.requireRecovery()
		s.False(joiner.Node.Replica.IsPartial())
	})
}

// The image predates the partial member, whose tables prove it stale.
func TestImageIsStaleBesideOnlyAPartialMember(t *testing.T) {
	runScript(t, simulator.Options{LargeSiteMemberCount: 1}, func(s *script) {
		founder := s.AddHost("a")
		s.Bootstrap()
		s.RunFor(settleTime)
		image := founder.Disk.CopyImage()
		joiner := s.addPartialHost()
		s.waitUntil("the joiner has its row", func() bool { return len(joiner.Node.Replica.Epochs()[0].Members) == 2 })
		s.True(joiner.Node.Replica.IsPartial())
		founder.RestoreOldDisk(image)
		s.False(s.RunUntil(time.Minute, founder.IsServing))
		s.NotNil(founder.Successor)
	})
}

func TestRebootedHostServesBesideAPartialPeerOnlyIfThatLacksASource(t *testing.T) {
	runWithLargeSites(t, simulator.Options{}, func(s *script, a, b []*host) {
		rebooted := b[3]
		rebooted.CutPower()
		joiner := s.addPartialHost()
		s.answerQueries()
		joiner.IgnoreAnswers()
		s.NoError(joiner.AllocateNext().Wait().Err)
		s.waitForState(joiner, joiner.ID(), epoch.Active)
		s.Partition([]*host{rebooted}, append(a, b[:3]...))
		rebooted.Config.Seeds = []string{joiner.Config.Endpoint}
		rebooted.Start()
		s.False(s.RunUntil(3*verification.PeerTimeout, rebooted.IsServing))
		s.ReplaceCuts(func() { s.Isolate(joiner, rebooted) })
		joiner.AnswerQueries()
		s.True(s.RunUntil(promisedTimeout, rebooted.IsServing))
		s.True(joiner.Node.Replica.IsPartial())
	})
}

// Neither the tables of its own site nor its seeds name another running host, so only the members' probes can find it.
func TestPartialHostWithoutALinkDialsBackAMember(t *testing.T) {
	runScript(t, simulator.Options{LargeSiteMemberCount: 1}, func(s *script) {
		seeds := s.AddHosts("a", 2)
		s.AddHosts("b", 3)
		s.SetSeeds(seeds...)
		s.Bootstrap()
		s.RunFor(settleTime)
		s.NoError(seeds[1].Leave().Wait().Err)
		s.RunFor(settleTime)
		reinstalled := seeds[1].Reinstall()
		// With a row, the members would link to it.
		s.InterceptMessage = func(message *simulator.Message) {
			if message.From != reinstalled {
				message.Deliver()
			}
		}
		s.waitUntil("the host has member tables", func() bool { return reinstalled.IsRunning() && reinstalled.Node.Replica.Genesis() != nil })
		s.Isolate(reinstalled)
		// While a site is unreachable, the members would link to its seeds.
		s.NoError(seeds[0].Leave().Wait().Err)
		seeds[0].Destroy()
		s.RunFor(promisedTimeout)
		s.Len(reinstalled.Node.Replica.Epochs(), 1)
		s.Heal()
		s.waitUntil("the host has the ring", func() bool { return !reinstalled.Node.Replica.IsPartial() })
	})
}
