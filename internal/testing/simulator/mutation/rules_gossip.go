package mutation

func init() { Mutations = append(Mutations, gossipMutations...) }

// gossipMutations remove the rules that let messages travel without the whole ring.
var gossipMutations = []Mutation{
	removeRule("message-without-its-epochs",
		Edit{"protocol/overlay/routing.go", "case !r.hasEpochs(m.Epochs):", "case false:"}),
	removeRule("answer-omits-received-addresses",
		Edit{"protocol/membership/unreported.go", "u.unanswered.AddSpan(record.Span)", ""}),
	removeRule("answer-omits-written-addresses",
		Edit{"protocol/membership/unreported.go", "given = append(given, record.Span)", ""}),
	removeRule("lost-answer-counts-as-decided",
		Edit{"protocol/membership/unreported.go", " && next.HasState(u.answeredID, epoch.Active)", ""}),
	removeRule("written-addresses-without-log",
		Edit{"protocol/membership/unreported.go", "range entry.Spans {", "range entry.Spans[:0] {"}),
	removeTestedRule("later-answer-counts-as-decided", Test{"internal/protocol/membership", "TestOnlyTheFirstAnswer"},
		Edit{"protocol/membership/identity.go", "if k.AnsweredEpoch < polled.Number {", "if k.AnsweredEpoch <= polled.Number {"}),
	removeTestedRule("upgraded-host-omits-its-ring", Test{"internal/protocol/membership", "TestUpgradedHostAnswers"},
		Edit{"protocol/membership/unreported.go", "u.isComplete || !hadIdentity", "true"}),
	removeTestedRule("voter-omits-its-ring", Test{"internal/protocol/membership", "TestOnlyVotersAnswerWithTheirRings"},
		Edit{"protocol/membership/responder.go", " || r.getNewestEpoch().IsRecentVoter(r.self.Node)", ""}),
}
