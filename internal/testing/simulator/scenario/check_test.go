package scenario

import (
	"testing"
	"time"

	"ringlet/internal/testing/simulator"
)

// N703
func TestCheckFindsTheQuorumOfVotersThatJoinDuringIt(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		local, replaced := s.AddHosts("a", 5), s.AddHosts("b", 3)
		s.Bootstrap()
		local[4].Pause()
		call := local[0].CheckFleet()
		for !call.IsDone {
			joiner := s.AddHost("b")
			s.waitUntil("the joiner serves", joiner.IsServing)
			s.NoError(replaced[0].Leave().Wait().Err)
			replaced = append(replaced[1:], joiner)
			s.RunFor(time.Second)
		}
		s.Empty(call.Result.SitesWithoutQuorum)
		s.False(call.Result.HasFindings, "%+v", call.Result)
	})
}
