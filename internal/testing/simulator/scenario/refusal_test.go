package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/testing/simulator"
	"ringlet/internal/testing/simulator/disk"
)

// A host has no free space, and its donors are cut off or paused.
func TestExhaustedHostRefusesInTime(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 3)
		s.Bootstrap()
		s.Isolate(a[1])
		a[2].Pause()
		s.Positive(s.exhaustSpace(a[0]))
		for range 10 {
			call := a[0].AllocateNext().Wait()
			s.ErrorIs(call.Err, allocator.ErrNoSpace)
			s.Less(call.Latency, simulator.ReplyTimeout)
			s.RunFor(time.Second)
		}
		a[2].Resume()
		s.requireRecovery()
	})
}

// The disk fails during an allocation, a release and a grant, and is then
// repaired, with or without a restart.
func TestFailedDiskLeaksNothing(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 3)
		s.Bootstrap()
		failing := a[2]
		s.NoError(failing.Allocate("kept").Wait().Err)
		s.NoError(failing.Allocate("released").Wait().Err)
		ownedCount := countOwned(a[0], failing.ID())
		failing.BreakDisk()
		s.ErrorIs(failing.Allocate("refused").Wait().Err, disk.ErrFailed)
		s.ErrorIs(failing.Release("released").Wait().Err, disk.ErrFailed)
		s.exhaustSpace(a[0])
		s.Equal(ownedCount, countOwned(a[0], failing.ID()), "a grant left the host before it was durable")
		if s.Options.Seed%2 == 0 {
			failing.Reboot()
		}
		failing.RepairDisk()
		s.RunFor(2 * time.Second)
		// A runtime repeats a failed release, and releases after a failed allocation.
		s.NoError(failing.Release("released").Wait().Err)
		s.NoError(failing.Release("refused").Wait().Err)
		s.requireRecovery()
	})
}
