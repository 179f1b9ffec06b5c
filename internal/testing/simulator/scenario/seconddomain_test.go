package scenario

import (
	"testing"
	"time"

	"ringlet/internal/testing/simulator"
)

func TestHostThatJoinedDuringAnOutageNeedsNoOtherSiteAfterwards(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 3)
		b := s.AddHosts("b", 3)
		s.AddHosts("c", 3)
		s.Bootstrap()
		s.RunFor(settleTime)
		for _, founder := range a {
			founder.Crash()
		}
		joiner := s.AddHost("a")
		joiner.Config.Seeds = []string{b[0].Config.Endpoint}
		s.requireServing(joiner)
		s.NoError(joiner.AllocateNext().Wait().Err)
		s.RunFor(10 * time.Minute)
		for _, founder := range a {
			founder.Start()
		}
		s.RunFor(promisedTimeout)
		id := joiner.ID()
		s.NotEqual(a[0].ID().Domain, id.Domain)
		s.True(s.WaitForQuiescence(time.Minute))

		s.IsolateSite("a")
		s.RunFor(settleTime)
		s.exhaustSpace(a[0])
		s.Zero(joiner.Node.Allocator.CopySpace().Ready.Count())
		joiner.Destroy()
		s.declareDestroyed(a[0], id)
		s.waitForTakeover(a[0], id)
		s.requireRecovery()
	})
}
