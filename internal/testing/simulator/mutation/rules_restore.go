package mutation

func init() { Mutations = append(Mutations, restoreMutations...) }

func selectVerificationTest(pattern string) Test {
	return Test{"internal/protocol/verification", pattern}
}

// restoreMutations remove the rules against old disks.
var restoreMutations = []Mutation{
	removeTestedRule("no-change-count", selectVerificationTest("TestImageThatLacksOnly"),
		returnEarly("protocol/changecount/changecount.go", "publishOwnCount()", "")),
	removeTestedRule("publish-unsynced-count", selectVerificationTest("TestPowerLossNeverLooksLikeARestore"),
		Edit{"protocol/changecount/changecount.go", "t.syncLog(sequence, func(err ", "t.syncLog(0*sequence, func(err "}),
	removeTestedRule("transfer-precedes-its-count", selectVerificationTest("TestImageThatLacksATransferIsStaleBefore"),
		returnEarly("protocol/changecount/changecount.go", "PublishTransfer()", "")),
	removeTestedRule("count-while-unconfirmed", selectVerificationTest("TestAllocationsWithoutAConfirmation"),
		Edit{"protocol/changecount/changecount.go", "t.local.SuspendChangeCount()", ""}),
	removeTestedRule("count-is-not-relayed", selectVerificationTest("TestHostsThatWereNeverItsNeighbors"),
		returnEarly("protocol/changecount/changecount.go", "relayIfUnlinked(node hostid.Node)", "")),
	removeTestedRule("count-stays-with-neighbors", selectVerificationTest("TestOtherSitesKnowTheCounts"),
		returnEarly("protocol/changecount/changecount.go", "sendPeriodicCounts()", "")),
	removeTestedRule("counts-are-not-fetched", selectVerificationTest("TestHostsThatJoinedLater"),
		returnEarly("protocol/changecount/changecount.go", "requestTable(peer messaging.Peer)", "")),
	removeTestedRule("counts-are-not-saved", selectVerificationTest("TestCountsOutliveAPowerFailure"),
		returnEarly("protocol/changecount/changecount.go", "saveCounts()", "")),
	removeTestedRule("witness-without-answer", selectVerificationTest("TestImageThatLacksOnly"),
		Edit{"protocol/verification/witness.go", "!known.hasAnswered || ", ""}),
	removeTestedRule("stored-export-is-no-proof", selectVerificationTest("TestImageThatLacksAnExport"),
		returnEarly("protocol/membership/exportcount.go", "scheduleCountRelay(write quorumWrite)", "")),
	removeTestedRule("minority-confirms", selectVerificationTest("TestOutdatedMinority"),
		Edit{"protocol/verification/witness.go", "if !v.hasVoterQuorum() {", "if false {"}),
	removeTestedRule("earlier-member-ends-clone-probe", selectVerificationTest("TestCloneWaitsForAPausedOriginalAt"),
		Edit{"protocol/verification/verifier.go", "newest.GetInterval(own).LastAnswered >= newest.GetInterval(other).LastAnswered", "own == other"}),
	removeTestedRule("no-deferred-space", selectVerificationTest("SpaceLast|OriginalLast"),
		returnEarly("core/allocator/deferral.go", "SetDeferred(spans []block.Span)", "")),
}
