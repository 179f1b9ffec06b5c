package mutation

func init() { Mutations = append(Mutations, duplicateMutations...) }

const duplicatesFile = "protocol/duplicates/duplicates.go"

// duplicateMutations remove the rules of the disconnection of a duplicate.
var duplicateMutations = []Mutation{
	removeTestedRule("duplicate-stays-connected", Test{"internal/testing/simulator/scenario", "TestDuplicateDisconnectsOnly"},
		Edit{duplicatesFile, "index < 0 || claimedAt < r.claimedAt || claimedAt > r.host.Now()", "index >= -1"}),
	removeTestedRule("leak-proves-a-duplicate", Test{"internal/testing/simulator/scenario", "TestLeakedAllocationDisconnectsNo"},
		Edit{duplicatesFile, "if isConnected && ", "if "}),
	removeTestedRule("proof-outlasts-its-version", Test{"internal/testing/simulator/scenario", "TestAddressThatReturnsDuringTheScan"},
		Edit{duplicatesFile, "if !r.isUnchanged(allocation, proof.Version) || r.host.State.Ring().Lookup(proof.Offset).Owner.Node != from {", "if false {"}),
}
