package scenario

import (
	"errors"
	"testing"

	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// Of three voters, one loses power and one is destroyed. The first then returns with its current disk.
func TestSiteReclaimsOnceARebootedVoterRestoresItsQuorum(t *testing.T) {
	t.Parallel()
	for seed := range uint64(seedCount) {
		s := newScript(t, simulator.Options{Seed: seed, HasFenceHook: true})
		s.AddHosts("a", 3)
		b := s.AddHosts("b", 3)
		s.Bootstrap()
		s.RunFor(settleTime)
		b[1].CutPower()
		destroyedID := simulator.DestroyHosts(b[2])[0]
		early := s.AddHost("b")
		s.requireServing(early)
		s.NotEqual(b[0].ID().Domain, early.ID().Domain)

		b[1].Start()
		var stall error
		if !s.PollUntil(promisedTimeout, func() bool { return s.ExplainStrandedSpace() == "" }) {
			s.Positive(countOwned(b[0], destroyedID))
			stall = errors.New(s.ExplainStrandedSpace())
		}
		knownbug.ExpectFailure(t, "N218", stall)
		late := s.AddHost("b")
		s.requireServing(late)
		s.Equal(b[0].ID().Domain, late.ID().Domain)

		s.NoError(b[0].Recover().Wait().Err)
		s.waitForTakeover(b[0], destroyedID)
		s.requireRecovery()
	}
}
