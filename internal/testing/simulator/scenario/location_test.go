package scenario

import (
	"testing"
	"time"

	"ringlet/internal/testing/simulator"
)

// A host that is cut off boots with the disk that it has replaced, so no peer can prove that disk stale.
func TestReplacedDiskDoesNotServe(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 3)
		s.Bootstrap()
		previous := a[2].ReplaceDisk()
		s.Equal(5, a[2].AllocateMany(5))
		s.Isolate(a[2])
		current := a[2].RebootWithDisk(previous)
		s.RunFor(time.Minute)
		s.Zero(a[2].AllocateMany(5))
		s.False(a[2].IsRunning())
		s.NotErrorIs(a[2].CheckStart(), simulator.ErrNewIdentity)

		a[2].RebootWithDisk(current)
		s.RunFor(time.Minute)
		s.Equal(5, a[2].AllocateMany(5))
		s.Heal()
		s.requireRecovery()
	})
}

// The host is cut off, so only its location record can keep an earlier copy from reissuing addresses.
func TestOnlyTheLatestCopyServesAfterRandomMoves(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		moved := s.AddHosts("a", 3)[2]
		s.Bootstrap()
		s.Equal(1, moved.AllocateMany(1))
		s.Isolate(moved)
		drawPathSuffix := func() string { return []string{"", "2", "3"}[s.Random.IntN(3)] }
		var earlierDisks []simulator.DetachedDisk
		for range 8 {
			if s.Random.IntN(3) == 0 {
				earlierDisks = append(earlierDisks, moved.ReplaceDisk())
			} else {
				moved.CutPower()
				earlierDisks = append(earlierDisks, moved.SwapDisk(moved.CopyDisk(drawPathSuffix(), s.Random.IntN(2) == 0)))
				s.NoError(moved.AdoptState())
				moved.Start()
				s.RunFor(10 * time.Second)
				s.False(moved.IsServing())
				moved.ConfirmState()
				s.waitUntil("the host serves", moved.IsServing)
			}
			s.Equal(1, moved.AllocateMany(1))

			latest := moved.SwapDisk(earlierDisks[s.Random.IntN(len(earlierDisks))])
			if s.Random.IntN(3) == 0 {
				moved.UnmountDisk()
			}
			s.Error(moved.AdoptState())
			s.NotErrorIs(moved.CheckStart(), simulator.ErrNewIdentity)
			moved.Start()
			s.RunFor(10 * time.Second)
			s.Zero(moved.AllocateMany(1))

			moved.RebootWithDisk(latest)
			s.waitUntil("the host serves", moved.IsServing)
		}
		s.Heal()
		s.requireRecovery()
	})
}
