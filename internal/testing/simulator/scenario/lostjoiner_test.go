package scenario

import (
	"testing"

	"ringlet/internal/testing/simulator"
)

// A joiner becomes a voter one round after it gets its row.
func TestSiteRecoversFromTheLossOfAJoinerThatDoesNotVoteYet(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 2)
		s.Bootstrap()
		joiner := s.AddHost("a")
		s.waitUntil("the joiner has a row", func() bool { return len(getEpoch(a[0], a[0].ID()).Members) == 3 })
		s.Len(getEpoch(a[0], a[0].ID()).Voters, 2)
		s.declareDestroyed(a[0], simulator.DestroyHosts(joiner)...)
		s.requireRecovery()
	})
}
