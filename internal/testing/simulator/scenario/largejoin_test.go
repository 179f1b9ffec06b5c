package scenario

import (
	"testing"
	"time"

	"ringlet/internal/protocol/overlay/gossip"
	"ringlet/internal/testing/simulator"
)

// The joiner dials a seed, its supplier and voter together, and its matchmakers during the admission.
func TestJoinerOfALargeSiteDialsAheadOfItsAdmission(t *testing.T) {
	t.Parallel()
	s := newScript(t, simulator.Options{Seed: 1, CIDR: "10.32.0.0/18", IsLarge: true, SiteDelay: 1200 * time.Microsecond, SyncLatency: 800 * time.Microsecond})
	s.AddHosts("a", gossip.DefaultLargeSiteMemberCount)
	s.Bootstrap()
	for range 3 {
		s.RunFor(3 * time.Second)
		joiner := s.AddHost("a")
		s.waitUntil("the joiner is admitted", joiner.IsServing)
		s.True(joiner.Node.Replica.IsPartial())
		s.Positive(joiner.Counters["overlay.standing_dials"], "the matchmakers' dials have waited for the admission")
		s.Zero(joiner.Counters["overlay.direct_dials"], "the admission has waited for a dial")
		s.NoError(joiner.AllocateNext().Wait().Err)
		s.waitUntil("the joiner has the ring", func() bool { return !joiner.Node.Replica.IsPartial() })
	}
}
