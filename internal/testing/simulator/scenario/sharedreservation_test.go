package scenario

import (
	"errors"
	"net/netip"
	"strings"
	"testing"
	"time"

	"ringlet/internal/api"
	"ringlet/internal/core/allocator"
	"ringlet/internal/core/block"
	"ringlet/internal/core/messaging"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/command"
	"ringlet/internal/protocol/gate"
	"ringlet/internal/protocol/node"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func (s *script) startImportingHosts() []*host {
	hosts := s.AddHosts("a", 3)
	s.RunFor(time.Second)
	hosts[0].Node.Founder.Init(bootstrap.InitOptions{NeedsImport: true}, func(_ bootstrap.InitResult, err error) { s.NoError(err) })
	s.RunFor(time.Minute)
	for _, member := range hosts {
		member.HasImported = true
	}
	return hosts
}

func (s *script) startMigratedHosts() []*host {
	hosts := s.startImportingHosts()
	s.NoError(hosts[0].FinishImport().Wait().Err)
	s.RunFor(time.Minute)
	return hosts
}

// reserveVirtualIP returns an address with an operator's static reservation, which holders have on their own interfaces.
func (s *script) reserveVirtualIP(holders ...*host) block.Offset {
	const offset = 20
	prefix := netip.PrefixFrom(holders[0].Node.Replica.Plan().ToAddress(offset), 32)
	s.NoError(holders[0].ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: prefix, IsStatic: true}}).Wait().Err)
	for _, holder := range holders {
		holder.Kernel.HostAddresses.Add(offset)
		s.RunFor(5 * time.Minute)
	}
	return offset
}

func TestHostCannotLeaveWithAReservedVirtualIP(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		offset := s.reserveVirtualIP(hosts[1])
		s.ErrorIs(hosts[1].Leave().Wait().Err, node.ErrHasAllocations)
		s.Error(hosts[0].Claim(offset).Wait().Err)
	})
}

func TestVirtualIPThatTwoHostsHadCanBeRequestedAfterwards(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		offset := s.reserveVirtualIP(hosts[1], hosts[2])
		hosts[1].Kernel.HostAddresses.Remove(offset)
		hosts[2].Kernel.HostAddresses.Remove(offset)
		s.RunFor(5 * time.Minute)
		s.NoError(hosts[0].Claim(offset).Wait().Err)
	})
}

func TestOwnerOfAGatewayThatWasReleasedBelowVersion4LeavesOnceItIsReservedAsShared(t *testing.T) {
	options := smallBlock
	options.FoundingVersion = replica.Version4
	runScript(t, options, func(s *script) {
		hosts := s.startMigratedHosts()
		gateway := s.shareAddress("interface", hosts[0], hosts[1])
		hosts[0].ReleaseAll()
		s.RunFor(5 * time.Minute)
		s.MigrateFrom(replica.Version3)
		hosts[2].Kernel.HostAddresses.Add(gateway)
		s.RunFor(5 * time.Minute)
		refusal := hosts[1].Leave().Wait().Err
		knownbug.ExpectFailure(t, "N292", refusal, node.ErrHasAllocations.Error())
		s.ErrorIs(refusal, node.ErrHasAllocations)
		s.reserveShared(hosts[2], gateway)
		s.NoError(hosts[1].Leave().Wait().Err)
		s.ErrorIs(hosts[0].Claim(gateway).Wait().Err, allocator.ErrAddressInUse)
	})
}

func TestNoRequestGetsAReservedGatewayWhileItsOwnersChange(t *testing.T) {
	runScript(t, simulator.Options{CIDR: "10.32.0.0/25"}, func(s *script) {
		hosts := s.AddHosts("a", 8)
		s.Bootstrap()
		keeper := hosts[0]
		gateway := s.shareAddress("interface", hosts[1], keeper)
		for _, sharer := range hosts[1:4] {
			sharer.Kernel.HostAddresses.Add(gateway)
		}
		requestGateway := func(duration time.Duration) {
			for end := s.Now() + duration; s.Now() < end; s.RunFor(time.Duration(1+s.Random.IntN(200)) * time.Millisecond) {
				serving := s.FilterHosts((*host).IsServing)
				s.Error(serving[s.Random.IntN(len(serving))].Claim(gateway).Wait().Err)
			}
		}
		// A host whose daemon is stopped cannot claim the address, so only the reservation protects it.
		keeper.Crash()
		hosts[1].ReleaseAll()
		for range 4 {
			requestGateway(2 * time.Minute)
			owner := s.FindHost(s.FilterHosts((*host).IsServing)[0].Node.Replica.Ring().Lookup(gateway).Owner.Node)
			if s.Random.IntN(2) == 0 {
				owner.Reboot()
				requestGateway(time.Minute)
			}
			leave := owner.Leave()
			requestGateway(10 * time.Second)
			s.NoError(leave.Wait().Err)
		}
	})
}

