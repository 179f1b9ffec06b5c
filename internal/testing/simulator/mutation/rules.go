package mutation

// returnEarly makes the function that starts with signature return result.
func returnEarly(file, signature, result string) Edit {
	return Edit{file, signature + " {", signature + " { return " + result + ";"}
}

func removeRule(name string, edits ...Edit) Mutation { return Mutation{Name: name, Edits: edits} }

func removeLivenessRule(name string, edits ...Edit) Mutation {
	return Mutation{Name: name, AffectsLiveness: true, Edits: edits}
}

// addHasSummary lets a mutant router describe the replica only before a link's first summary.
var addHasSummary = Edit{"protocol/overlay/gossip/causal.go", "func (r *Replicator) HasPeerSummary(",
	"func (r *Replicator) HasSummary(l *link.Link) bool { return r.links.getPeer(l).hasSummary }\nfunc (r *Replicator) HasPeerSummary("}

// Mutations lists every rule removal.
var Mutations = []Mutation{
	removeLivenessRule("every-silent-host-blocks",
		Edit{"core/epoch/retirement.go", "!union.Overlaps(interval)", "!union.Overlaps(interval) && member.State == Active"}),
	removeRule("adopt-from-suspended-donor",
		returnEarly("protocol/ownership/rules.go", "mayAdopt(register ring.Register) bool",
			"register.Kind() != ring.Grant || !o.state.Epoch(o.self.Domain).IsFencedOrRetired(register.Author)")),
	removeRule("adopt-before-admission",
		Edit{"protocol/membership/identity.go", "if k.Phase != phaseAdmitted {", "if !k.hasIdentity() {"},
		Edit{"protocol/membership/identity.go", "RequestedEpoch: newest.Number,", "RequestedEpoch: newest.Number, AdmittedEpoch: newest.Number,"},
		Edit{"protocol/membership/identity.go", "k.setPhase(phasePending)", "k.setPhase(phasePending); k.notifyObservers()"}),
	removeRule("retry-first-admission",
		returnEarly("protocol/membership/identity.go", "abandonOutdatedIdentity(newest *epoch.Epoch)", "")),
	removeRule("pool-at-neighbor-version",
		Edit{"protocol/ownership/adopt.go", "\to.writeRecords(pooled)",
			`for i := range pooled { for _, other := range pooled {
				if other.Version.Compare(pooled[i].Version) > 0 { pooled[i].Version = other.Version } } }
			o.writeRecords(pooled)`}),
	removeRule("no-generation-cap",
		returnEarly("protocol/ownership/rules.go", "mayShareRecord(left, right ring.Version) bool", "true")),
	removeRule("write-to-minority",
		Edit{"protocol/membership/write.go", "newest.Voters.IsMajority(w.acknowledged)", "true"}),
	removeRule("cancel-export",
		Edit{"protocol/membership/export.go", "e.relayIndex++", "if len(e.pending[0].attempts) > 2 { e.dropExports(); return }; e.relayIndex++"}),
	removeRule("readopt-export",
		returnEarly("protocol/ownership/rules.go", "removeExported(candidates *block.Set, version ring.Version)", "")),
	removeRule("count-across-epochs",
		returnEarly("protocol/membership/write.go", "isForOtherEpoch(newest *epoch.Epoch) bool", "false")),
	removeRule("fence-and-retire-at-once",
		Edit{"core/epoch/retirement.go", "!polled.HasState(member.ID, Fenced)", "member.State != Fenced"}),
	removeRule("poll-only-current-voters",
		returnEarly("core/epoch/voters.go", "IsPollQuorum(nodes paxos.NodeSet) bool", "e.Voters.IsMajority(nodes)")),
	removeRule("report-only-current-writes",
		returnEarly("protocol/membership/voter.go", "isReportable(held storedWrite, polled *epoch.Epoch) bool", "held.Header.Epoch >= polled.Number")),
	removeRule("accept-without-checkpoint",
		addHasSummary,
		Edit{"protocol/overlay/router/routing.go", "if m.NeedsRing() || ", "if !r.gossip.HasSummary(l) || m.NeedsRing() && m.Kind != messaging.KindProposal || "}),
	removeLivenessRule("any-answer-refutes",
		returnEarly("protocol/membership/notice.go", "canHoldEvidence(newest *epoch.Epoch, id hostid.ID) bool", "newest.HasState(id, epoch.Suspended)")),
	removeLivenessRule("no-round-for-ranges",
		returnEarly("protocol/membership/scheduler.go", "hasReclaimableRange() bool", "false")),
	removeLivenessRule("leave-when-replaced",
		Edit{"protocol/membership/leave.go", "newest.IsRecentVoter(l.self.Node)", "newest.Voters.Contains(l.self.Node)"},
		Edit{"protocol/membership/leave.go", "l.hasEnded(l.identity.ID) && l.canLeave()", "true"}),

	removeRule("send-before-barrier",
		Edit{"protocol/overlay/link/table.go", "t.Environment.Log.Barrier()", "0"}),
	removeRule("grant-without-barrier",
		Edit{"core/replica/replica.go", "Local, r.log.AppendDurable)", "Local, r.log.Append)"}),
	removeTestedRule("vote-without-log", Test{"internal/protocol/membership", "TestRestartedVoter"},
		Edit{"protocol/membership/voter.go", "v.appendPromise(entryVote, v.vote)", ""}),
	removeRule("quorum-write-without-log",
		Edit{"protocol/membership/voter.go", "v.appendPromise(entryStoredWrite, stored)", ""}),
	removeRule("voter-replies-before-sync",
		Edit{"protocol/membership/replies.go", "q.environment.Log.GetLastSequence()", "0"}),
	removeRule("reply-before-sync",
		Edit{"core/allocator/allocate.go", "Sequence: a.lastSequence", "Sequence: 0"}),
	removeRule("no-causal-flush",
		addHasSummary,
		Edit{"protocol/overlay/router/routing.go", "if m.NeedsRing() || ", "if !r.gossip.HasSummary(l) || "}),
	removeRule("no-causal-hold",
		Edit{"protocol/overlay/router/routing.go", "m.NeedsRing() && r.gossip.HoldForPull(l, m)", "false"}),
	removeRule("grant-without-relinquish",
		returnEarly("protocol/ownership/rules.go", "relinquishSpan(span block.Span) bool", "true")),
	removeRule("grant-to-suspended-host",
		returnEarly("protocol/ownership/rules.go", "isRecipientEligible(recipient Recipient) bool", "true")),
	removeRule("unrecorded-export-to-suspended-host",
		Edit{"protocol/ownership/write.go", "case isExport:", "case recipient.ID.Domain != o.self.Domain:"}),
	removeRule("no-blockers",
		returnEarly("core/epoch/member.go", "Overlaps(other Interval) bool", "false")),
	removeRule("intervals-exclude-ends",
		returnEarly("core/epoch/member.go", "Overlaps(other Interval) bool", "i.LastAnswered < other.LastEligible && other.LastAnswered < i.LastEligible")),
	removeRule("admission-keeps-interval",
		Edit{"core/epoch/successor.go", "admittedUnder[member.ID])", "0*admittedUnder[member.ID])"}),
	removeRule("silence-is-evidence",
		Edit{"core/epoch/successor.go", "case hasEvidence:", "case hasEvidence || state == Suspended:"}),
	removeRule("retired-after-one-epoch",
		Edit{"core/epoch/epoch.go", "uint64(id.Epoch)+2", "uint64(id.Epoch)+1"}),
	removeRule("generation-ignores-checkpoint",
		returnEarly("core/epoch/successor.go", "computeNextGeneration(poll *PollResult) uint32", "e.Generation + 1")),
	removeRule("takeover-ignores-exports",
		returnEarly("core/epoch/takeover.go", "exports ring.Records) (*ring.Ring, ring.Records)", "checkpoint, nil")),
	removeRule("half-is-a-majority",
		Edit{"core/epoch/voters.go", "}) > len(v)", "}) >= len(v)"}),
	removeRule("paxos-ignores-accepted-value",
		returnEarly("core/paxos/proposer.go", "HasValue() bool", "false")),
	removeRule("paxos-ignores-promise",
		Edit{"core/paxos/acceptor.go", "ballot.Compare(a.Promised) < 0", "false"}),
	removeRule("init-without-every-seed",
		returnEarly("protocol/bootstrap/init.go", "includesEveryAcceptor(nodes paxos.NodeSet) bool", "len(nodes) > 0")),
}
