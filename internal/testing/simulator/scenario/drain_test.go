package scenario

import (
	"fmt"
	"testing"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/epoch"
	"ringlet/internal/testing/simulator"
)

// drainHosts starts a drain on each of hosts.
func drainHosts(hosts ...*host) {
	for _, drained := range hosts {
		drained.RequestDrain(api.DrainRequest{})
	}
}

// Three hosts replace three others, which are drained and then terminated as one batch.
func TestSiteKeepsItsQuorumWhenDrainedHostsAreTerminatedTogether(t *testing.T) {
	runScript(t, simulator.Options{HasFenceHook: true}, func(s *script) {
		previous := s.AddHosts("a", 3)
		s.Bootstrap()
		s.RunFor(settleTime)
		replacements := s.AddHosts("a", 3)
		s.requireServing(replacements...)
		s.SetSeeds(replacements...)
		for _, retired := range previous {
			s.NoError(retired.AllocateNext().Wait().Err)
		}
		drainHosts(previous...)
		s.RunFor(promisedTimeout)
		simulator.DestroyHosts(previous...)

		joiner := s.AddHost("a")
		s.True(s.PollUntil(2*promisedTimeout, joiner.IsServing), "the next host cannot join")
		s.RequireWithin(promisedTimeout, s.ExplainStrandedSpace)
	})
}

func TestRingComesToRestBesideADrainedHostWithContainers(t *testing.T) {
	runScript(t, simulator.Options{CIDR: "10.32.0.0/22"}, func(s *script) {
		// The fragments outnumber the returns that the two peers remember.
		const containerCount = 300
		drained := s.AddHosts("a", 3)[0]
		s.Bootstrap()
		for index := range containerCount {
			s.NoError(drained.Allocate(fmt.Sprint(index)).Wait().Err)
		}
		for index := 0; index < containerCount; index += 2 {
			s.NoError(drained.Release(fmt.Sprint(index)).Wait().Err)
		}
		drainHosts(drained)
		s.RunFor(2 * time.Minute)
		countBefore := s.SumCounters()["refill.fragments_returned"]
		s.RunFor(time.Minute)
		s.Equal(countBefore, s.SumCounters()["refill.fragments_returned"], "fragments were returned after 2 idle minutes")
		s.Equal(containerCount/2, drained.Node.Allocator.Counts().Owned)
	})
}

func TestDrainKeepsTheSpaceInASiteWithoutAnotherActiveHost(t *testing.T) {
	runScript(t, simulator.Options{CIDR: "10.32.0.0/22"}, func(s *script) {
		s.AddHosts("a", 6)
		site := s.AddHosts("b", 2)
		s.Bootstrap()
		s.RunFor(settleTime)
		drained, stoppedID := site[0], site[1].ID()
		site[1].Crash()
		s.waitUntil("the stopped host is suspended", func() bool { return getEpoch(drained, stoppedID).HasState(stoppedID, epoch.Suspended) })
		s.RunFor(promisedTimeout)
		countBefore := countOwned(drained, drained.ID())
		s.Positive(countBefore)
		drainHosts(drained)
		s.RunFor(settleTime)
		s.GreaterOrEqual(countOwned(drained, drained.ID()), countBefore, "the drain has exported addresses")
	})
}
