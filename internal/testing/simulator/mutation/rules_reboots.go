package mutation

func init() { Mutations = append(Mutations, rebootMutations...) }

var (
	spareVoterTests = Test{"internal/testing/simulator/scenario", "SpareVoter"}
	gapAnswerTests  = Test{"internal/testing/simulator/scenario", "TestAnswerInAGap"}
)

// rebootMutations remove the rules for a voter that may run on an old disk.
var rebootMutations = []Mutation{
	removeRule("reboot-keeps-boot-token",
		returnEarly("protocol/membership/reboots.go", "RecordReboot()", "")),
	removeRule("gap-blocks-no-reclaim",
		returnEarly("core/epoch/reboots.go", "isBlockedByGap(linkedSet []*Member) bool", "false")),
	removeTestedRule("gap-blocks-no-takeover", Test{"internal/core/epoch", "TestGap"},
		Edit{"core/epoch/takeover.go", "case e.HasGap() &&", "case false &&"}),
	removeTestedRule("answer-in-a-gap-omits-the-ring", gapAnswerTests,
		Edit{"protocol/membership/responder.go", " || r.getNewestEpoch().HasGap()", ""}),
	removeTestedRule("answer-in-a-gap-omits-exports", gapAnswerTests,
		Edit{"protocol/membership/responder.go", " && !polled.HasGap()", ""}),
	removeTestedRule("grant-in-a-gap-names-a-host-without-a-row", Test{"internal/testing/simulator/scenario", "TestTransferInAGap"},
		Edit{"protocol/ownership/rules.go", "if newest.HasGap() {", "if false {"}),
	removeRule("absent-identity-retires-in-a-gap",
		Edit{"core/epoch/epoch.go", " && !e.mayHaveLostAdmission(id)", ""}),
	removeTestedRule("gap-forgets-retired-identity", Test{"internal/testing/simulator/scenario", "AdmittedUnderAGap"},
		Edit{"core/epoch/retirement.go", "e.recordRetirementInGap(member.ID)", ""}),
	removeTestedRule("writes-of-a-gap-expire", Test{"internal/testing/simulator/scenario", "TestSilentVoterReports"},
		returnEarly("protocol/membership/reboots.go", "isNeededForGap(held storedWrite) bool", "false")),
	removeTestedRule("poll-needs-no-spare-voter", spareVoterTests,
		returnEarly("protocol/membership/reboots.go", "lacksSpareVoter() bool", "false")),
	removeTestedRule("acknowledgements-need-no-spare-voter", spareVoterTests,
		returnEarly("protocol/membership/reboots.go", "bootToken uint64) bool", "true")),
}
