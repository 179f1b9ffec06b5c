package scenario

import (
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/testing/simulator"
)

// requireServing requires that every host of joiners gets an address without an operator.
func (s *script) requireServing(joiners ...*host) {
	for _, joiner := range joiners {
		s.waitUntil(joiner.String()+" serves", joiner.IsServing)
	}
	s.RunFor(time.Second)
	for _, joiner := range joiners {
		s.NoError(joiner.AllocateNext().Wait().Err)
	}
}

func TestHostsServeAfterTheirWholeSiteIsReplaced(t *testing.T) {
	runScript(t, simulator.Options{HasFenceHook: true}, func(s *script) {
		a, b := s.AddHosts("a", 4), s.AddHosts("b", 4)
		s.Bootstrap()
		for replacedCount := range 2 {
			s.RunFor(settleTime)
			simulator.DestroyHosts(b...)
			b = s.AddHosts("b", 6)
			s.requireServing(b...)
			s.Len(a[0].Node.Replica.Epochs(), 3+replacedCount)
		}
	})
}

// Of three voters, one is stopped and one is destroyed. The first then returns.
func TestJoinersPreferTheLargerDomainOnceItHasAQuorumAgain(t *testing.T) {
	runScript(t, simulator.Options{HasFenceHook: true}, func(s *script) {
		s.AddHosts("a", 3)
		b := s.AddHosts("b", 3)
		s.Bootstrap()
		s.RunFor(settleTime)
		b[1].Crash()
		b[2].Destroy()
		early := s.AddHost("b")
		s.requireServing(early)
		s.NotEqual(b[0].ID().Domain, early.ID().Domain)

		b[1].Start()
		s.RequireWithin(promisedTimeout, s.ExplainStrandedSpace)
		late := s.AddHost("b")
		s.requireServing(late)
		s.Equal(b[0].ID().Domain, late.ID().Domain)
		s.requireRecovery()
	})
}

// A joiner's requests are lost, although its site has a quorum.
func TestStalledAdmissionFoundsNoDomainBesideAQuorum(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 3)
		s.AddHosts("b", 3)
		s.Bootstrap()
		s.InterceptMessage = func(message *simulator.Message) {
			if message.Type != "writeRequest" {
				message.Deliver()
			}
		}
		s.AddHost("b")
		s.RunFor(time.Minute)
		s.Positive(s.SumCounters()["membership.stalled_domain_polled"])
		s.requireRecovery()
		s.Len(a[0].Node.Replica.Epochs(), 2)
	})
}

// The joiner publishes evidence against an identity that it has abandoned, and crashes. If it
// lost the epoch that lists that identity, it would take it again, although it is retired.
func TestJoinerDoesNotResumeAnIdentityThatItHasDeclaredAbandoned(t *testing.T) {
	runWithTransferDriver(t, 3, 3, func(d *transferDriver) { allocateAfterAbandonedIdentity(d) })
}

// A takeover gives an address to the host that reports its allocation, which a cut-off host cannot do.
func TestCutOffJoinerHoldsNoAddressOfAnAbandonedIdentity(t *testing.T) {
	runWithTransferDriver(t, 3, 3, func(d *transferDriver) {
		joiner := allocateAfterAbandonedIdentity(d)
		d.shouldDrop = func(*simulator.Message) bool { return false }
		d.separateGroups([]*host{joiner})
	})
}

func allocateAfterAbandonedIdentity(d *transferDriver) *host {
	d.SetSeeds(d.b...)
	joiner, first := d.AddHost("a"), getEpoch(d.a[0], d.a[0].ID())
	stalledNumber := first.Number
	d.shouldDrop = func(message *simulator.Message) bool {
		switch message.Type {
		case "writeRequest":
			return message.From == joiner && !slices.Contains(d.a, message.To)
		case "writeAcknowledgement", "poll":
			return message.To == joiner
		case "acceptance":
			return slices.Contains(d.a, message.To) && getEpoch(message.To, d.a[0].ID()).Number == stalledNumber
		default:
			return message.Type == "livenessAnswer" && slices.Contains(d.a, message.From)
		}
	}
	d.waitUntil("the joiner tries a new domain", func() bool { return joiner.Counters["membership.stalled_domain_left"] > 0 })
	id := hostid.ID{Domain: first.Domain, Epoch: first.Number, Node: joiner.Node.Peer().Node}
	d.RunFor(100 * time.Millisecond)
	stalledNumber++
	coordinator := d.FindHost(first.Voters[0].Node)
	coordinator.Crash() // Ends its back-off.
	coordinator.Start()
	d.waitUntil("the joiner has its row", func() bool { return getEpoch(joiner, id).FindMember(id) != nil })
	d.RunFor(100 * time.Millisecond)
	joiner.CrashKeeping(0)
	d.Isolate(d.a...)
	d.Isolate(joiner)
	stalledNumber = 0
	d.waitForTakeover(d.a[0], id)

	joiner.Start()
	leftCount := joiner.Counters["membership.stalled_domain_left"]
	// The joiner returns to the first domain, unless the new one has admitted it through a borrowed voter.
	d.RunUntil(settleTime, func() bool { return joiner.Counters["membership.stalled_domain_left"] > leftCount })
	d.separateGroups(d.a)
	d.transferSpan(d.b[0], joiner, selectSpan(d.b[0], 0))
	d.RunFor(time.Second)
	joiner.AllocateNext().Wait()
	return joiner
}

