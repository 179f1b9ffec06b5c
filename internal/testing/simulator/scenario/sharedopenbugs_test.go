package scenario

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func TestImportDoesNotFreeTheGatewayOfAHostThatCannotScan(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		const gateway = 20
		hosts := s.startImportingHosts()
		hosts[1].Kernel.HostAddresses.Add(gateway)
		s.NoError(hosts[2].ClaimInNamespace(simulator.SharedGatewayID, gateway, 0).Wait().Err)
		importerID := hosts[2].ID()
		hosts[2].Destroy()
		s.RunFor(5 * time.Minute)
		s.NoError(hosts[0].Reclaim(true, importerID).Wait().Err)
		hosts[1].Kernel.FailsScans = true
		var violation error
		if s.finishImport(hosts[0]) == nil && hosts[0].Claim(gateway).Wait().Err == nil {
			violation = fmt.Errorf("a container has %s, which is on an interface of %s", s.Block.ToAddress(gateway), hosts[1])
		}
		knownbug.ExpectFailure(t, "N363", violation)
	})
}

func TestUnreserveOfANestedReservationIsIdempotent(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		gateway := hosts[0].Allocate(simulator.SharedGatewayID).Wait().Result
		address := s.Block.ToAddress(gateway)
		wider := block.Reservation{Prefix: netip.PrefixFrom(address, 30).Masked(), IsStatic: true}
		s.NoError(hosts[0].ChangePlan(block.Change{Reserved: &wider}).Wait().Err)
		hosts[1].Kernel.HostAddresses.Add(gateway)
		s.RunFor(5 * time.Minute)
		hosts[1].Kernel.HostAddresses.Remove(gateway)
		hosts[0].ReleaseAll()
		unreserve := block.Change{Unreserved: netip.PrefixFrom(address, 32)}
		s.NoError(hosts[0].ChangePlan(unreserve).Wait().Err)

		err := hosts[0].ChangePlan(unreserve).Wait().Err
		knownbug.ExpectFailure(t, "N388", err)
		s.ErrorContains(err, "overlaps")
	})
}

func TestUnreserveOfAnUnreservedCIDRAroundASharedGatewayIsRefused(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		gateway := s.shareAddress("interface", hosts[0], hosts[1])
		wider := netip.PrefixFrom(s.Block.ToAddress(gateway), 30).Masked()
		err := hosts[0].ChangePlan(block.Change{Unreserved: wider}).Wait().Err
		var violation error
		if reservation, isReserved := hosts[0].Node.Replica.Plan().LookupReservation(gateway); err == nil && isReserved {
			violation = fmt.Errorf("unreserve of %s succeeded, but %s is still reserved", wider, reservation.Prefix)
		}
		knownbug.ExpectFailure(t, "N389", violation)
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
	options.FoundingVersion = replica.Version1
	runScript(t, options, func(s *script) {
		err := s.recoverSiteOfGatewayOwner()
		knownbug.ExpectFailure(t, "N292", err)
		s.ErrorContains(err, "that an interface has")
	})
}
