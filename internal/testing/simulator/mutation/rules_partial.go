package mutation

func init() { Mutations = append(Mutations, partialMutations...) }

const scenarioPackage = "internal/testing/simulator/scenario"

// partialMutations remove the rules for a host that is admitted before it has the whole replica.
var partialMutations = []Mutation{
	removeTestedRule("partial-replica-is-not-logged", Test{scenarioPackage, "TestJoinerServesBeforeItHasTheRing"},
		Edit{"protocol/node/partial.go", "n.Replica.SetPartial(n.stored.IsPartial)", ""}),
	removeTestedRule("partial-replica-synchronizes-a-peer", Test{scenarioPackage, "TestPartialHostSynchronizesNoPeer"},
		Edit{"protocol/overlay/gossip/firstfetch.go", "return !l.IsPeerPartial && ", "return "}),
	removeTestedRule("old-disk-completes-a-partial-replica", Test{scenarioPackage, "TestPartialHostConfirmsNoOldDisk"},
		Edit{"protocol/overlay/gossip/firstfetch.go", "(l.IsPeerConfirmed || ", "(true || "}),
	removeTestedRule("joiner-is-a-source-at-once", Test{scenarioPackage, "TestJoinerWithoutAWholeSource"},
		Edit{"protocol/node/partial.go", "if n.Replica.Genesis() == nil && !n.stored.IsPartial {", "if false {"},
		Edit{"protocol/node/partial.go", "FetchSiteFirst(n.Membership.AllowEarlyAdmission)", "FetchSiteFirst(func() { n.savePartial(true); n.Membership.AllowEarlyAdmission() })"}),
	removeTestedRule("partial-peer-with-a-source-is-not-awaited", Test{scenarioPackage, "OnlyIfThatLacksASource"},
		Edit{"protocol/verification/answers.go", " && !v.overlay.HasWholeSource()", ""}),
	removeTestedRule("partial-host-is-a-witness", Test{scenarioPackage, "TestPartialHostConfirmsNoOldDisk"},
		Edit{"protocol/verification/answers.go", "if v.state.IsPartial() && !request.AcceptsPartial {", "if false {"},
		Edit{"protocol/overlay/gossip/firstfetch.go", "return !l.IsPeerPartial && ", "return "}),
}
