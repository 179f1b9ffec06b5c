package mutation

func init() { Mutations = append(Mutations, delegationMutations...) }

var proxyTests = Test{"internal/protocol/membership", "Proxy"}

// delegationMutations remove the rules that make a voter and its proxy one acceptor.
var delegationMutations = []Mutation{
	removeTestedRule("voter-votes-beside-its-proxy", proxyTests,
		returnEarly("protocol/membership/delegation.go", "hasEndedVote(domain hostid.Domain) bool", "false")),
	removeTestedRule("proxy-lacks-the-vote", proxyTests,
		Edit{"protocol/membership/delegation.go", " Vote: ended.voter.vote,", ""}),
	removeTestedRule("proxy-lacks-the-writes", proxyTests,
		Edit{"protocol/membership/delegation.go", " Writes: slices.Clone(ended.voter.writes),", ""}),
	removeTestedRule("proxy-hides-its-reboot", proxyTests,
		returnEarly("protocol/membership/delegation.go", "getBootToken(delegated *delegatedVote) uint64", "delegated.BootToken")),
}
