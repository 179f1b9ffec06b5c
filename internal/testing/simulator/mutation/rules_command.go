package mutation

func init() { Mutations = append(Mutations, commandMutations...) }

func removeGuard(name, file, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/protocol/command", "."}, Edit{"protocol/" + file, oldText, newText})
}

// commandMutations remove the guards of the operators' commands.
var commandMutations = []Mutation{
	removeGuard("guard-ignores-interfaces", "command/guard.go", "if len(configured) == 0 {", "if true {"),
	removeGuard("guard-skips-slow-scan", "command/guard.go", "if len(incomplete) == 0 {", "if true {"),
	removeGuard("slow-scan-counts-as-silence", "query/probe.go", "contact{now, e.probeCount}", "contact{}"),
	removeGuard("cut-off-host-checks-nobody", "command/plan.go", "!deciding.Voters.IsMajority(survey.CollectNodes())", "false"),
	removeGuard("reserve-ignores-owners", "command/plan.go", "case !confirmation.UnconfirmedOffsets.IsEmpty():", "case false:"),
	removeGuard("plan-change-ignores-sites", "command/plan.go", "case len(confirmation.UnconfirmedSites) > 0:", "case false:"),
	removeGuard("borrowed-voters-confirm-plan-alone", "audit/confirmation.go", "len(c.answeredSites) < 2", "false"),
	removeGuard("init-ignores-overlaps", "bootstrap/acceptor.go", "reply.Overlaps = f.config.FindOverlaps()", ""),
	removeGuard("joiner-ignores-overlaps", "node/overlap.go", "return n.joinCheck.refusal == nil", "return true"),
	removeGuard("plan-change-ignores-overlaps", "command/plan.go", "c.checkOverlaps(inspections, c.getToleratedOverlap())", "nil"),
	removeGuard("import-ignores-silent-hosts", "command/import.go", "len(notImported)+len(unreached) > 0", "len(notImported) > 0"),
	removeGuard("import-ignores-refused-hosts", "command/import.go", "case len(refusals) > 0:", "case false:"),
	removeGuard("poll-ignores-revealed-hosts", "audit/discovery.go", "return f.hasAsked(node)", "return true"),
	removeGuard("reclaim-ignores-silent-successor", "command/successors.go", "len(successors) == 0", "true"),
	removeGuard("reclaim-ignores-silent-joiner", "command/successors.go", "successors == nil", "true"),
	removeGuard("restart-forgets-joiners", "joiners/joiners.go", "l.applyChange(saved)", ""),
	removeGuard("joiner-needs-a-known-predecessor", "joiners/joiners.go", "l.matchNewMembers(change.Previous, change.Epoch)", ""),
	removeGuard("joiner-is-not-flooded", "joiners/joiners.go", "l.network.Broadcast(messaging.Fleet, messaging.KindJoiners, current)", ""),
	removeGuard("plan-ignores-silent-hosts", "command/plan.go", "len(silent) == 0 ||", "len(silent) >= 0 ||"),
	removeTestedRule("delayed-proposal-applies", planningTests,
		Edit{"protocol/planning/planning.go", "if message.BaseRevision != plan.Revision {", "if message.BaseRevision = plan.Revision; false {"}),
	removeGuard("guard-judges-outdated-plan", "command/plan.go", "return errGuardOutdated", "return nil"),
	removeGuard("reclaim-ignores-sandboxes", "command/reclaim.go", "!request.IgnoresSandboxes", "false"),
	removeGuard("holder-requests-no-round", "membership/unowned.go", "current.Count() > recorded.Count()", "false"),
	removeGuard("raise-ignores-silent-sites", "command/version.go", "return margin > 0", "return margin >= 0"),
}
