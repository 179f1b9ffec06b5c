package scenario

import (
	"slices"
	"testing"
	"time"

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
