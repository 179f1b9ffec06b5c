package mutation

func init() { Mutations = append(Mutations, poolMutations...) }

var (
	poolPlanTests   = Test{"internal/protocol/planning", "Pool"}
	poolRefillTests = Test{"internal/protocol/refill", "Pool"}
)

// poolMutations remove the rules of named pools.
var poolMutations = []Mutation{
	removeRule("pool-change-skips-owners",
		Edit{"protocol/command/pool.go", "if listed.State == block.RangeActive {\n\t\t\t// The owners", "if true {\n\t\t\t// The owners"}),
	removeRule("pool-removal-ignores-holders", Edit{"protocol/command/pool.go", "if heldCount > 0 {", "if false {"}),
	removeRule("claim-ignores-pool", returnEarly("core/allocator/pool.go", "checkNamedPool(request Request) error", "nil")),
	removeRule("ordinary-request-gets-pool-address", Edit{"core/allocator/pool.go", "a.holds.SetPools(plan)", "a.holds.SetPools(&block.Plan{Entries: plan.Entries})"},
		Edit{"core/allocator/pool.go", "index := a.holds.GetIndex(name)", "index := a.holds.GetIndex(block.DefaultPool)"}),
	removeTestedRule("changing-range-is-allocated", Test{"internal/core/allocator", "TestPendingRangeOfAnActivePool"},
		Edit{"core/allocator/holds.go", "ReplaceHolds(hold.PoolChange, changing)", "ReplaceHolds(hold.PoolChange, changing.CopyDifference(changing))"}),
	removeTestedRule("retry-changes-pool", poolPlanTests,
		returnEarly("core/allocator/pool.go", "matchPool(allocation *Allocation, request Request) error", "nil")),
	removeTestedRule("pool-of-allocation-not-logged", poolPlanTests,
		Edit{"core/allocator/pool.go", "allocation.Pool = name\n\ta.logAttributes(allocation)", "allocation.Pool = name"}),
	removeTestedRule("delayed-pool-step", Test{"internal/core/block", "TestDelayedStep"},
		Edit{"core/block/poolchange.go", "current.Stamp == change.Stamp", "true"}),
	removeTestedRule("pool-ignores-site", poolRefillTests, returnEarly("core/block/pool.go", "PermitsSite(site string) bool", "true")),
	removeTestedRule("pool-without-site-shares", poolRefillTests, returnEarly("protocol/refill/poolshares.go", "rebalancePool()", "")),
}
