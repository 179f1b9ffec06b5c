package scenario

import (
	"testing"
	"time"

	"ringlet/internal/testing/simulator"
)

// requireServing requires that every host of joiners gets an address without an operator.
func (s *script) requireServing(joiners ...*host) {
	for _, joiner := range joiners {
		s.waitUntil(joiner.String()+" serves", joiner.IsServing)
	}
	s.RunFor(time.Second)
	for _, joiner := range joiners {
		s.NoError(joiner.AllocateNext().Wait().Err)
	}
}

func TestHostsServeAfterTheirWholeSiteIsReplaced(t *testing.T) {
	runScript(t, simulator.Options{HasFenceHook: true}, func(s *script) {
		a, b := s.AddHosts("a", 4), s.AddHosts("b", 4)
		s.Bootstrap()
		for replacedCount := range 2 {
			s.RunFor(settleTime)
			simulator.DestroyHosts(b...)
			b = s.AddHosts("b", 6)
			s.requireServing(b...)
			s.Len(a[0].Node.Replica.Epochs(), 3+replacedCount)
		}
	})
}

// Of three voters, one is in repair and one is destroyed. The first then returns.
func TestJoinersPreferTheLargerDomainOnceItHasAQuorumAgain(t *testing.T) {
	runScript(t, simulator.Options{HasFenceHook: true}, func(s *script) {
		s.AddHosts("a", 3)
		b := s.AddHosts("b", 3)
		s.Bootstrap()
		s.RunFor(settleTime)
		b[1].CutPower()
		b[2].Destroy()
		early := s.AddHost("b")
		s.requireServing(early)
		s.NotEqual(b[0].ID().Domain, early.ID().Domain)

		b[1].Start()
		s.RequireWithin(promisedTimeout, s.ExplainStrandedSpace)
		late := s.AddHost("b")
		s.requireServing(late)
		s.Equal(b[0].ID().Domain, late.ID().Domain)
		s.requireRecovery()
	})
}

// A joiner's requests are lost, although its site has a quorum.
func TestStalledAdmissionFoundsNoDomainBesideAQuorum(t *testing.T) {
	runScript(t, simulator.Options{}, func(s *script) {
		a := s.AddHosts("a", 3)
		s.AddHosts("b", 3)
		s.Bootstrap()
		s.InterceptMessage = func(message *simulator.Message) {
			if message.Type != "writeRequest" {
				message.Deliver()
			}
		}
		s.AddHost("b")
		s.RunFor(time.Minute)
		s.Positive(s.SumCounters()["membership.stalled_domain_polled"])
		s.requireRecovery()
		s.Len(a[0].Node.Replica.Epochs(), 2)
	})
}
