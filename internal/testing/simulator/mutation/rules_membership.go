package mutation

func init() { Mutations = append(Mutations, membershipMutations...) }

var fenceHookTests = Test{"internal/protocol/membership", "Report.*(Installation|Void)"}

// membershipMutations remove the rules for failed disks, evidence, restarts and empty sites.
var membershipMutations = []Mutation{
	removeRule("failed-disk-is-silence",
		returnEarly("protocol/membership/poller.go", "askWithoutLog(run *LivenessPoll)", ""),
		returnEarly("protocol/membership/storagewatch.go", "announceFailure()", "")),
	removeRule("shared-machine-id-is-evidence",
		returnEarly("protocol/membership/machineids.go", "isIdentifiable(member *epoch.Member) bool", `member.Name != ""`)),
	removeRule("shared-machine-id-is-forgotten",
		Edit{"core/epoch/machineid.go", "isShared[machineID] = true", "_ = machineID"}),
	removeTestedRule("unverified-report-is-evidence", fenceHookTests,
		Edit{"core/epoch/hookrecord.go", "		return HookUnverified\n", "		return HookVerified\n"}),
	removeTestedRule("refuted-report-stays-evidence", fenceHookTests,
		Edit{"core/epoch/hookrecord.go", "			status = HookVoid\n", ""}),
	removeRule("notice-before-its-epoch-is-durable",
		Edit{"protocol/membership/notice.go", "n.environment.Log.RaiseBarrier()", ""}),
	removeRule("survivor-ignores-lost-ranges",
		Edit{"protocol/membership/stale.go", "s.identity.getNewestOwnerID()", "s.identity.getAdmittedID()"}),
	removeTestedRule("provisional-witness-is-confirmed", verificationTests,
		Edit{"protocol/verification/verifier.go", "IsProvisional: v.progress.Phase == Provisional", "IsProvisional: false"}),
	removeTestedRule("pending-export-is-not-reported", Test{"internal/protocol/membership", "StaysUnreported"},
		Edit{"protocol/membership/unreported.go", "u.addRecords(pendingExports)", ""}),
	removeTestedRule("answer-clears-pending-export", Test{"internal/protocol/membership", "PendingAtAnAnswer"},
		Edit{"protocol/membership/identity.go", "k.unreported.addRecords(k.exports.listPending())", ""}),
	removeTestedRule("publish-locked-claim", Test{"internal/protocol/ownership", "TestClaimInALockedRange"},
		Edit{"protocol/ownership/publish.go", " && !o.isLocked(record.Register)", ""}),
	removeTestedRule("genesis-ends-contacts", Test{"internal/testing/simulator/scenario", "TestSeedWithOnlyAGenesis"},
		Edit{"protocol/overlay/seeds.go", "s.state.CountMembers() > 0 ||", "s.getCluster() != 0 ||"}),
	removeRule("decide-export-that-its-author-lacks",
		Edit{"protocol/membership/reportedexports.go", "if message.HasExportTokens {", "if false {"}),
	removeRule("omit-pending-export",
		Edit{"protocol/membership/reportedexports.go", "= message.ExportTokens", "= nil"}),
	removeRule("omitted-export-stays-stored",
		Edit{"core/epoch/successor.go", " || poll.HasOmittedExport", ""}),
	removeTestedRule("domain-is-never-defunct", Test{"internal/testing/simulator/scenario", "TestHostJoinsASiteWithoutMembersOrVoters"},
		returnEarly("core/epoch/defunct.go", "IsDefunct(epochs []*Epoch) bool", "false")),
	removeTestedRule("one-voter-admits", Test{"internal/testing/simulator/scenario", "TestAdmissionDoesNotDependOnOneDisk"},
		Edit{"protocol/membership/admission.go", "len(newest.Voters) == 1", "false"}),
	removeTestedRule("retire-owner-without-row", Test{"internal/testing/simulator/scenario", "TestOwnerSurvivesTheLossOfItsAdmission"},
		Edit{"core/epoch/successor.go", "owner.Epoch+1 == e.Number", "false"}),
	removeTestedRule("frames-before-any-sync", Test{"internal/daemon", "TestGrantWaitsFor"},
		Edit{"daemon/instance.go", "SyncLog: i.store.SyncPromise", "SyncLog: func(uint64) error { return nil }"}),
}
