package scenario

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringlet/internal/core/epoch"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// drainHosts runs `ringlet drain` on each of hosts.
func drainHosts(hosts ...*host) {
	for _, drained := range hosts {
		drained.RunOnLoop("drain", func() { drained.Node.Refill.SetRetiring(true) })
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
		var stall error
		if !s.PollUntil(2*promisedTimeout, joiner.IsServing) {
			stall = errors.New("the next host cannot join: " + s.ExplainStrandedSpace())
		}
		knownbug.ExpectFailure(t, "N531", stall, "the next host cannot join")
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
		var violation error
		if count := s.SumCounters()["refill.fragments_returned"] - countBefore; count > 0 {
			violation = fmt.Errorf("%d fragments were returned after 2 idle minutes", count)
		}
		knownbug.ExpectFailure(t, "N532", violation, "fragments were returned")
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
		var violation error
		if count := countOwned(drained, drained.ID()); count < countBefore {
			violation = fmt.Errorf("the drain exported %d of %d addresses", countBefore-count, countBefore)
		}
		knownbug.ExpectFailure(t, "N533", violation, "the drain exported")
	})
}
