package mutation

func init() { Mutations = append(Mutations, poolMutations...) }

var poolPlanTests = Test{"internal/protocol/planning", "Pool"}

// poolMutations remove the rules of named pools.
var poolMutations = []Mutation{
	removeTestedRule("pool-change-skips-owners", poolPlanTests,
		Edit{"protocol/command/pool.go", "if silent := &confirmation.Unconf", "confirmation.UnconfirmedOffsets.Clear()\nif silent := &confirmation.Unconf"}),
	removeRule("pool-removal-ignores-holders", Edit{"protocol/command/pool.go", "if c.result.HeldCount == 0 {", "if true {"}),
	removeRule("claim-ignores-pool", returnEarly("core/allocator/pool.go", "checkNamedPool(request Request) error", "nil")),
	removeTestedRule("ordinary-request-gets-pool-address", Test{"internal/core/allocator", "TestPendingRangeOfAnActivePool"},
		Edit{"core/hold/index.go", "if len(plan.Pools) > 0 {", "if false {"}),
	removeTestedRule("changing-range-is-allocated", Test{"internal/core/allocator", "TestPendingRangeOfAnActivePool"},
		Edit{"core/allocator/holds.go", "ReplaceHolds(hold.PoolChange, changing)", "ReplaceHolds(hold.PoolChange, changing.CopyDifference(changing))"}),
	removeTestedRule("retry-changes-pool", poolPlanTests,
		returnEarly("core/allocator/pool.go", "matchPool(allocation *Allocation, request Request) error", "nil")),
	removeTestedRule("pool-of-allocation-not-logged", poolPlanTests,
		Edit{"core/allocator/pool.go", "allocation.Pool = name\n\ta.logAttributes(allocation)", "allocation.Pool = name"}),
	removeTestedRule("delayed-pool-step", Test{"internal/core/block", "TestDelayedStep"},
		Edit{"core/block/poolchange.go", "current.Stamp == change.Stamp", "true"}),
	removeTestedRule("pool-ignores-site", Test{"internal/protocol/refill", "TestPoolOfASite"},
		returnEarly("core/block/pool.go", "PermitsSite(site string) bool", "true")),
	removeTestedRule("pool-without-site-shares", Test{"internal/protocol/refill", "TestEachSiteAllocatesItsShare"},
		returnEarly("protocol/refill/poolshares.go", "rebalancePool()", "")),
}
