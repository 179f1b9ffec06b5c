package mutation

func init() { Mutations = append(Mutations, portMutations...) }

// portMutations remove the rules that keep an address on its host while a port mapping may lead to it.
var portMutations = []Mutation{
	removeTestedRule("gate-retains-nothing", Test{"test/containers", "TestAddressStaysOnItsHostWhileIPTablesFails"},
		Edit{"daemon/gatecleanup.go", "AwaitRemoval(offsetByPath)", "AwaitRemoval(nil)"}),
	removeTestedRule("restart-forgets-retention", Test{"test/containers", "TestAddressStaysOnItsHostAfterARestart"},
		Edit{"runtime/release/ports.go", "r.AwaitRemoval(offsetByPath)", ""}),
	removeTestedRule("transfer-ignores-retention", Test{"internal/protocol/refill", "TestLeaveNamesThePublishedPorts"},
		Edit{"core/allocator/transitional.go", "a.holds.ReplaceHolds(hold.Cleanup, offsets)", ""}),
	removeTestedRule("delete-trusts-portmap", Test{"test/containers", "TestAddressGetsNoHolderAfterADelete"},
		Edit{"runtime/cni/plugin/vethdelete.go", "if d.checkRecordedRemoval(id, record) == nil {", "{"}),
	removeTestedRule("skipped-removal-ends-retention", Test{"internal/runtime/release", "TestRetentionOutlasts"},
		Edit{"runtime/release/retention.go", "if !hasFile(path) || (", "if err == nil || ("}),
	removeTestedRule("failures-end-retention", Test{"internal/runtime/release", "TestFailedRemovalsEnd"},
		Edit{"runtime/release/chainedports.go", "case hasListedMapping(ctx, pending):", "case false:"}),
	removeTestedRule("repeated-add-forgets-backend", Test{"test/containers", "TestDeleteKeepsItsRecordWhile"},
		Edit{"runtime/cni/plugin/ports.go", "!isRepeated || unusedProgram ==", "true || unusedProgram =="}),
}
