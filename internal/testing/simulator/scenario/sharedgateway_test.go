package scenario

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ringlet/internal/core/block"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/knownbug"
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

func TestSharedGatewayStaysUnusedAfterItsOwnerIsReclaimed(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		// Each possible successor lacks one of the gateways.
		first, second := s.shareAddress("interface", hosts[2], hosts[0]), s.shareAddress("interface", hosts[2], hosts[1])
		ownerID := hosts[2].ID()
		hosts[2].Destroy()
		s.RunFor(5 * time.Minute)
		s.NoError(hosts[0].Reclaim(true, ownerID).Wait().Err)
		var err error
		if hosts[1].Claim(first).Wait().Err == nil || hosts[0].Claim(second).Wait().Err == nil {
			err = errors.New("a container has the address of another host's interface")
		}
		knownbug.ExpectFailure(t, "N187", err)
	})
}