func TestUnreserveOfASharedGatewayNeedsAnAnswerOfEveryHost(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		gateway := s.shareAddress("interface", hosts[0], hosts[1])
		hosts[1].Crash()
		hosts[0].ReleaseAll()
		s.RunFor(5 * time.Minute)
		reservation, _ := hosts[0].Node.Replica.Plan().LookupReservation(gateway)
		for _, change := range []block.Change{{Unreserved: reservation.Prefix}, {Reserved: &block.Reservation{Prefix: reservation.Prefix, IsStatic: true}}} {
			var refusal error
			hosts[0].RunOnLoop("change the plan", func() {
				hosts[0].Commands.ChangePlan(command.PlanRequest{Change: change}, func(_ api.PlanChangeResult, err error) { refusal = err })
			})
			s.RunFor(time.Minute)
			s.ErrorContains(refusal, "do not answer")
		}
		s.Error(hosts[0].Claim(gateway).Wait().Err)
	})
}

func TestSharedGatewayStaysUnusedIfUnreservePrecedesItsRelease(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startGateHosts()
		gateway := s.shareAddress("interface", hosts[0], hosts[1])
		s.InterceptMessage = dropClaimRequests
		reservation, _ := hosts[0].Node.Replica.Plan().LookupReservation(gateway)
		hosts[0].ChangePlan(block.Change{Unreserved: reservation.Prefix}).Wait()
		hosts[0].ReleaseAll()
		s.RunFor(5 * time.Second)
		s.Error(hosts[0].AllocateIn(block.NewSpan(gateway, gateway+1)).Wait().Err)
	})
}

func TestRequestForASharedGatewayIsRefusedInsideAStaticReservation(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		gateway := hosts[0].Allocate(simulator.SharedGatewayID).Wait().Result
		address := s.Block.ToAddress(gateway)
		wider := block.Reservation{Prefix: netip.PrefixFrom(address, 30).Masked(), IsStatic: true}
		s.NoError(hosts[0].ChangePlan(block.Change{Reserved: &wider}).Wait().Err)
		hosts[1].Kernel.HostAddresses.Add(gateway)
		s.reserveShared(hosts[1], gateway)
		s.RunFor(5 * time.Minute)
		s.Empty(hosts[1].Node.Gate.ListFindings())
		s.InterceptMessage = dropClaimRequests
		hosts[0].ReleaseAll()
		s.RunFor(5 * time.Second)
		unreserve := block.Change{Unreserved: netip.PrefixFrom(address, 32)}
		s.ErrorIs(hosts[0].Claim(gateway).Wait().Err, allocator.ErrAddressInUse)
		s.ErrorContains(hosts[0].ChangePlan(unreserve).Wait().Err, "that an interface has")

		hosts[1].Kernel.HostAddresses.Remove(gateway)
		s.NoError(hosts[0].ChangePlan(unreserve).Wait().Err)
		s.NoError(hosts[0].Claim(gateway).Wait().Err)
		s.Equal([]block.Reservation{wider}, hosts[0].Node.Replica.Plan().ListReservations())
	})
}

func TestUnreserveAroundAnUnmarkedGatewayIsRefused(t *testing.T) {
	options := smallBlock
	options.FoundingVersion = replica.Version4
	runScript(t, options, func(s *script) {
		hosts := s.startMigratedHosts()
		gateway := hosts[0].Allocate(simulator.SharedGatewayID).Wait().Result
		wider := block.Reservation{Prefix: netip.PrefixFrom(s.Block.ToAddress(gateway), 30).Masked(), IsStatic: true}
		s.NoError(hosts[0].ChangePlan(block.Change{Reserved: &wider}).Wait().Err)
		// An earlier release has not nested a reservation of the gateway.
		s.InterceptMessage = dropClaimRequests
		hosts[1].Kernel.HostAddresses.Add(gateway)
		s.RunFor(5 * time.Minute)
		hosts[0].ReleaseAll()
		s.ErrorContains(hosts[0].ChangePlan(block.Change{Unreserved: wider.Prefix}).Wait().Err, "that an interface has")
		hosts[1].Kernel.HostAddresses.Remove(gateway)
		s.NoError(hosts[0].ChangePlan(block.Change{Unreserved: wider.Prefix}).Wait().Err)
	})
}

