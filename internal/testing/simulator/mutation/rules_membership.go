package mutation

func init() { Mutations = append(Mutations, membershipMutations...) }

// membershipMutations remove the rules for absent hosts, failed disks, shared machine IDs and empty sites.
var membershipMutations = []Mutation{
	removeRule("takeover-ignores-absent-hosts",
		returnEarly("core/epoch/absence.go", "IsTakeoverDeferred(owner hostid.ID) bool", "false")),
	removeRule("fenced-absent-host-ends-the-wait",
		Edit{"core/epoch/absence.go", "return Absence{e.Number, listUnfencedNodes(epochs)}", "return Absence{}"}),
	removeTestedRule("report-keeps-links", Test{"internal/protocol/recovery", "TestAbsentHostClosesItsLinks"},
		Edit{"protocol/recovery/reporter.go", "func(messaging.Peer) bool { return false }", "func(messaging.Peer) bool { return true }"}),
	removeTestedRule("unreported-record-without-barrier", Test{"internal/protocol/membership", "TestUnreportedRecord"},
		returnEarly("protocol/membership/freezer.go", "syncUnreportedRecords(change replica.Change)", "")),
	removeTestedRule("recovery-ballot-ignores-losses", Test{"internal/protocol/recovery", "TestRecoveryOutranks"},
		returnEarly("protocol/recovery/coordinator.go", "computeMinCounter() uint64", "0")),
	removeRule("failed-disk-is-silence",
		returnEarly("protocol/membership/poller.go", "askWithoutLog(run *LivenessPoll)", ""),
		returnEarly("protocol/membership/storagewatch.go", "announceFailure()", "")),
	removeRule("shared-machine-id-is-evidence",
		returnEarly("protocol/membership/machineids.go", "isIdentifiable(member *epoch.Member) bool", `member.Name != ""`)),
	removeRule("shared-machine-id-is-forgotten",
		Edit{"core/epoch/machineid.go", "isShared[machineID] = true", "_ = machineID"}),
	removeLivenessRule("join-defunct-domain",
		returnEarly("core/epoch/defunct.go", "IsDefunct(epochs []*Epoch) bool", "false")),
	removeTestedRule("frames-before-any-sync", Test{"internal/daemon", "TestGrantWaitsFor"},
		Edit{"daemon/instance.go", "SyncLog: i.store.SyncPromise", "SyncLog: func(uint64) error { return nil }"}),
}
