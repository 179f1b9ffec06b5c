package mutation

func init() { Mutations = append(Mutations, gateMutations...) }

func removeGateRule(name, file, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/testing/simulator/scenario", "TestGate"}, Edit{file, oldText, newText})
}

// gateMutations remove the rules that keep an address on an interface from being reused.
var gateMutations = []Mutation{
	removeGateRule("incomplete-scan-passes", "core/quarantine/scan.go", "if isComplete && !isFound", "if !isFound"),
	removeGateRule("earlier-scan-passes", "core/quarantine/scan.go", "quarantined.number <= ticket.lastNumber", "true"),
	removeGateRule("release-skips-gate", "core/quarantine/list.go", "l.addRecord(release)", "l.holds.BeginReuseDelay(release.Offset, l.config.Loop.Now())"),
	removeGateRule("claim-skips-gate", "core/hold/rules.go", `"quarantined", TierNever, NamedIfConfigured`, `"quarantined", TierNever, NamedAlways`),
	removeGateRule("configured-address-stays-free", "core/quarantine/scan.go", "l.addRecord(Release{Offset: offset})", ""),
	removeGateRule("hidden-address-passes", "protocol/gate/gate.go", "scan.IsSearchPending, scan.Attached", "scan.IsSearchPending, nil"),
	removeTestedRule("starting-address-passes", Test{"internal/protocol/gate", "TestStartingAddress"},
		Edit{"core/quarantine/scan.go", "isFound = isFound || quarantined.configurationTimeout > 0", ""}),
	removeTestedRule("allocation-during-first-scan", Test{"internal/core/allocator", "TestNothingIsAssigned"},
		Edit{"core/quarantine/scan.go", "l.lastNumber, true", "l.lastNumber, false"}),
	removeTestedRule("incomplete-first-scan-opens", Test{"internal/core/allocator", "TestNothingIsAssigned"},
		Edit{"core/quarantine/scan.go", "list.awaitsFirstScan && !isComplete", "false"}),
	removeTestedRule("snapshot-omits-gated", Test{"internal/core/allocator", "TestSnapshotKeepsAReleased"},
		Edit{"core/allocator/persistence.go", ".ToArray(), quarantined)", ".ToArray(), quarantined[:0])"}),
	removeTestedRule("unreserve-skips-gate", Test{"internal/core/allocator", "TestUnreservedAddress"},
		Edit{"core/allocator/holds.go", "a.quarantined.AddUnreserved(&freed)", ""}),
	removeTestedRule("earlier-scan-passes-unreserved", Test{"internal/core/allocator", "TestUnreservedAddress"},
		Edit{"core/quarantine/scan.go", "ticket.scanCount > list.unreservedScanCount", "true"}),
	removeTestedRule("unreserve-forgets-release", Test{"internal/core/allocator", "TestUnreservedAddress"},
		Edit{"core/allocator/holds.go", "AddUnreserved(&freed)", "AddUnreserved(ended)"}),
	removeTestedRule("host-address-is-not-claimed", Test{"internal/protocol/gate", "TestHostAddress"},
		Edit{"protocol/gate/findings.go", "!g.host.IsImporting() || !scan", "!scan"}),
	removeTestedRule("second-namespace-overtakes-first", Test{"internal/protocol/request", "TestOtherNamespace"},
		Edit{"protocol/request/scan.go", "err = c.path.namespaces.addCall(c)", ""}),
	removeTestedRule("interrupted-dump-accepted", Test{"internal/platform/rtnetlink", "TestInterruptedDump"},
		Edit{"platform/rtnetlink/socket.go", "message.Header.Flags&unix.NLM_F_DUMP_INTR != 0", "false"}),
	removeScanRule("scan-trusts-exited-process", "processes.go", "pid != lastPID; {", "false; {"),
	removeScanRule("scan-keeps-ended-peer", "index.go", "delete(x.byInode, previous.Inode)\n\tif isNew", "if isNew"),
	removeScanRule("scan-ignores-announced-tap", "tapwatch.go", "w.hasNoTun && parseLinkMessage(message.Data).kind != tunKind", "w.hasNoTun && len(message.Data) > 0"),
	removeScanRule("scan-ignores-lost-link-events", "tapwatch.go", "if w.hasNoTun && isComplete {", "if w.hasNoTun || (isComplete && false) {"),
	removeScanRule("scan-trusts-interrupted-link-dump", "tapwatch.go", "isComplete && !hasChanged", "(isComplete || hasChanged)"),
	removeScanRule("scan-trusts-truncated-dump", "index.go", "len(ids) >= fullDumpCount", "false"),
	removeScanRule("scan-trusts-ipv6-announcements", "index.go", "marksAll || family != unix.AF_INET", "marksAll"),
	removeScanRule("scan-skips-held-namespaces", "scan.go", "if request.SearchHolders != nil {", "if false {"),
	removeScanRule("scan-skips-bridged-namespaces", "links.go", "joinLinks(current.index, current.masterIndex)", ""),
	removeScanRule("scan-ignores-relayed-links", "relayed.go", "return e.isHostOwned &&", "return false &&"),
	removeTestedRule("release-overtakes-holder-search", Test{"internal/core/allocator", "TestPendingSearch"},
		Edit{"core/quarantine/scan.go", "ticket.IsSearchPending &&", "false &&"}),
	removeTestedRule("restart-skips-holder-search", Test{"internal/protocol/refill", "TestReleaseOfAnOwnedAddress"},
		Edit{"core/quarantine/scan.go", " && !l.holds.IsOwned(offset)", ""}),
	removeGuestRule("guest-answer-is-ignored", "markConfigured(&tap.answered,", "markConfigured(&block.Set{},"),
	removeGuestRule("paused-guest-is-ignored", "markConfigured(tap.candidates,", "markConfigured(&block.Set{},"),
	removeGuestRule("busy-guest-loses-address", "if guest.IsCurrent && (isLong", "if (isLong"),
	removeGuestRule("stalled-guest-loses-address", "(isLong || len(guest.Addresses) > 0)", "(isLong || true)"),
	removeGuestRule("resumed-guest-keeps-candidates", " || guest.ReadCount != tap.latest.ReadCount", ""),
	removeTestedRule("restart-trusts-disowned-release", Test{"internal/core/allocator", "TestRestartChecksTheNamespace"},
		Edit{"core/quarantine/scan.go", "quarantined.earlierPass != PassLogged {", "quarantined.earlierPass != PassLogged && l.holds.IsOwned(quarantined.Offset) {"}),
	removeScanRule("scan-lists-mounts-late", "mounts.go", "ids := t.listedIDs", "ids := t.listMountIDs()"),
	removeScanRule("scan-ignores-lost-events", "events.go", "isComplete = false\n", ""),
}

func removeGuestRule(name, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/runtime/scan", "TestAddressThatAGuest|TestAnswerOfABusyGuest|TestGuestThat|TestTapThat"}, Edit{"runtime/scan/guests.go", oldText, newText})
}

func removeScanRule(name, file, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/platform/netns", "TestScan"}, Edit{"platform/netns/" + file, oldText, newText})
}
