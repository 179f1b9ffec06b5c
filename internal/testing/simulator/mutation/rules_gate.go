package mutation

func init() { Mutations = append(Mutations, gateMutations...) }

func removeGateRule(name, file, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/testing/simulator/scenario", "TestGate"}, Edit{"core/allocator/" + file, oldText, newText})
}

// gateMutations remove the rules that keep an address on an interface from being reused.
var gateMutations = []Mutation{
	removeGateRule("incomplete-scan-passes", "gated.go", "if isComplete && !isFound", "if !isFound"),
	removeGateRule("earlier-scan-passes", "gated.go", " && entry.number <= ticket.entryCount", ""),
	removeGateRule("release-skips-gate", "gated.go", "a.addGated(offset, releasedID)", "a.freeOffset(offset)"),
	removeGateRule("claim-skips-gate", "gated.go", "case !found || ", "case true || !found || "),
	removeGateRule("configured-address-stays-free", "gated.go", `a.addGated(offset, "")`, ""),
	removeTestedRule("scan-trusts-exited-process", Test{"internal/platform/netns", "TestScan"},
		Edit{"platform/netns/paths.go", "isComplete && !errors.Is(err, ErrNotVisible)", "isComplete && true"}),
	removeTestedRule("scan-keeps-ended-peer", Test{"internal/platform/netns", "TestScan"},
		Edit{"platform/netns/peers.go", "delete(c.byID, parsePeerID(message.Data))", ""}),
	removeTestedRule("scan-trusts-truncated-dump", Test{"internal/platform/netns", "TestScan"},
		Edit{"platform/netns/peers.go", "len(s.unreadPeerIDs) >= fullDumpCount", "false"}),
}