// createUnusedNestedReservation leaves a gateway's reservation inside a static one, after the last use of that gateway.
func (s *script) createUnusedNestedReservation(hosts []*host) (wider, nested netip.Prefix) {
	gateway := hosts[0].Allocate(simulator.SharedGatewayID).Wait().Result
	address := s.Block.ToAddress(gateway)
	wider = netip.PrefixFrom(address, 30).Masked()
	s.NoError(hosts[0].ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: wider, IsStatic: true}}).Wait().Err)
	s.reserveShared(hosts[1], gateway)
	hosts[0].ReleaseAll()
	return wider, netip.PrefixFrom(address, 32)
}

func TestUnreserveOfANestedReservationIsIdempotent(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		wider, nested := s.createUnusedNestedReservation(hosts)
		for range 2 {
			s.NoError(hosts[0].ChangePlan(block.Change{Unreserved: nested}).Wait().Err)
			s.Equal([]block.Reservation{{Prefix: wider, IsStatic: true}}, hosts[0].Node.Replica.Plan().ListReservations())
		}
		for address := wider.Addr(); wider.Contains(address); address = address.Next() {
			if address != nested.Addr() {
				s.ErrorContains(hosts[0].ChangePlan(block.Change{Unreserved: netip.PrefixFrom(address, 32)}).Wait().Err, "overlaps")
			}
		}
	})
}

func TestUnreserveOfAnUnreservedCIDRAroundASharedGatewayIsRefused(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		address := s.Block.ToAddress(s.shareAddress("interface", hosts[0], hosts[1]))
		s.ErrorContains(hosts[0].ChangePlan(block.Change{Unreserved: netip.PrefixFrom(address, 30).Masked()}).Wait().Err, address.String()+"/32")
	})
}

func TestWiderReservationEndsOnlyAfterItsNestedOne(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		wider, nested := s.createUnusedNestedReservation(hosts)
		s.ErrorContains(hosts[0].ChangePlan(block.Change{Unreserved: wider}).Wait().Err, nested.String())
		s.Len(hosts[0].Node.Replica.Plan().ListReservations(), 2)
		for _, prefix := range []netip.Prefix{nested, wider, nested, wider} {
			s.NoError(hosts[0].ChangePlan(block.Change{Unreserved: prefix}).Wait().Err)
		}
		s.Empty(hosts[0].Node.Replica.Plan().ListReservations())
	})
}

func TestRefusalOfUnreserveListsEachAddressOnce(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		s.InterceptMessage = dropClaimRequests
		address := s.Block.ToAddress(s.reserveVirtualIP(hosts...))
		err := hosts[0].ChangePlan(block.Change{Unreserved: netip.PrefixFrom(address, 32)}).Wait().Err
		s.Error(err)
		// The owner's gate protects the address, so only the other hosts report it.
		s.Equal(len(hosts)-1, strings.Count(err.Error(), address.String()), "%v", err)
	})
}

func (s *script) finishImport(operator *host) error {
	return s.requestImportFinish(operator, api.ImportFinishRequest{})
}

func (s *script) requestImportFinish(operator *host, request api.ImportFinishRequest) error {
	result := errors.New("no reply")
	operator.RunOnLoop("finish the import", func() {
		operator.Commands.FinishImport(request, func(_ api.ImportFinishResult, err error) { result = err })
	})
	s.RunFor(time.Minute)
	return result
}

func TestImportRefusalNamesOnlyTheImporterThatCannotScan(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		const gateway = 20
		hosts := s.startImportingHosts()
		hosts[1].Kernel.HostAddresses.Add(gateway)
		s.NoError(hosts[2].ClaimInNamespace(simulator.SharedGatewayID, gateway, 0).Wait().Err)
		for _, scanDuration := range []time.Duration{50 * time.Second, 0} {
			hosts[2].Kernel.ScanDuration, hosts[2].Kernel.FailsScans = scanDuration, scanDuration == 0
			s.RunFor(time.Minute)
			err := s.finishImport(hosts[0])
			s.ErrorContains(err, `no complete scan of their interfaces: "a-2"`)
			s.NotContains(err.Error(), "a-1")
		}
		hosts[2].Kernel.FailsScans = false
		s.NoError(s.finishImport(hosts[0]))
	})
}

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
		s.SharedGateways.Add(gateway)
		err := s.finishImport(hosts[0])
		s.Error(hosts[0].AllocateIn(block.NewSpan(gateway, gateway+1)).Wait().Err)
		s.ErrorContains(err, `no complete scan of their interfaces: "a-1"`)
	})
}

