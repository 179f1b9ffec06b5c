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

		a[2].RebootWithDisk(current)
		s.RunFor(time.Minute)
		s.Equal(5, a[2].AllocateMany(5))
		s.Heal()
		s.requireRecovery()
	})
}
