package scenario

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/planning"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestUnreserveOfANestedReservationIsIdempotentOnAnotherHost(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		_, nested := s.createUnusedNestedReservation(hosts)
		s.NoError(hosts[0].ChangePlan(block.Change{Unreserved: nested}).Wait().Err)
		err := hosts[1].ChangePlan(block.Change{Unreserved: nested}).Wait().Err
		knownbug.ExpectFailure(t, "N388", err)
		s.ErrorContains(err, "overlaps")
	})
}

func TestUnreserveOnAnOlderDaemonDoesNotFreeASharedGateway(t *testing.T) {
	options := smallBlock
	options.FoundingVersion = replica.Version4
	runScript(t, options, func(s *script) {
		hosts := s.startMigratedHosts()
		gateway := hosts[0].Allocate(simulator.SharedGatewayID).Wait().Result
		hosts[1].Kernel.HostAddresses.Add(gateway)
		s.RunFor(5 * time.Minute)
		hosts[1].Crash()
		hosts[0].ReleaseAll()
		s.RunFor(time.Minute)
		span := block.NewSpan(gateway, gateway+1)
		s.Error(hosts[0].AllocateIn(span).Wait().Err)

		// The guard of commit a80d4a5 ignores a static reservation, so its command amounts to this request.
		unreserve := block.Change{Unreserved: netip.PrefixFrom(s.Block.ToAddress(gateway), 32)}
		hosts[0].RunOnLoop("unreserve", func() { hosts[0].Node.Planner.RequestChange(unreserve, planning.Options{}, func(error) {}) })
		s.RunFor(time.Minute)
		var violation error
		if hosts[0].AllocateIn(span).Wait().Err == nil {
			violation = fmt.Errorf("a container has %s, which is on an interface of %s", s.Block.ToAddress(gateway), hosts[1])
		}
		knownbug.ExpectFailure(t, "N387", violation)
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
	// `recover` needs cluster version 3.
	s.NoError(surviving[0].RaiseVersion().Wait().Err)
	s.RunFor(5 * time.Minute)
	simulator.DestroyHosts(lost...)
	s.RunFor(5 * time.Minute)
	return surviving[0].Recover().Wait().Err
}

func TestReleasedSharedGatewayDoesNotBlockRecover(t *testing.T) {
	runScript(t, smallBlock, func(s *script) { s.NoError(s.recoverSiteOfGatewayOwner()) })
}

func TestSharedGatewayReleasedAtClusterVersion1DoesNotBlockRecover(t *testing.T) {
	options := smallBlock
	options.FoundingVersion = replica.Version4
	runScript(t, options, func(s *script) {
		err := s.recoverSiteOfGatewayOwner()
		knownbug.ExpectFailure(t, "N292", err)
		s.ErrorContains(err, "that an interface has")
	})
}
