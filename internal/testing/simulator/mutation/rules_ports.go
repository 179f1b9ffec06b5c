package mutation

func init() { Mutations = append(Mutations, portMutations...) }

// portMutations remove the rules that keep an address unused while a port mapping may lead to it.
var portMutations = []Mutation{
	removeTestedRule("gate-retains-nothing", Test{"test/containers", "TestAddressStaysOnItsHostWhileIPTablesFails"},
		Edit{"runtime/cleanup/mappings.go", "q.mappings.held.AddMany(append(stale, undecided...))", "_ = undecided"}),
	removeTestedRule("restart-forgets-retention", Test{"test/containers", "TestAddressStaysOnItsHostAfterARestart"},
		Edit{"runtime/cleanup/mappings.go", "q.local.Counts().IsUnscanned", "false"}),
	removeTestedRule("transfer-ignores-retention", Test{"internal/protocol/refill", "TestLeaveNamesThePublishedPorts"},
		Edit{"core/hold/rules.go", `"cleanup", TierNever, NamedNever, TransferNever`, `"cleanup", TierReady, NamedAlways, TransferOnDemand`}),
	removeTestedRule("transfer-ignores-flows", Test{"internal/runtime/cleanup", "TestAddressLeavesTheHostOnlyAfterItsFlows"},
		Edit{"core/allocator/space.go", "GetHeld(hold.Flows).CountInSpan(span) > 0", "GetHeld(hold.Flows).CountInSpan(span) < 0"}),
	removeTestedRule("mapped-address-leaves-quarantine", Test{"internal/core/allocator", "TestCleanupHold"},
		Edit{"core/quarantine/scan.go", " && !awaitsCleanup", " && (!awaitsCleanup || true)"}),
	removeTestedRule("delete-trusts-portmap", Test{"test/containers", "TestAddressStaysOnItsHostWhileIPTablesFails"},
		Edit{"platform/hostport/legacy.go", "hasStaleMapping(); !remains {", "hasStaleMapping(); !remains || true {"}),
	removeTestedRule("skipped-removal-ends-retention", Test{"test/containers", "TestDonorGivesOtherAddressesThanThoseWithAMapping"},
		Edit{"runtime/cleanup/mappings.go", "return offsets, errRunning", "return nil, nil"}),
	removeTestedRule("failures-end-retention", Test{"test/containers", "TestAddressStaysOnItsHostAfterARestart"},
		Edit{"runtime/cleanup/mappings.go", "return offsets, removal.err", "return nil, nil"}),
	removeTestedRule("repeated-add-forgets-backend", Test{"internal/platform/hostport", "TestAddReplacesTheRulesOfThePreviousRelease"},
		Edit{"platform/hostport/hostport.go", "o.HasRecord() || len(mappings) == 0", "len(mappings) == 0"}),
	removeTestedRule("repair-maps-released-address", Test{"test/containers", "TestPublishedPortReturnsAfterAFirewallReload"},
		Edit{"platform/hostport/repair.go", "if p.isForeign(saved.owner, mappings) {", "if false {"}),
}
