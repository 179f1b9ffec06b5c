package mutation

func init() { Mutations = append(Mutations, closureMutations...) }

var (
	lockTests      = Test{"internal/protocol/ownership", "TestLockedRange|TestSurvivor"}
	takeoverTests  = Test{"internal/core/epoch", "TestDomainSettles|TestRowIsConfirmed|TestReleaseLeaves|TestOtherDomain|TestAbsence"}
	voterTests     = Test{"internal/protocol/membership", "TestRelease|TestHostTakesNoPart|TestStoredPromise"}
	inventoryTests = Test{"internal/protocol/recovery", "TestRecoveryAwaits|TestSilentName|TestReleaseIsRefused|TestOldImage|TestRecoverClosesNothing"}
	handoverTests  = Test{"internal/protocol/recovery", "TestPlanIsHandedOver|TestLatePlan|TestHostWithAContainer"}
)

// closureMutations remove the rules of docs/internals/closure.md.
var closureMutations = []Mutation{
	removeTestedRule("closure-without-log", lockTests,
		Edit{"core/replica/closures.go", "r.log.AppendDurable(entryClosures, codec.Encode(r.closures))", ""}),
	removeTestedRule("snapshot-without-closures", lockTests,
		Edit{"core/replica/persistence.go", "if r.closures != nil {", "if false {"}),
	removeTestedRule("closed-domain-keeps-voting", voterTests,
		Edit{"protocol/membership/domain.go", " || t.replica.IsClosed(message.Domain)", ""}),
	removeTestedRule("survivor-drops-its-addresses", lockTests,
		Edit{"protocol/ownership/adopt.go", "unusable.AndNot(&o.collectInherited().Bitmap)", ""}),
	removeRule("closed-export-proves-stale-state",
		Edit{"protocol/membership/survivor.go", "k.exports.listPending()})", "nil})"}),
	removeRule("adopt-locked-range",
		Edit{"protocol/ownership/adopt.go", " || o.isLocked(record.Register) {", " {"}),
	removeTestedRule("transfer-locked-range", lockTests,
		Edit{"protocol/ownership/write.go", " || o.isLocked(record.Register) {", " {"}),
	removeTestedRule("take-over-locked-range-early", takeoverTests,
		Edit{"core/epoch/takeover.go", "return e.TakesOverLockedRanges(closures)", "return e.TakesOverLockedRanges(closures) || e.IsReclaimable(register.Owner)"}),
	removeTestedRule("answer-omits-pending-exports", Test{"internal/testing/simulator/scenario", "TestSettlingDecides"},
		returnEarly("protocol/membership/responder.go", "listReportedExports(polled *epoch.Epoch) []storedWrite", "nil")),
	removeRule("release-before-settling",
		returnEarly("core/epoch/release.go", "IsSettled() bool", "true")),
	removeTestedRule("unconfirmed-row-counts", takeoverTests,
		Edit{"core/epoch/release.go", ".LastAnswered > member.ID.Epoch", ".LastAnswered >= member.ID.Epoch"}),
	removeTestedRule("release-ignores-silent-names", inventoryTests,
		Edit{"protocol/recovery/step.go", "s.result.Awaited = append(s.result.Awaited, s.silentNames...)", ""}),
	removeTestedRule("release-ignores-joiners", inventoryTests,
		returnEarly("protocol/recovery/step.go", "checkConfirmed(listed *machine)", "")),
	removeTestedRule("release-outlasts-a-new-closure", voterTests,
		returnEarly("protocol/membership/release.go", "holdsRelease() bool", "s.releasedCount > 0")),
	removeTestedRule("every-domain-takes-over", takeoverTests,
		Edit{"core/epoch/release.go", "e.Domain == closures.FindTakeoverDomain()", "closures != nil"}),
	removeTestedRule("no-generation-gap", takeoverTests,
		Edit{"core/epoch/release.go", " + GenerationGap*e.Closure.Count", ""}),
	removeTestedRule("takeover-ignores-open-owner", takeoverTests,
		Edit{"core/epoch/release.go", "\t\treturn owner\n", "\t\treturn hostid.ID{}\n"}),
	removeRule("takeover-ignores-survivor",
		Edit{"core/epoch/release.go", "return survivor.ID", "return hostid.ID{}"}),
	removeRule("take-over-late-record",
		returnEarly("core/epoch/release.go", "mayBeLateRecord(register ring.Register) bool", "false")),
	removeTestedRule("forward-release-before-takeover", voterTests,
		Edit{"protocol/membership/release.go", " && !r.hasLockedRange()", ""}),
	removeTestedRule("inventory-may-omit-a-running-host", inventoryTests,
		Edit{"protocol/recovery/step.go", "case len(unlisted) > 0:", "case false:"}),
	removeTestedRule("release-ignores-interfaces", inventoryTests,
		Edit{"protocol/command/recover.go", "return isInside && ", "return false && isInside && "}),
	removeTestedRule("closed-identity-proves-nothing", inventoryTests,
		Edit{"protocol/membership/stale.go", "return !coversRecord(closed.Exports, record)", "return false"}),
	removeTestedRule("plan-handover-before-release", handoverTests,
		Edit{"core/epoch/plan.go", "e.TakesOverLockedRanges(poll.Closures) && ", ""}),
	removeTestedRule("plan-revision-without-gap", handoverTests,
		Edit{"core/epoch/plan.go", "if e.Closure.Count > 0 {", "if false {"}),
	removeTestedRule("closed-plan-is-never-replaced", handoverTests,
		Edit{"core/replica/plan.go", "isReplacement := ", "isReplacement := false && "}),
	removeTestedRule("plan-drops-a-held-address", handoverTests,
		Edit{"protocol/ownership/closure.go", "if usedCount > 0 {", "if false {"}),
	removeTestedRule("stored-freeze-is-ignored", voterTests,
		returnEarly("protocol/membership/freezer.go", "isFrozen(newest *epoch.Epoch) bool", "false")),
	removeTestedRule("stored-absence-is-ignored", takeoverTests,
		returnEarly("core/epoch/legacyrecovery.go", "IsTakeoverDeferred(owner hostid.ID) bool", "false")),
}
