package scenario

import (
	"slices"
	"testing"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/epoch"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/simulator"
)

// A host is told to leave while its containers run.
func TestLeaveWithContainersIsRefused(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 3)
		s.Bootstrap()
		s.Equal(5, a[2].AllocateMany(5))
		s.ErrorIs(a[2].Leave().Wait().Err, node.ErrHasAllocations)
		s.Equal(5, a[2].AllocateMany(5))
		s.requireRecovery()
	})
}

// A host is told to leave while it is cut off.
func TestLeaveWhileCutOffLosesNoSpace(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		s.Isolate(a[3])
		s.Error(a[3].Leave().Wait().Err)
		s.Heal()
		s.RequireWithin(promisedTimeout, s.ExplainStrandedSpace)
		s.NoError(a[3].Leave().Wait().Err)
		s.requireRecovery()
	})
}

// Two of three hosts leave at once, so each may pick the other.
func TestConcurrentLeavesLoseNoSpace(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 3)
		s.Bootstrap()
		first, second := a[1].Leave(), a[2].Leave()
		s.NoError(first.Wait().Err)
		s.NoError(second.Wait().Err)
		s.requireRecovery()
	})
}

// Every host, the seeds included, is replaced: singly, in pairs, and during
// a split. Hosts alternate between leaving and being destroyed.
func TestEveryHostIsReplaced(t *testing.T) {
	runScript(t, simulator.Options{HasFenceHook: true}, func(s *script) {
		sites := [][]*host{s.AddHosts("a", 4), s.AddHosts("b", 4)}
		s.Bootstrap()
		replaceAll := func(batchSize int) {
			for index, hosts := range sites {
				for batch := range slices.Chunk(hosts, batchSize) {
					s.SetSeeds(slices.Concat(sites...)...)
					added := s.AddHosts(batch[0].Config.Site, batchSize)
					sites[index] = append(excludeHosts(sites[index], batch...), added...)
					s.RunFor(10 * time.Second)
					ids := listIDs(batch...)
					for _, departing := range batch {
						if slices.Index(hosts, departing)%2 == 0 {
							departing.Leave()
						} else {
							departing.Destroy()
						}
					}
					for _, id := range ids {
						s.waitForTakeover(added[0], id)
					}
				}
			}
		}
		replaceAll(1)
		replaceAll(2)
		s.IsolateSite("a")
		replaceAll(1)
		replaceAll(2)
		s.requireRecovery()
		s.Len(s.FilterHosts((*host).IsServing), 8)
	})
}

// A leave succeeds but the daemon keeps running, as when the sync before its reply fails.
func TestCompletedLeaveCanBeRepeated(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		hasLeft := false
		a[3].RunOnLoop("leave", func() { a[3].Node.Leave(func(err error) { hasLeft = err == nil }) })
		s.waitUntil("the leave succeeds", func() bool { return hasLeft })
		s.Equal(node.Leaving, a[3].Node.State())
		s.NoError(a[3].Leave().Wait().Err)
		s.requireRecovery()
	})
}

// Hosts join rack by rack, and the first rack loses power.
func TestLossOfTheFirstJoinersKeepsTheQuorum(t *testing.T) {
	t.Parallel()
	s := newScript(t, simulator.Options{CIDR: "10.32.0.0/20", IsLarge: true})
	s.AddHosts("a", 3)
	s.Bootstrap()
	for range 57 {
		s.AddHost("a")
		s.RunFor(time.Second)
	}
	s.RequireConvergence(promisedTimeout)
	for _, racked := range s.Hosts[:11] {
		racked.CutPower()
	}
	s.SetSeeds(s.Hosts[59])
	s.waitUntil("a new host serves", s.AddHost("a").IsServing)
}

// A host is told to leave just after a split, during which it was suspended.
func TestLeaveJustAfterAHealWaitsForTheReadmission(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 6)
		s.Bootstrap()
		s.Isolate(a[5])
		s.waitForState(a[0], a[5].ID(), epoch.Suspended)
		s.RunFor(settleTime)
		s.Heal()
		s.waitUntil("the host knows of its suspension", func() bool { return !a[5].Node.Membership.IsEligible() })
		s.InterceptMessage = func(message *simulator.Message) {
			if message.Type == "writeRequest" {
				s.AfterFunc(time.Second, message.Deliver)
			} else {
				message.Deliver()
			}
		}
		s.NoError(a[5].Leave().Wait().Err)
		s.requireRecovery()
	})
}

// A host is reclaimed, its space is reissued, and a snapshot of its disk boots with every peer in reach.
func TestRetiredIdentityReturnsNoLostAddress(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 5)
		s.Bootstrap()
		restored := a[4]
		s.NoError(restored.Allocate("web-1").Wait().Err)
		image := restored.Disk.CopyImage()
		s.declareDestroyed(a[0], simulator.DestroyHosts(restored)...)
		s.requireRecovery()
		restored.ExcludeFromLedger()
		restored.RestoreDisk(image)
		for range 2 {
			s.ErrorIs(restored.Allocate("web-1").Wait().Err, allocator.ErrAddressInUse)
			s.RunFor(settleTime)
		}
		s.NoError(restored.Release("web-1").Wait().Err)
		a[0].ReleaseAll()
		s.RunFor(settleTime)
		s.NoError(restored.Allocate("web-1").Wait().Err)
	})
}
