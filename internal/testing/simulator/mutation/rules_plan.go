package mutation

func init() { Mutations = append(Mutations, planMutations...) }

var planningTests = Test{"internal/protocol/planning", "."}

// planMutations remove the rules of the address plan.
var planMutations = []Mutation{
	removeTestedRule("leave-frees-virtual-ip", Test{"internal/testing/simulator/scenario", "TestHostCannotLeaveWithAReservedVirtualIP"},
		Edit{"protocol/node/gate.go", "!reservation.IsShared &&", "!reservation.IsStatic &&"}),
	removeTestedRule("request-gets-shared-gateway", Test{"internal/testing/simulator/scenario", "TestRequestForASharedGateway"},
		Edit{"core/hold/rules.go", "TierNever, NamedUnlessStatic", "TierNever, NamedAlways"}),
	removeTestedRule("unreserve-frees-shared-gateway", Test{"internal/testing/simulator/scenario", "TestSharedGatewayStaysUnusedAfterAnEarlyUnreserve"},
		Edit{"protocol/command/plan.go", "sharedOffsets.Contains(offset)", "(false && sharedOffsets.Contains(offset))"}),
	removeRule("reservation-command-without-revision",
		Edit{"protocol/planning/planning.go", "next == plan && waiting.token == 0", "next == plan"}),
	removeTestedRule("any-revision-completes-request", Test{"internal/protocol/command", "TestOutdatedHostNeedsARevisionOfItsOwn"},
		Edit{"protocol/planning/planning.go", "if slices.Contains(change.Plan.RequestTokens, waiting.token) {", "if true {"}),
	removeTestedRule("canceled-change-is-retried", Test{"internal/protocol/command", "TestCanceledUnreserveIsNotRetried"},
		Edit{"protocol/planning/planning.go", "case waiting.checkCanceled != nil:", "case false:"}),
	removeGuard("guards-ignore-closed-site", "command/guard.go", "if !r.node.Replica.HasUnreleasedClosure() {", "if true {"),
	removeGuard("reclaim-ignores-closed-successor", "command/successors.go", "state.ListPeerEpochs()", "state.Epochs()"),
	removeTestedRule("unreserve-frees-unmarked-gateway", Test{"internal/testing/simulator/scenario", "TestSharedGatewayStaysUnusedAfterAnUnreserveBelow"},
		Edit{"protocol/audit/inspection.go", "|| mayBeShared)", "|| (false && mayBeShared))"}),
	removeTestedRule("static-reservation-hides-gateway", Test{"internal/testing/simulator/scenario", "TestRequestForASharedGatewayIsRefusedInside"},
		Edit{"core/block/plan.go", "offset); isNested {", "offset); false && isNested {"}),
	removeTestedRule("import-finishes-without-gateway", Test{"internal/testing/simulator/scenario", "TestImportDoesNotFinishAfter"},
		Edit{"protocol/command/import.go", "len(missing) == 0", "true"}),
	removeTestedRule("import-finishes-without-scan", Test{"internal/testing/simulator/scenario", "TestImportDoesNotFreeTheGateway"},
		Edit{"protocol/command/import.go", "r.checkScansComplete(inspections); err != nil {\n\t\treturn err", "r.checkScansComplete(inspections); err != nil {\n\t\treturn nil"}),
	removeGuard("recovery-trusts-restricted-scan", "command/recover.go", "case len(restricted) > 0:", "case false:"),
	removeTestedRule("every-domain-selects-itself", planningTests,
		Edit{"core/epoch/plan.go", "plan.Domain == 0 && e.takesOver(NetworkOffset):", "plan.Domain == 0:"}),
	removeTestedRule("reservation-stays-free", planningTests, Edit{"core/hold/table.go", "t.free[tier].Subtract(remaining)", "_ = tier"}),
	removeTestedRule("pin-not-logged", Test{"internal/protocol/claims", "TestStaticAddressRestartsInASplit"},
		Edit{"core/allocator/pin.go", "a.appendEntry(entryPin, encodeOffset(a.buffer[:0], offset))", ""}),
	removeTestedRule("claim-not-logged", Test{"internal/protocol/claims", "TestAddressThatIsGrantedAfterItsClaimant"},
		Edit{"protocol/claims/claims.go", "c.host.State.Supports(replica.FeatureLoggedClaims)", "false"}),
	removeTestedRule("claim-overtakes-its-log-entry", Test{"internal/protocol/claims", "TestStaticClaimReachesNoOwner"},
		Edit{"protocol/claims/claims.go", "RaiseBarrierTo(sequence)", "RaiseBarrierTo(0 * sequence)"}),
	removeTestedRule("late-grant-not-pinned", Test{"internal/protocol/claims", "TestAddressThatIsGrantedAfterItsClaimant"},
		Edit{"core/allocator/pin.go", "len(requested) < span.Count() && ", ""}),
	removeTestedRule("pinned-fragment-returned", Test{"internal/protocol/claims", "TestStaticAddressRestartsInASplit"},
		Edit{"core/hold/rules.go", `"pinned", TierPinned, NamedAlways, TransferOnDemand`, `"pinned", TierPinned, NamedAlways, TransferAlways`}),
	removeTestedRule("static-fragment-returned", Test{"internal/protocol/claims", "TestStaticAddressRestartsInASplit"},
		Edit{"core/hold/rules.go", "TierNever, NamedAlways, TransferOnDemand", "TierNever, NamedAlways, TransferAlways"}),
	removeTestedRule("snapshot-without-plan", planningTests, Edit{"core/replica/persistence.go", "if r.plan.Revision > 0 {", "if false {"}),
}
