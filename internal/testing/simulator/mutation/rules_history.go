package mutation

func init() { Mutations = append(Mutations, historyMutations...) }

func removeHistoryRule(name, testName string, edits ...Edit) Mutation {
	return removeTestedRule(name, Test{"internal/runtime/history", testName}, edits...)
}

// historyMutations remove the rules by which the history answers only on proof, and keeps its copies.
var historyMutations = []Mutation{
	removeHistoryRule("history-equates-ids", "TestUnrecordedTimeIsAGap",
		Edit{"protocol/timeline/state.go", "known.Identity == held.Identity", "known.ID == held.ID"}),
	removeHistoryRule("history-has-no-identities", "TestAllocationThatOutlastsARestart",
		returnEarly("core/allocator/history.go", "selectIdentity(allocation *Allocation) uint64", "0")),
	removeTestedRule("history-release-hides-later-holder", Test{"internal/protocol/timeline", "TestEndedPeriodHidesNoLaterOne"},
		Edit{"protocol/timeline/join.go", "returnedAt = next.segment.Segment.Start", "continue"}),
	removeHistoryRule("history-trusts-its-index", "TestBackupOverTheDirectory",
		returnEarly("runtime/history/store.go", "measureSize(id timeline.SegmentID) (size int64, _ error)", "s.getSize(id), nil")),
	removeHistoryRule("history-extends-damaged-segment", "TestDamagedCurrentSegment",
		Edit{"protocol/timeline/search.go", " && result.Size >= s.current.Size", ""}),
	removeHistoryRule("history-reads-other-cluster", "TestHistoryOfAnotherCluster",
		Edit{"protocol/timeline/search.go", "batch.Cluster != s.cluster", "false"}),
	removeHistoryRule("history-begins-with-any-owner", "TestHiddenEarlierOwner",
		returnEarly("protocol/timeline/gaps.go", "isInFirstBlock, hasUnreached bool) bool", "false")),
	removeHistoryRule("history-ignores-import", "TestMigratedContainer",
		Edit{"runtime/history/accounting.go", " || a.host.Replica.IsImporting()", ""}),
	removeHistoryRule("history-ignores-interfaces", "TestMigratedContainer",
		Edit{"core/allocator/history.go", "accounted.Subtract(a.quarantined.GetConfigured())", ""}),
	removeHistoryRule("history-follows-the-ring", "TestDonorWithAPendingExport",
		returnEarly("runtime/history/accounting.go", "recordTransfer(records ring.Records)", "")),
	removeHistoryRule("history-trusts-unconfirmed-state", "TestRestoredDiskProvesNothing",
		returnEarly("runtime/history/accounting.go", "getTrust() stateTrust", "confirmed")),
	removeHistoryRule("history-keeps-misdated-segment", "TestWrongClockProvesNothing",
		returnEarly("runtime/history/clocksteps.go", "end timeline.Time)", "")),
	removeTestedRule("history-joins-different-clocks", Test{"internal/protocol/timeline", "TestTransferBetweenDistantTimes"},
		Edit{"protocol/timeline/gaps.go", " && adoptedAt-end <= maxClockSkew", ""}),
	removeTestedRule("history-lists-refused-start", Test{"internal/protocol/request", "TestOnlyAReportedAllocation"},
		Edit{"core/allocator/allocate.go", "allocation.isUnreported = true", "a.recordEvent(allocation, Allocated)"}),
	removeHistoryRule("leave-skips-handover", "TestRetiredSiteKeepsItsHistory",
		returnEarly("protocol/timeline/copyplan.go", "planHandover(segment Segment, candidates []hostid.Node)", "")),
	removeHistoryRule("history-has-no-spare", "TestSpareReplacesAFullHolder",
		Edit{"protocol/timeline/copyplan.go", "needsSpare && len(spares) > 0", "needsSpare && false"}),
	removeHistoryRule("history-copies-end-at-refusal", "TestCopiesPassAHolder",
		Edit{"protocol/timeline/copyplan.go", " && remote.failure == 0 && !remote.isExpired()", ""}),
	removeHistoryRule("history-loss-goes-unnoticed", "TestDeletedDirectoryIsRefilled",
		Edit{"runtime/history/store.go", "s.generation.Add(1)", ""}),
	removeHistoryRule("history-expires-by-wall-clock", "TestOnlyRecordedTimeExpires",
		Edit{"runtime/history/expiry.go", "if distance <= maxDistance {", "if true {"},
		Edit{"runtime/history/expiry.go", "if remainingAge > maxDistance {", "if false && remainingAge > maxDistance {"}),
	removeHistoryRule("history-searches-run-at-once", "TestSearchesRunOneAtATime",
		Edit{"protocol/timeline/searcher.go", "s.queueRead(func() {", "s.RunInBackground(func() {"}),
}