func TestImportDoesNotFinishIfAHostJoinsDuringTheScans(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startImportingHosts()
		hosts[2].Kernel.ScanDuration = 8 * time.Second
		s.AfterFunc(2*time.Second, func() { s.AddHost("a") })
		s.ErrorContains(s.finishImport(hosts[0]), `not imported: "a-3"`)
	})
}

func TestImportDoesNotFinishAfterTheImporterOfASharedGatewayIsReclaimed(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		const gateway = 20
		hosts := s.startImportingHosts()
		hosts[0].Kernel.HostAddresses.Add(gateway)
		hosts[1].Kernel.HostAddresses.Add(gateway)
		s.NoError(hosts[2].ClaimInNamespace(simulator.SharedGatewayID, gateway, 0).Wait().Err)
		importerID := hosts[2].ID()
		hosts[2].Destroy()
		s.RunFor(5 * time.Minute)
		s.NoError(hosts[0].Reclaim(true, importerID).Wait().Err)
		s.ErrorContains(s.finishImport(hosts[0]), s.Block.ToAddress(gateway).String())

		s.NoError(hosts[1].ClaimInNamespace(simulator.SharedGatewayID, gateway, 0).Wait().Err)
		s.NoError(s.finishImport(hosts[0]))
	})
}

// dropClaimRequests keeps a test within the interval between two periodic claims.
func dropClaimRequests(message *simulator.Message) {
	if message.Kind != messaging.KindClaimRequest {
		message.Deliver()
	}
}

func TestSharedGatewayThatAHostGetsAfterTheLossOfItsOwnerDoesNotBlockReclaim(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startMigratedHosts()
		gateway := s.shareAddress("interface", hosts[0], hosts[1])
		s.SharedGateways.Add(gateway)
		destroyedIDs := simulator.DestroyHosts(hosts[0])
		hosts[2].Kernel.HostAddresses.Add(gateway)
		s.RunFor(5 * time.Minute)
		s.NoError(hosts[1].Reclaim(true, destroyedIDs...).Wait().Err)
		s.Error(hosts[1].Claim(gateway).Wait().Err)
	})
}

func TestSharedGatewayWhoseClaimHasNoAnswerDoesNotBlockRecover(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		surviving, lost := s.AddHosts("a", 3), s.AddHosts("b", 3)
		s.Bootstrap()
		gateway := s.shareAddress("interface", lost[0], lost[1])
		s.SharedGateways.Add(gateway)
		simulator.DestroyHosts(lost...)
		surviving[1].Kernel.HostAddresses.Add(gateway)
		s.RunFor(5 * time.Minute)
		s.InterceptMessage = dropClaimRequests
		s.NoError(surviving[0].Recover().Wait().Err)
		s.RunFor(time.Minute)
		owner := s.FindHost(surviving[0].Node.Replica.Ring().Lookup(gateway).Owner.Node)
		s.ErrorIs(owner.Claim(gateway).Wait().Err, allocator.ErrAddressInUse)
	})
}

func TestSharedGatewayThatAContainerGotBelowVersion4DoesNotBlockRecover(t *testing.T) {
	options := smallBlock
	options.FoundingVersion, options.IsMigrated = replica.Version4, true
	runScript(t, options, func(s *script) {
		surviving, lost := s.AddHosts("a", 3), s.AddHosts("b", 3)
		s.Bootstrap()
		gateway := lost[0].Allocate(simulator.SharedGatewayID).Wait().Result
		surviving[1].Kernel.HostAddresses.Add(gateway)
		s.reserveShared(surviving[1], gateway)
		s.InterceptMessage = dropClaimRequests
		lost[0].ReleaseAll()
		s.RunFor(time.Second)
		s.MigrateFrom(replica.Version3)
		s.RunFor(time.Second)
		s.NoError(lost[0].Claim(gateway).Wait().Err)
		s.InterceptMessage = nil
		s.RunFor(5 * time.Minute)
		unreserve := block.Change{Unreserved: netip.PrefixFrom(s.Block.ToAddress(gateway), 32)}
		s.ErrorContains(surviving[0].ChangePlan(unreserve).Wait().Err, "that an interface has")
		simulator.DestroyHosts(lost...)
		s.RunFor(5 * time.Minute)
		knownbug.ExpectFailure(t, "N411", surviving[0].Recover().Wait().Err, "an address that an interface has")
		// The workaround takes effect although the lost owner cannot confirm it.
		shared := block.Reservation{Prefix: unreserve.Unreserved, IsStatic: true, IsShared: true}
		s.ErrorContains(surviving[0].ChangePlan(block.Change{Reserved: &shared}).Wait().Err, "have not confirmed it")
		s.NoError(surviving[0].Recover().Wait().Err)
		s.Error(surviving[0].AllocateIn(block.NewSpan(gateway, gateway+1)).Wait().Err)
	})
}

