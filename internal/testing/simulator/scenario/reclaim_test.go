package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/replica"
	"ringlet/internal/core/ring"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/testing/simulator"
)

// countTakeovers returns a counter of the addresses in the takeovers that observer merges.
func countTakeovers(observer *host) *int {
	addressCount := new(int)
	observer.Node.Replica.Subscribe(func(change replica.Change) {
		for _, record := range change.Changed {
			if record.Kind() == ring.Takeover {
				*addressCount += record.Count()
			}
		}
	})
	return addressCount
}

// A host is cut off but alive, and keeps allocating and releasing. An
// operator runs reclaim without evidence, and both sides exhaust their space.
func TestSilenceIsNoEvidence(t *testing.T) {
	runScript(t, simulator.Options{HasFenceHook: true}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		isolated := a[3]
		s.Isolate(isolated)
		s.waitForState(a[0], isolated.ID(), epoch.Suspended)
		s.Equal(reclaim.NeedsEvidence, s.getReport(a[0], false, isolated.ID()).Missing)
		for range 60 {
			s.NoError(isolated.Allocate("short-lived").Wait().Err)
			s.NoError(isolated.Release("short-lived").Wait().Err)
			s.RunFor(10 * time.Second)
		}
		s.exhaustSpace(a[0])
		s.Positive(s.exhaustSpace(isolated))
		s.Zero(s.CountUnusedAddresses())
		isolated.ReleaseAll()
		s.requireRecovery()
	})
}

// A live host behind a split is declared destroyed, from both sides.
func TestFalseDeclarationIsRefused(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a, b := s.AddHosts("a", 3), s.AddHosts("b", 3)
		s.Bootstrap()
		target, id := b[2], b[2].ID()
		s.Equal(20, target.AllocateMany(20))
		s.Partition(a, b)
		for _, operator := range []*host{a[0], b[0]} {
			report := s.getReport(operator, true, id)
			s.True(report.IsRefused)
			s.NotEmpty(report.Explanation)
		}
		s.exhaustSpace(a[0])
		s.Heal()
		s.RunFor(time.Minute)
		s.Equal(id, target.ID())
		s.requireRecovery()
	})
}

// The same reclaim goes to every host at once, on both sides of a
// split, and is repeated. Hosts allocate before the healing or only after it.
func TestConcurrentReclaimsTakeOverOnce(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a, b := s.AddHosts("a", 4), s.AddHosts("b", 3)
		s.Bootstrap()
		s.Partition(a, b)
		id := a[3].ID()
		a[3].Destroy()
		expectedCount, takenCount := countOwned(a[0], id), countTakeovers(a[0])
		for range 2 {
			for _, operator := range s.Hosts {
				operator.Reclaim(true, id)
			}
			s.RunFor(promisedTimeout)
			s.Zero(countOwned(a[0], id))
			s.Equal(expectedCount, countOwned(b[0], id))
		}
		if s.Options.Seed%2 == 0 {
			s.exhaustSpace(a[1])
			s.exhaustSpace(b[1])
		}
		s.requireRecovery()
		s.Equal(expectedCount, *takenCount)
	})
}

// A reclaimed host comes back with its old disk, and learns that it has lost its ranges.
func TestReclaimedHostReturns(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		returning, id := a[3], a[3].ID()
		s.NoError(returning.Allocate("ended").Wait().Err)
		s.NoError(returning.Release("ended").Wait().Err)
		image := returning.Disk.CopyImage()
		returning.Destroy()
		s.declareDestroyed(a[0], id)
		s.requireRecovery()

		returning.RestoreDisk(image)
		s.Zero(returning.AllocateMany(10))
		s.RequireWithin(promisedTimeout, s.ExplainStrandedSpace)
		s.Len(s.FilterHosts((*host).IsServing), 4)
		s.NotEqual(id, s.Hosts[len(s.Hosts)-1].ID())
		a[0].ReleaseAll()
		s.RequireFullAllocation(s.Hosts[len(s.Hosts)-1])
	})
}

// False evidence fences a host whose containers still run, and one of their addresses is reissued.
func TestConflictsNameTheContainers(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		target, id := a[3], a[3].ID()
		reissued, retained := target.Allocate("reissued").Wait().Result, target.Allocate("retained").Wait().Result
		target.CutPower()
		target.ExcludeFromLedger()
		s.declareDestroyed(a[0], id)
		s.waitForTakeover(a[0], id)
		s.NoError(a[0].Claim(reissued).Wait().Err)

		target.Start()
		s.RunFor(promisedTimeout)
		s.True(target.IsServing())
		s.NotEqual(id, target.ID())
		s.Equal(target.ID(), a[0].Node.Replica.Ring().Lookup(retained).Owner)
		conflicts := target.Node.Ownership.ListConflicts()
		s.Len(conflicts, 1)
		s.Equal([]string{"reissued"}, conflicts[0].Containers)
		s.RequireConvergence(promisedTimeout)
	})
}

// A machine returns under the same name and address with an empty disk,
// while its old identity is being reclaimed.
func TestReplacementIsUntouched(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 4)
		s.Bootstrap()
		oldID := a[3].ID()
		replacement := a[3].WipeDisk()
		a[3].Destroy()
		a[0].Reclaim(true, oldID)
		s.waitUntil("the replacement serves", replacement.IsServing)
		newID := replacement.ID()
		s.Equal(5, replacement.AllocateMany(5))
		s.waitForTakeover(a[0], oldID)
		s.requireRecovery()
		s.Equal(newID, replacement.ID())
	})
}
