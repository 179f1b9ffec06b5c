package scenario

import (
	"errors"
	"testing"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/testing/simulator"
)

// importGateway lets importer allocate offset under id, and adds it to an interface of sharer.
func (s *script) importGateway(id string, offset block.Offset, importer, sharer *host) {
	s.NoError(importer.ClaimInNamespace(id, offset, 0).Wait().Err)
	sharer.Kernel.HostAddresses.Add(offset)
}

// No claim of a sharer arrives, so only the end of the import can protect the gateways.
func TestSharedGatewayStaysUnusedIfItsOwnerIsLostJustAfterTheImport(t *testing.T) {
	checkGatewaysAfterImport(t, func(s *script, operator *host) error { return s.finishImport(operator) })
}

func TestSharedGatewayStaysUnusedIfItsOwnerIsLostAfterAForcedImport(t *testing.T) {
	checkGatewaysAfterImport(t, func(_ *script, operator *host) error { return operator.FinishImport().Wait().Err })
}

func checkGatewaysAfterImport(t *testing.T, finishImport func(s *script, operator *host) error) {
	runScript(t, smallBlock, func(s *script) {
		const first, second, unshared = 20, 21, 22
		hosts := s.startImportingHosts()
		// Each possible successor lacks one of the gateways.
		s.importGateway("interface/192.0.2.1", first, hosts[2], hosts[0])
		s.importGateway("interface/192.0.2.2", second, hosts[2], hosts[1])
		s.importGateway("interface/192.0.2.3", unshared, hosts[1], hosts[1])
		s.InterceptMessage = dropClaimRequests
		s.NoError(finishImport(s, hosts[0]))
		destroyedIDs := simulator.DestroyHosts(hosts[2])
		s.RunFor(5 * time.Minute)
		s.NoError(hosts[0].Reclaim(true, destroyedIDs...).Wait().Err)
		s.InterceptMessage = nil
		s.Error(hosts[1].AllocateIn(block.NewSpan(first, first+1)).Wait().Err)
		s.Error(hosts[0].AllocateIn(block.NewSpan(second, second+1)).Wait().Err)
		s.Error(hosts[1].Claim(first).Wait().Err)
		_, static := hosts[0].Node.Replica.Plan().ListUnavailable()
		s.Equal([]block.Offset{first, second}, static.ToArray())
	})
}

func TestImportDoesNotFinishUntilItsSharedGatewayIsReserved(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startImportingHosts()
		s.importGateway(simulator.SharedGatewayID, 20, hosts[2], hosts[1])
		s.InterceptMessage = func(message *simulator.Message) {
			if message.Kind != messaging.KindPlanProposal {
				message.Deliver()
			}
		}
		s.ErrorContains(s.finishImport(hosts[1]), "a shared address is not reserved")
		s.True(hosts[1].Node.Replica.IsImporting())
		s.InterceptMessage = nil
		s.NoError(s.finishImport(hosts[1]))
		s.RunFor(5 * time.Minute)
		s.Empty(hosts[1].Node.Gate.ListFindings())
	})
}

func TestImportReservesNoAddressOfAContainer(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startImportingHosts()
		s.importGateway("web", 20, hosts[2], hosts[1])
		s.ErrorContains(s.finishImport(hosts[0]), `"web" on host "a-2" holds`)
		s.Empty(hosts[0].Node.Replica.Plan().Reservations)
	})
}

func TestImportDoesNotFinishWhileAHostCannotListItsInterfaces(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startImportingHosts()
		hosts[1].Kernel.Restriction = gate.DisabledRestriction
		hosts[1].Kernel.Network.Err = errors.New("netlink is refused")
		s.RunFor(5 * time.Minute)
		request := api.ImportFinishRequest{IgnoresSandboxes: true}
		s.ErrorContains(s.requestImportFinish(hosts[0], request), `"a-1" (netlink is refused)`)
		hosts[1].Kernel.Network.Err = nil
		s.NoError(s.requestImportFinish(hosts[0], request))
	})
}
