package scenario

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// shareAddress allocates an address on owner with the ID kind/ADDRESS, and adds it to an interface of sharer.
// Only the form of the ID matters, so ADDRESS is merely unique.
func (s *script) shareAddress(kind string, owner, sharer *host) block.Offset {
	call := owner.Allocate(fmt.Sprintf("%s/192.0.2.%d", kind, owner.CountContainers())).Wait()
	s.NoError(call.Err)
	sharer.Kernel.HostAddresses.Add(call.Result)
	s.RunFor(5 * time.Minute)
	return call.Result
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

// checkGatewaysAfterReclaim returns an error if a gateway that hosts share can be allocated once its owner is reclaimed.
func (s *script) checkGatewaysAfterReclaim(hosts []*host) error {
	// Each possible successor lacks one of the gateways.
	first, second := s.shareAddress("interface", hosts[2], hosts[0]), s.shareAddress("interface", hosts[2], hosts[1])
	ownerID := hosts[2].ID()
	hosts[2].Destroy()
	s.RunFor(5 * time.Minute)
	s.NoError(hosts[0].Reclaim(true, ownerID).Wait().Err)
	if hosts[1].Claim(first).Wait().Err == nil || hosts[0].Claim(second).Wait().Err == nil {
		return errors.New("a container has the address of another host's interface")
	}
	return nil
}

func TestSharedGatewayStaysUnusedAfterItsOwnerIsReclaimed(t *testing.T) {
	runScript(t, smallBlock, func(s *script) { s.NoError(s.checkGatewaysAfterReclaim(s.startGateHosts())) })
}

func TestSharedGatewayStaysUnusedIfItsOwnerIsLostBeforeItsReservation(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		s.InterceptMessage = func(message *simulator.Message) {
			if message.Kind != messaging.KindPlanProposal {
				message.Deliver()
			}
		}
		knownbug.ExpectFailure(t, "N187", s.checkGatewaysAfterReclaim(hosts))
	})
}

func TestOnlyASharedGatewayIsReserved(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		gateway, duplicate := s.shareAddress("interface", hosts[0], hosts[1]), s.shareAddress("web", hosts[2], hosts[1])
		plan := hosts[2].Node.Replica.Plan()
		s.True(plan.IsReserved(gateway))
		s.False(plan.IsReserved(duplicate))
	})
}
