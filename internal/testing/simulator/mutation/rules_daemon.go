package mutation

func init() { Mutations = append(Mutations, daemonMutations...) }

func removeDaemonRule(name, testPattern, file, oldText, newText string) Mutation {
	return removeTestedRule(name, Test{"internal/daemon", testPattern}, Edit{"daemon/" + file, oldText, newText})
}

// daemonMutations remove the rules that connect the protocol to the platform.
var daemonMutations = []Mutation{
	removeTestedRule("batch-uses-first-barrier", Test{"internal/platform/transport", "TestBatchWaits"},
		Edit{"platform/transport/link.go", "l.barrier = max(l.barrier, barrier)", "if len(l.queue) == 1 { l.barrier = max(l.barrier, barrier) }"}),
	removeTestedRule("frame-ignores-stalled-sync", Test{"internal/platform/transport", "TestFrameOutlastsAStall"},
		Edit{"platform/transport/link.go", "case <-time.After(env.StallRetryDelay):", "case <-time.After(env.StallRetryDelay): return nil"}),
	removeTestedRule("close-ignores-failed-sync", Test{"internal/platform/transport", "TestCloseFlushes"},
		Edit{"platform/transport/link.go", "awaitBarrier(barrier); err != nil {", "awaitBarrier(barrier); err != nil && !isDraining {"}),
	removeDaemonRule("start-uses-up-witness-timeout", "TestSlowStartDoesNotUseUp", "storage.go", "i.transport.AwaitStart()", ""),
	removeDaemonRule("blocked-host-records-last-alive", "TestSecondReboot", "verification.go",
		"i.allocationUpdates <- progress.Phase.AllowsAllocation()", "i.allocationUpdates <- true"),
	removeTestedRule("unknown-downtime-is-short", Test{"internal/daemon", "TestUnknownDowntime"},
		Edit{"runtime/savedstate/progress.go", "var lastAlive time.Time", "lastAlive := time.Now()"}),
	removeTestedRule("add-overtakes-spooled-release", Test{"internal/runtime/cni/plugin", "TestAddDoesNotOvertake"},
		Edit{"runtime/cni/plugin/add.go", " || pending.Contains(request.id) {", " {"}),
	removeDaemonRule("shutdown-keeps-stale-state", "TestStaleStateIsArchived", "daemon.go",
		"case wakeup.IsClosed(current.stale):", "case wakeup.IsClosed(current.stale) && ctx.Err() == nil:"),
	removeTestedRule("confirmation-outlives-mirror", Test{"internal/daemon", "TestStateWithoutAMirror"},
		returnEarly("platform/storage/statedir/manifest.go", "DiscardVerification() error", "nil")),
	removeTestedRule("container-claims-configured-address", Test{"test/containers", "TestNewContainerCannotClaim"},
		Edit{"daemon/runtimes.go", "result, err := i.requests.Allocate(", "allocation.IsConfigured = i.node.Allocator.Mode() == allocator.ClaimsOnly; result, err := i.requests.Allocate("}),
	removeTestedRule("first-scan-in-background", Test{"internal/runtime/scan", "TestFirstScan"},
		Edit{"runtime/scan/scanner.go", "isFirst := !s.hasStarted", "isFirst := false"}),
	removeDaemonRule("operation-reads-earlier-barrier", "TestOperationWaitsForItsOwn", "loopcall.go",
		"start(func(value Result, err error) {\n\t\t\tbarrier = i.environment.Log.Barrier()",
		"barrier = i.environment.Log.Barrier(); start(func(value Result, err error) {"),
	removeTestedRule("plain-claim-skips-gate", Test{"test/containers", "TestNewContainerCannotClaim"},
		Edit{"daemon/allocation.go", "IsConfigured: body.IsConfigured,", "IsConfigured: body.IsConfigured || body.Namespace == (api.Namespace{}),"}),
	removeTestedRule("scan-error-is-dropped", Test{"internal/runtime/scan", "TestConvertedScan"},
		Edit{"runtime/scan/namespaces.go", "Err: scan.Err, ", ""}),
}
