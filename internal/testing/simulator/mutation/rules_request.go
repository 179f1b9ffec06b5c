package mutation

func init() { Mutations = append(Mutations, requestMutations...) }

// requestMutations remove the rules of the local request path.
var requestMutations = []Mutation{
	removeTestedRule("no-rollback", Test{"internal/daemon", "DiskFailureDuringAllocation"},
		Edit{"protocol/request/rollback.go", "if entry.createdSequence > entry.reportedSequence {", "if false {"}),
}
