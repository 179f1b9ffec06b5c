package scenario

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/node"
)

// shareAddress allocates an address on owner with the ID kind/ADDRESS, and adds it to an interface of sharer.
// Only the form of the ID matters, so ADDRESS is merely unique. It reserves the address of an interface as shared.
func (s *script) shareAddress(kind string, owner, sharer *host) block.Offset {
	call := owner.Allocate(fmt.Sprintf("%s/192.0.2.%d", kind, owner.CountContainers())).Wait()
	s.NoError(call.Err)
	sharer.Kernel.HostAddresses.Add(call.Result)
	if kind == "interface" {
		s.reserveShared(sharer, call.Result)
	}
	s.RunFor(5 * time.Minute)
	return call.Result
}

// reserveShared runs `ringlet reserve --shared`.
func (s *script) reserveShared(operator *host, offset block.Offset) {
	prefix := netip.PrefixFrom(s.Block.ToAddress(offset), 32)
	reservation := block.Reservation{Prefix: prefix, IsStatic: true, IsShared: true}
	s.NoError(operator.ChangePlan(block.Change{Reserved: &reservation}).Wait().Err)
}

func TestHostLeavesWithASharedGatewayButNoOtherAddress(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		s.shareAddress("interface", hosts[0], hosts[1])
		duplicate := s.shareAddress("web", hosts[2], hosts[1])
		s.ErrorIs(hosts[0].Leave().Wait().Err, node.ErrHasAllocations)
		s.ErrorIs(hosts[1].Leave().Wait().Err, node.ErrHasAllocations)
		hosts[1].Kernel.HostAddresses.Remove(duplicate)
		s.NoError(hosts[1].Leave().Wait().Err)
	})
}

// reclaimGatewayOwner returns two gateways of hosts[2]. hosts[0] shares the first, and hosts[1] the second.
func (s *script) reclaimGatewayOwner(hosts []*host) (first, second block.Offset) {
	// Each possible successor lacks one of the gateways.
	first, second = s.shareAddress("interface", hosts[2], hosts[0]), s.shareAddress("interface", hosts[2], hosts[1])
	ownerID := hosts[2].ID()
	hosts[2].Destroy()
	s.RunFor(5 * time.Minute)
	s.NoError(hosts[0].Reclaim(true, ownerID).Wait().Err)
	return first, second
}

// checkGatewaysAfterReclaim returns an error if an ordinary start can get a shared gateway once its owner is reclaimed.
func (s *script) checkGatewaysAfterReclaim(hosts []*host) error {
	first, second := s.reclaimGatewayOwner(hosts)
	if hosts[1].AllocateIn(block.NewSpan(first, first+1)).Wait().Err == nil || hosts[0].AllocateIn(block.NewSpan(second, second+1)).Wait().Err == nil {
		return errors.New("a container has the address of another host's interface")
	}
	return nil
}

func TestSharedGatewayStaysUnusedAfterItsOwnerIsReclaimed(t *testing.T) {
	runScript(t, smallBlock, func(s *script) { s.NoError(s.checkGatewaysAfterReclaim(s.startGateHosts())) })
}

func TestRequestForASharedGatewayIsRefusedAfterItsOwnerIsReclaimed(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		first, second := s.reclaimGatewayOwner(hosts)
		s.ErrorIs(hosts[1].Claim(first).Wait().Err, allocator.ErrAddressInUse)
		s.ErrorIs(hosts[0].Claim(second).Wait().Err, allocator.ErrAddressInUse)

		hosts[0].Kernel.HostAddresses.Remove(first)
		s.RunFor(5 * time.Minute)
		reservation, _ := hosts[0].Node.Replica.Plan().LookupReservation(first)
		s.NoError(hosts[1].ChangePlan(block.Change{Unreserved: reservation.Prefix}).Wait().Err)
		s.NoError(hosts[1].Claim(first).Wait().Err)
	})
}

// Such a virtual IP looks like a shared gateway. A reservation that is not static has no route.
func TestImportedAddressThatMovesToAnotherHostStaysRoutable(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		offset := s.shareAddress("interface", hosts[0], hosts[1])
		s.False(hosts[2].Node.Replica.Plan().IsReserved(offset))
		hosts[0].ReleaseAll()
		s.RunFor(5 * time.Minute)
		s.Equal(1, hosts[1].Node.Allocator.CountOwned(block.NewSpan(offset, offset+1)))
	})
}

func TestSharedGatewayStaysUnusedAfterAnEarlyUnreserve(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		gateway := s.shareAddress("interface", hosts[0], hosts[1])
		s.InterceptMessage = dropClaimRequests
		hosts[0].ReleaseAll()
		reservation, _ := hosts[0].Node.Replica.Plan().LookupReservation(gateway)
		s.Error(hosts[0].ChangePlan(block.Change{Unreserved: reservation.Prefix}).Wait().Err, "another host still has the gateway")
		s.RunFor(time.Second)
		s.Error(hosts[0].AllocateIn(block.NewSpan(gateway, gateway+1)).Wait().Err)
		hosts[1].Kernel.HostAddresses.Remove(gateway)
		s.NoError(hosts[0].ChangePlan(block.Change{Unreserved: reservation.Prefix}).Wait().Err)
	})
}

func TestGatewayStaysSharedWhicheverHostOwnsIt(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		gateway := s.shareAddress("interface", hosts[0], hosts[1])
		hosts[2].Kernel.HostAddresses.Add(gateway)
		hosts[0].ReleaseAll()
		s.RunFor(5 * time.Minute)
		owner, other := hosts[1], hosts[2]
		if owner.Node.Allocator.CountOwned(block.NewSpan(gateway, gateway+1)) == 0 {
			owner, other = other, owner
		}
		for _, sharer := range []*host{owner, other} {
			s.Empty(sharer.Node.Gate.ListFindings())
			s.False(sharer.Node.Gate.MayHaveUnprotectedAddress())
		}
		s.NoError(owner.Leave().Wait().Err)
		s.Error(hosts[0].Claim(gateway).Wait().Err)
		s.RunFor(5 * time.Minute)
		s.Equal(1, other.Node.Allocator.CountOwned(block.NewSpan(gateway, gateway+1)))
		s.Empty(other.Node.Gate.ListFindings())
	})
}

func TestSharedGatewayStaysUnusedAfterAnUnreserveBelowVersion4(t *testing.T) {
	options := smallBlock
	options.FoundingVersion = replica.Version4
	runScript(t, options, func(s *script) {
		hosts := s.startMigratedHosts()
		gateway := s.shareAddress("interface", hosts[0], hosts[1])
		s.InterceptMessage = dropClaimRequests
		hosts[0].ReleaseAll()
		s.RunFor(time.Second)
		s.MigrateFrom(replica.Version3)
		s.RunFor(time.Second)
		reservation, isReserved := hosts[0].Node.Replica.Plan().LookupReservation(gateway)
		s.True(isReserved)
		s.ErrorContains(hosts[0].ChangePlan(block.Change{Unreserved: reservation.Prefix}).Wait().Err, "that an interface has")
		s.RunFor(5 * time.Second)
		s.Error(hosts[0].AllocateIn(block.NewSpan(gateway, gateway+1)).Wait().Err)
		hosts[1].Kernel.HostAddresses.Remove(gateway)
		s.NoError(hosts[0].ChangePlan(block.Change{Unreserved: reservation.Prefix}).Wait().Err)
	})
}
