package mutation

func init() { Mutations = append(Mutations, requestMutations...) }

func removeRequestRule(name, file, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/protocol/request", "."}, Edit{"protocol/request/" + file, oldText, newText})
}

// requestMutations remove the rules of the local request path.
var requestMutations = []Mutation{
	removeRequestRule("repeated-request-before-sync", "allocate.go",
		"c.path.syncResult(allocation.Sequence, err,", "if !allocation.IsNew { allocation.Sequence = 0 }; c.path.syncResult(allocation.Sequence, err,"),
	removeRequestRule("lookup-before-sync", "lookup.go", "p.syncResult(sequence, nil,", "p.syncResult(0*sequence, nil,"),
	removeRequestRule("change-before-sync", "path.go", "deadlines, sequence, err,", "deadlines, 0*sequence, err,"),
	removeRequestRule("no-rollback", "rollback.go", "if entry.createdRevision > entry.reportedRevision {", "if false {"),
	removeRequestRule("roll-back-reported-allocation", "rollback.go", "if entry.createdRevision > entry.reportedRevision {", "if entry.createdRevision != 0 {"),
	removeRequestRule("roll-back-repeated-request", "rollback.go", "if allocation.IsNew {", "if true {"),
	removeRequestRule("roll-back-under-running-request", "rollback.go", "entry.requestCount > 0 {", "false {"),
	removeRequestRule("lookup-ignores-rollback", "lookup.go", "return !p.rollback.isCommitted(allocation)", "return false"),
	removeRequestRule("lookup-omits-changed-allocation", "rollback.go", "current.FirstRevision != allocation.FirstRevision", "current.Sequence != allocation.Sequence"),
	removeRequestRule("lookup-reports-replaced-allocation", "rollback.go", "current.FirstRevision != allocation.FirstRevision", "current.ID != allocation.ID"),
	removeRequestRule("namespace-check-trusts-partial-scan", "scan.go", "case scan.Err != nil:", "case scan.Err != nil && len(scan.Namespaces) == 0:"),
	removeRequestRule("namespace-check-trusts-restricted-scan", "scan.go", `scan.Restriction != "" &&`, "false &&"),
	removeTestedRule("found-address-is-vacant", Test{"internal/protocol/request", "."},
		Edit{"core/quarantine/scan.go", "list.unfound.Subtract(found)", ""}),
	removeTestedRule("address-of-this-boot-is-vacant", Test{"internal/protocol/request", "."},
		Edit{"core/quarantine/list.go", "boot != l.config.GetBoot() && l.isContainerNamespace", "l.isContainerNamespace"}),
	removeRequestRule("allocate-before-verification", "allocate.go", "p.awaitVerification(call.arrival,", "func(_ any, next func(error)) { next(nil) }(call.arrival,"),
	removeRequestRule("lookup-before-verification", "lookup.go",
		"p.awaitVerification(deadlines.arrival,", "func(_ any, next func(error)) { next(nil) }(deadlines.arrival,"),
	removeRequestRule("stale-state-answers", "path.go", "case p.node.IsStale():", "case false:"),
	removeRequestRule("change-without-stale-guard", "path.go",
		"p.syncAcrossPauses(caller, deadlines, sequence, err, done)", "p.driver.Sync(sequence, deadlines.syncDeadline, func(syncErr error) { done(errors.Join(syncErr, err)) })"),
	removeRequestRule("abandoned-allocation-stays", "allocate.go", "if err == nil && isDisconnected(c.Caller) {", "if false {"),
	removeRequestRule("abandoned-release-applies", "release.go", "if found && isDisconnected(caller) {", "if false {"),
	removeRequestRule("collection-ignores-revision", "release.go",
		"isReleased = local.ReleaseIfUnchanged(allocation.ID, allocation.Revision)", "isReleased = local.Release(allocation.ID)"),
	removeTestedRule("attachment-of-newer-namespace-releases", Test{"internal/protocol/request", "."},
		Edit{"core/attachment/attachment.go", "n.Inode == named.Inode", "n.Inode <= named.Inode"}),
	removeTestedRule("attachment-of-earlier-boot-releases", Test{"internal/runtime/release", "."},
		Edit{"protocol/request/attachments.go", "|| allocation.Boot == currentBoot", "|| true"}),
	removeTestedRule("recovered-release-hits-later-allocation", Test{"internal/runtime/release", "."},
		Edit{"protocol/request/attachments.go", "allocation.Uptime <= a.Origin.Uptime", "true"}),
	removeTestedRule("older-release-hits-allocation-of-this-boot", Test{"internal/runtime/release", "."},
		Edit{"protocol/request/attachments.go", "return allocation.Uptime == 0\n", "return true\n"}),
	removeTestedRule("any-claim-releases-remote-holder", Test{"internal/protocol/claims", "."},
		Edit{"protocol/claims/owner.go", " && slices.Contains(request.Replacing, address.Offset)", ""}),
	removeTestedRule("refused-claim-releases-holder", Test{"internal/protocol/request", "."},
		Edit{"core/allocator/release.go", "a.byID[claimantID] != nil || a.mode == Closed || ", ""}),
	removeRequestRule("failed-claim-keeps-permission", "allocate.go", "c.IsConfigured || c.isReattaching", "c.IsClaim"),
	removeRequestRule("lookup-reports-pending-allocation", "rollback.go", "return !isRunning || ", "return true || !isRunning || "),
	removeRequestRule("allocate-after-later-release", "release.go", "supersedeRequests(id, lastNumber)", "supersedeRequests(id, 0*lastNumber)"),
	removeTestedRule("daemon-never-syncs", Test{"internal/daemon", "TestRequestsOnAHungDisk"},
		Edit{"daemon/requestdriver.go", "syncRequest(sequence,", "syncRequest(0*sequence,"}),
	removeTestedRule("server-misses-disconnection", Test{"test/containers", "TestAbandonedRequests"},
		Edit{"api/server/poller.go", "if p.socket == nil {", "if true {"}),
}
