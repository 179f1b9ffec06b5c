package mutation

func init() { Mutations = append(Mutations, restoreMutations...) }

func selectVerificationTest(pattern string) Test {
	return Test{"internal/protocol/verification", pattern}
}

// restoreMutations remove the rules against old disks.
var restoreMutations = []Mutation{
	removeTestedRule("no-change-count", selectVerificationTest("TestImageThatLacksOnly"),
		returnEarly("protocol/changecount/changecount.go", "publishOwnCount(map[hostid.Node]struct{})", "")),
	removeTestedRule("publish-unsynced-count", selectVerificationTest("TestPowerLossNeverLooksLikeARestore"),
		Edit{"protocol/changecount/changecount.go", "t.host.SyncLog(sequence, func(err ", "t.host.SyncLog(0*sequence, func(err "}),
	removeTestedRule("transfer-precedes-its-count", selectVerificationTest("TestImageThatLacksATransferIsStaleBefore"),
		returnEarly("protocol/changecount/changecount.go", "PublishTransfer()", "")),
	removeTestedRule("count-while-unconfirmed", selectVerificationTest("TestAllocationsWithoutAConfirmation"),
		Edit{"protocol/changecount/changecount.go", "t.local.SuspendChangeCount()", ""}),
	removeTestedRule("count-is-not-relayed", selectVerificationTest("TestHostsThatWereNeverItsNeighbors"),
		returnEarly("protocol/changecount/changecount.go", "relayIfUnlinked(node hostid.Node)", "")),
	removeTestedRule("count-stays-with-neighbors", selectVerificationTest("TestOtherSitesKnowTheCounts"),
		returnEarly("protocol/changecount/fleetrelay.go", "sendPeriodicCounts(counts countsByNode)", "")),
	removeTestedRule("counts-are-not-fetched", selectVerificationTest("TestHostsThatJoinedLater"),
		returnEarly("protocol/changecount/fleetrelay.go", "requestTable(neighbor hostid.Node)", "")),
	removeTestedRule("round-records-no-count", selectVerificationTest("TestRowOfASuspendedHost"),
		Edit{"protocol/membership/responder.go", "reply.ChangeCounts = r.collectUnrecordedCounts(newest)", ""}),
	removeTestedRule("recorded-count-proves-nothing", selectVerificationTest("TestRowOfASuspendedHost"),
		Edit{"protocol/membership/stale.go", "member.ChangeCount > s.getOwnChangeCount()", "false"}),
	removeTestedRule("borrowed-voters-get-no-count", selectVerificationTest("TestRowOfASuspendedHost"),
		Edit{"protocol/changecount/changecount.go", "voter.Domain != newest.Domain && ", "false && "}),
	removeTestedRule("change-causes-no-round", selectVerificationTest("TestOtherSitesKnowTheCounts"),
		returnEarly("protocol/membership/changecounts.go", "hasUnansweredChange() bool", "false")),
	removeTestedRule("keeper-passes-no-count-on", selectVerificationTest("WithoutAQuorumAndWithoutItsKeepers"),
		returnEarly("protocol/changecount/changecount.go", "sendRelayedCounts(counts countsByNode)", "")),
	removeTestedRule("new-keeper-gets-no-count", selectVerificationTest("TestNewKeepersGetTheCount"),
		Edit{"protocol/changecount/changecount.go", "countReport{OwnCount: t.syncedCount, ", "countReport{"}),
	removeTestedRule("confirm-without-a-keeper", selectVerificationTest("WaitsForASlowKeeper"),
		Edit{"protocol/verification/witness.go", "if isRelayed && hasAnswer(successors) {", "if isRelayed {"}),
	removeTestedRule("only-host-of-a-site-awaits-no-keeper", selectVerificationTest("TestImageOfASingleHostSite"),
		Edit{"protocol/overlay/topology/cycle.go", "successors = t.listGatewayPeers()", ""}),
	removeTestedRule("confirm-before-a-slow-wave", selectVerificationTest("AlthoughWavesAreSlow"),
		Edit{"protocol/verification/witness.go", "v.hasBusyWitness && ", "false && "}),
	removeTestedRule("confirm-before-a-transfer-has-spread", selectVerificationTest("AlthoughNoNeighborGotItsCount"),
		Edit{"protocol/verification/witness.go", "if isRelayed && hasAnswer(successors) {", "if hasAnswer(successors) {"}),
	removeTestedRule("counts-are-not-saved", selectVerificationTest("TestCountsOutliveAPowerFailure"),
		returnEarly("protocol/changecount/changecount.go", "saveCounts()", "")),
	removeTestedRule("witness-without-answer", selectVerificationTest("TestImageThatLacksOnly"),
		Edit{"protocol/verification/witness.go", "!known.hasAnswered || ", ""}),
	removeTestedRule("stored-export-is-no-proof", selectVerificationTest("TestImageThatLacksAnExport"),
		returnEarly("protocol/membership/changecounts.go", "scheduleCountRelay(write quorumWrite)", "")),
	removeTestedRule("minority-confirms", selectVerificationTest("TestOutdatedMinority"),
		Edit{"protocol/verification/witness.go", "if !v.hasVoterQuorum() {", "if false {"}),
	removeTestedRule("earlier-member-ends-clone-probe", selectVerificationTest("TestCloneWaitsForAPausedOriginalAt"),
		Edit{"protocol/verification/verifier.go", "newest.GetInterval(own).LastAnswered >= newest.GetInterval(other).LastAnswered", "own == other"}),
	removeTestedRule("no-deferred-space", selectVerificationTest("SpaceLast|OriginalLast"),
		returnEarly("core/allocator/deferral.go", "SetDeferred(spans []block.Span)", "")),
}
