package scenario

import (
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/simulator"
)

func TestUnreserveOfANestedReservationIsIdempotentOnAnotherHost(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		_, nested := s.createUnusedNestedReservation(hosts)
		s.NoError(hosts[0].ChangePlan(block.Change{Unreserved: nested}).Wait().Err)
		s.NoError(hosts[1].ChangePlan(block.Change{Unreserved: nested}).Wait().Err)
		hosts[0].Crash()
		hosts[0].Start()
		s.RunFor(time.Minute)
		s.NoError(hosts[0].ChangePlan(block.Change{Unreserved: nested}).Wait().Err)
	})
}

func TestPlanOfClusterVersion4ListsNoEndedReservation(t *testing.T) {
	options := smallBlock
	options.FoundingVersion = replica.Version4
	runScript(t, options, func(s *script) {
		hosts := s.startMigratedHosts()
		_, nested := s.createUnusedNestedReservation(hosts)
		s.NoError(hosts[0].ChangePlan(block.Change{Unreserved: nested}).Wait().Err)
		s.Len(hosts[0].Node.Replica.Plan().ListReservations(), 1)
		s.Empty(hosts[0].Node.Replica.Plan().EndedOffsets)
	})
}

// recoverSiteOfGatewayOwner returns the result of `recover` for a site that owned a released gateway, which a surviving host shares.
func (s *script) recoverSiteOfGatewayOwner() error {
	surviving, lost := s.AddHosts("a", 3), s.AddHosts("b", 3)
	s.Bootstrap()
	gateway := s.shareAddress("interface", lost[0], lost[1])
	lost[0].ReleaseAll()
	s.RunFor(5 * time.Minute)
	surviving[1].Kernel.HostAddresses.Add(gateway)
	s.RunFor(5 * time.Minute)
	s.Equal(1, lost[1].Node.Allocator.CountOwned(block.NewSpan(gateway, gateway+1)))
	simulator.DestroyHosts(lost...)
	s.RunFor(5 * time.Minute)
	return surviving[0].Recover().Wait().Err
}

func TestReleasedSharedGatewayDoesNotBlockRecover(t *testing.T) {
	runScript(t, smallBlock, func(s *script) { s.NoError(s.recoverSiteOfGatewayOwner()) })
}