// One of the two previous voters is destroyed before the follow-up round.
func TestSiteKeepsItsQuorumWhileItGrowsToThreeVoters(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 2)
		s.Bootstrap()
		s.AddHost("a")
		s.waitUntil("three hosts vote", func() bool { return len(getEpoch(a[0], a[0].ID()).Voters) == 3 })
		s.declareDestroyed(a[0], simulator.DestroyHosts(a[1])...)
		s.requireRecovery()
	})
}

// A new site has one voter, which would forget a stored admission if it were restored from an image.
func TestAdmissionDoesNotDependOnOneDisk(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		s.AddHosts("a", 4)
		s.Bootstrap()
		s.InterceptMessage = func(message *simulator.Message) {
			if message.Type != "poll" {
				message.Deliver()
			}
		}
		joiner := s.AddHost("b")
		s.RunFor(2 * time.Second)
		s.Positive(s.SumCounters()["membership.write_stored"])
		s.False(joiner.IsServing())
		s.requireRecovery()
	})
}

// Two of three voters store an admission. One is restored from an image, and forms a quorum with the
// third while the joiner is unreachable. Only the ring then shows that the joiner was admitted.
func TestOwnerSurvivesTheLossOfItsAdmission(t *testing.T) {
	for name, isDestroyed := range map[string]bool{"the joiner returns": false, "the joiner is destroyed": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, simulator.Options{}, func(s *script) {
				voters := s.AddHosts("a", 3)
				s.Bootstrap()
				s.RunFor(time.Minute)
				restored, isolated, uninformed := voters[0], voters[1], voters[2]
				image := restored.Disk.CopyImage()
				s.InterceptMessage = func(message *simulator.Message) {
					// A grant would prove the restored state stale.
					isDropped := map[string]bool{"poll": true, "writeRequest": message.To == uninformed, "spaceRequest": message.To == restored, "order": message.To == restored}
					if !isDropped[message.Type] {
						message.Deliver()
					}
				}
				joiner := s.AddHost("a")
				s.requireServing(joiner)
				s.RequireWithin(time.Minute, s.ExplainReplicaDifference)
				id := joiner.ID()

				s.Isolate(isolated, joiner)
				s.InterceptMessage = nil
				restored.RestoreDisk(image)
				getEpoch := func() *epoch.Epoch { return uninformed.Node.Replica.Epoch(id.Domain) }
				s.waitUntil("two rounds are decided", func() bool { return getEpoch().Number >= id.Epoch+2 })
				s.True(getEpoch().HasState(id, epoch.Suspended))
				s.Empty(getEpoch().FindMember(id).Name, "a voter has reported the admission")

				if isDestroyed {
					joiner.Destroy()
					s.Heal()
					s.declareDestroyed(uninformed, id)
					s.waitForTakeover(uninformed, id)
				} else {
					s.Heal()
					s.waitForState(uninformed, id, epoch.Active)
					s.Equal(joiner.Config.Name, getEpoch().FindMember(id).Name)
				}
				s.requireRecovery()
			})
		})
	}
}

// A joiner answers the first poll of its site's new domain, and is then cut off from the founder. It joins
// a second domain and leaves, unaware of its row in the first. That one must neither need its vote nor keep the row.
func TestJoinerLeavesNothingInTheDomainThatItHasAbandoned(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 5)
		s.Bootstrap()
		s.RunFor(settleTime)
		var founder *host
		joiner := s.AddHost("b")
		s.InterceptMessage = func(message *simulator.Message) {
			if founder == nil && message.Type == "answerBatch" {
				return // The joiner answers the founder directly.
			}
			if founder == nil && message.Type == "answer" && message.From != message.To {
				if message.From != joiner {
					return // The founder borrows no voter.
				}
				founder = message.To
				s.Isolate(founder)
			}
			message.Deliver()
		}
		s.waitUntil("the joiner serves", joiner.IsServing)
		s.NoError(joiner.Leave().Wait().Err)
		s.Positive(joiner.Counters["membership.stalled_domain_left"])
		s.True(founder.Node.Replica.HasMember(joiner.Node.Peer().Node))
		for _, restarted := range excludeHosts(a, founder) {
			restarted.Crash()
			restarted.Start()
		}
		s.requireRecovery()
	})
}
