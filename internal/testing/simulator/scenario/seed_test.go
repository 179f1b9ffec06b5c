package scenario

import (
	"testing"
	"time"

	"ringlet/internal/testing/simulator"
)

// A seed has no capacity left, and still counts the links of hosts that have just rebooted. A
// rebooted host that never joined has a new node ID, so the seed redirects them to each other.
func TestHostsThatAFullSeedRedirectsToEachOtherJoin(t *testing.T) {
	runScript(t, simulator.Options{SeedHostCount: 1}, func(s *script) {
		hosts := s.AddHosts("a", 8)
		s.RunFor(settleTime)
		for _, waiting := range hosts[1:] {
			waiting.Reboot()
		}
		s.RunFor(time.Second)
		s.Positive(s.SumCounters()["overlay.redirects"])
		s.NoError(hosts[0].Init().Wait().Err)
		s.RequireConvergence(promisedTimeout)
	})
}

// The seed accepts connections without answering, as an overloaded one does.
func TestWaitingHostsBackOffFromASlowSeed(t *testing.T) {
	t.Parallel()
	const waitingCount = 100
	s := newScript(t, simulator.Options{SeedHostCount: 1, CIDR: "10.32.0.0/16", IsLarge: true})
	seed := s.AddHost("a")
	s.RunFor(time.Second)
	seed.Pause()
	s.AddHosts("a", waitingCount)
	s.RunFor(time.Minute)
	before := s.Network.Sent.Dials
	s.RunFor(time.Minute)
	s.LessOrEqual(int(s.Network.Sent.Dials-before), 4*waitingCount)
	seed.Resume()
	s.NoError(seed.Init().Wait().Err)
	s.RequireConvergence(promisedTimeout)
}