func TestImportDoesNotFreeTheGatewayOfAHostWhoseScanIsOff(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		const gateway = 20
		hosts, address := s.startImportingHosts(), s.Block.ToAddress(gateway)
		hosts[1].Kernel.Restriction = gate.DisabledRestriction
		hosts[1].Kernel.Network.Interfaces = []overlap.Interface{{Name: "cni0", Address: netip.PrefixFrom(address, 32)}}
		s.RunFor(5 * time.Minute)
		request := api.ImportFinishRequest{IgnoresSandboxes: true}
		s.ErrorContains(s.requestImportFinish(hosts[0], request), address.String())
		s.NoError(hosts[1].ClaimInNamespace(simulator.SharedGatewayID, gateway, 0).Wait().Err)
		s.NoError(s.requestImportFinish(hosts[0], request))
	})
}

func TestVirtualIPBlocksRecoverAfterARestartOfItsDaemon(t *testing.T) {
	options := smallBlock
	options.IsMigrated = true
	runScript(t, options, func(s *script) {
		surviving, lost := s.AddHosts("a", 3), s.AddHosts("b", 3)
		s.Bootstrap()
		virtualIP := lost[0].Allocate("balancer").Wait().Result
		reservation := block.Reservation{Prefix: netip.PrefixFrom(s.Block.ToAddress(virtualIP), 32), IsStatic: true}
		s.NoError(surviving[0].ChangePlan(block.Change{Reserved: &reservation}).Wait().Err)
		surviving[1].Kernel.HostAddresses.Add(virtualIP)
		s.RunFor(5 * time.Minute)
		surviving[1].Crash()
		surviving[1].Start()
		s.RunFor(5 * time.Minute)
		simulator.DestroyHosts(lost...)
		s.RunFor(5 * time.Minute)
		s.ErrorContains(surviving[0].Recover().Wait().Err, "that an interface has")
	})
}

func TestImportDoesNotFinishWhileAScanIsRestricted(t *testing.T) {
	runScript(t, smallBlock, func(s *script) {
		hosts := s.startImportingHosts()
		hosts[1].Kernel.Restriction, hosts[2].Kernel.Restriction = "it lacks CAP_SYS_ADMIN", gate.PeersRestriction
		err := s.finishImport(hosts[0])
		s.ErrorContains(err, `"a-1" (it lacks CAP_SYS_ADMIN)`)
		s.ErrorContains(err, `"a-2" (`+gate.PeersRestriction)
		hosts[1].Kernel.Restriction, hosts[2].Kernel.Restriction = gate.DisabledRestriction, ""
		s.ErrorContains(s.finishImport(hosts[0]), `"a-1" (`+gate.DisabledRestriction)
		hosts[2].Kernel.Restriction = gate.PeersRestriction
		s.Len(hosts[0].FinishImport().Wait().Result.Unchecked, 2)
	})
}

func TestVirtualIPThatMovesAfterTheImportOutlastsItsImporter(t *testing.T) {
	for name, endImporter := range map[string]func(*host){"release": func(importer *host) { importer.ReleaseAll() }, "destruction": (*host).Destroy} {
		t.Run(name, func(t *testing.T) {
			options := smallBlock
			options.HasFenceHook = true
			runScript(t, options, func(s *script) {
				hosts := s.startMigratedHosts()
				hosts = append(hosts, s.AddHosts("a", 2)...)
				s.RunFor(time.Minute)
				importer, holder := hosts[1], hosts[2]
				offset := importer.Allocate(simulator.SharedGatewayID).Wait().Result
				holder.Kernel.HostAddresses.Add(offset)
				s.RunFor(2 * time.Minute)
				// A stopped daemon claims nothing.
				holder.Crash()
				s.RunFor(time.Minute)
				endImporter(importer)
				s.RunFor(2 * time.Minute)
				for _, other := range s.FilterHosts((*host).IsServing) {
					s.Error(other.Claim(offset).Wait().Err)
				}
			})
		})
	}
}
