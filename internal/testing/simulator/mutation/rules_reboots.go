package mutation

func init() { Mutations = append(Mutations, rebootMutations...) }

var spareVoterTests = Test{"internal/testing/simulator/scenario", "SpareVoter"}

// rebootMutations remove the rules for a voter that may run on an old disk.
var rebootMutations = []Mutation{
	removeRule("reboot-keeps-boot-token",
		returnEarly("protocol/membership/reboots.go", "RecordReboot()", "")),
	removeRule("gap-blocks-no-reclaim",
		returnEarly("core/epoch/reboots.go", "HasGap() bool", "false")),
	removeRule("absent-identity-retires-in-a-gap",
		Edit{"core/epoch/epoch.go", " && !e.HasGapAt(id.Epoch)", ""}),
	removeTestedRule("writes-of-a-gap-expire", Test{"internal/testing/simulator/scenario", "TestSilentVoterReports"},
		returnEarly("protocol/membership/reboots.go", "isNeededForGap(held storedWrite) bool", "false")),
	removeTestedRule("poll-needs-no-spare-voter", spareVoterTests,
		returnEarly("protocol/membership/reboots.go", "lacksSpareVoter() bool", "false")),
	removeTestedRule("acknowledgements-need-no-spare-voter", spareVoterTests,
		returnEarly("protocol/membership/reboots.go", "bootToken uint64) bool", "true")),
}
