package recovery_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/core/hostid"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/recovery"
	"ringlet/internal/protocol/view"
	"ringlet/internal/testing/simulator"
)

type host = simulator.Host

// createLostQuorum returns a cluster in which 3 of the 5 hosts of site b are destroyed.
func createLostQuorum(t *testing.T, seed uint64) (cluster *simulator.Cluster, a, survivors []*host, destroyed []hostid.ID) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed, HasFenceHook: true}, 4, 5)
	return cluster, sites[0], sites[1][:2], simulator.DestroyHosts(sites[1][2:]...)
}

// requireAllSpace recovers on operator, and requires that it can then allocate every unused address.
func requireAllSpace(t *testing.T, cluster *simulator.Cluster, operator *host) {
	call := operator.Recover().Wait()
	require.NoError(t, call.Err, "%+v", call.Result.Awaited)
	cluster.RequireWithin(time.Minute, cluster.ExplainStrandedSpace)
	require.True(t, cluster.WaitForQuiescence(10*time.Minute))
	cluster.RequireFullAllocation(operator)
}

// requireWait requires that call times out, and waits for the host or site of that name.
func requireWait(t *testing.T, call *simulator.Call[api.RecoverResult], reason api.WaitReason, name string) {
	require.ErrorIs(t, call.Wait().Err, simulator.ErrRecoveryIncomplete)
	isExpected := func(wait api.RecoverWait) bool {
		return wait.Reason == reason && (wait.Name == name || wait.Site == name)
	}
	require.True(t, slices.ContainsFunc(call.Result.Awaited, isExpected), "%+v", call.Result.Awaited)
}

func recoverWithIdentities(cluster *simulator.Cluster, operator *host) *simulator.Call[api.RecoverResult] {
	return operator.RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachinesWithIdentities, Timeout: time.Minute})
}

func recoverWithOnly(operator *host, listed ...*host) *simulator.Call[api.RecoverResult] {
	var names []string
	for _, machine := range listed {
		names = append(names, machine.Config.Name)
	}
	return operator.RecoverWith(simulator.RecoverOptions{ListMachines: func() []string { return names }, Timeout: time.Minute})
}

func TestSurvivorsAllocateAndKeepTheirRoutesThroughout(t *testing.T) {
	cluster, a, survivors, _ := createLostQuorum(t, 1)
	survivor, previousID := survivors[0], survivors[0].ID()
	address := cluster.Block.ToAddress(survivor.Allocate("web").Wait().Result)
	hasRoute := func(routes api.HostRoutes) bool {
		for _, prefix := range routes.CIDRs {
			if prefix.Contains(address) {
				return routes.Endpoint == survivor.Config.Endpoint
			}
		}
		return false
	}
	cluster.AfterHostEvent = func(*host) {
		require.True(t, survivor.IsServing())
		require.Empty(t, survivor.Node.Ownership.ListConflicts())
		require.True(t, slices.ContainsFunc(view.ListLocalRoutes(survivor.Node), hasRoute))
		require.True(t, slices.ContainsFunc(view.ListFleetRoutes(a[1].Node), hasRoute))
	}
	for call := a[0].Recover(); !call.IsDone; cluster.RunFor(50 * time.Millisecond) {
		require.NoError(t, survivor.Allocate("job").Wait().Err)
		survivor.Release("job")
	}
	cluster.AfterHostEvent = nil
	require.Equal(t, previousID.Node, survivor.ID().Node)
	require.NotEqual(t, previousID.Domain, survivor.ID().Domain)
	requireAllSpace(t, cluster, a[0])
}

func TestRecoverClosesNothingThatTheInventoryStillHas(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 3)
	a, b := sites[0], sites[1]
	require.NoError(t, a[0].Recover().Wait().Err)
	cluster.IsolateSite("b")
	requireWait(t, a[0].Recover(), api.WaitQuorum, "b")
	requireWait(t, recoverWithOnly(a[0], a[:2]...), api.WaitUnlistedHost, "a-2")
	requireWait(t, recoverWithOnly(a[0]), api.WaitUnlistedHost, "a-0")
	for _, stopped := range b {
		stopped.CutPower()
	}
	requireWait(t, recoverWithIdentities(cluster, a[0]), api.WaitQuorum, "b")
	require.Zero(t, cluster.SumCounters()["recovery.closures_added"])
}

func TestRecoverAfterTheMigrationOfAnEarlierVersion(t *testing.T) {
	for _, version := range []replica.Version{replica.Version1, replica.Version2, replica.Version3} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{FoundingVersion: replica.Version4}, 3, 3)
		simulator.DestroyHosts(sites[0]...)
		cluster.MigrateFrom(version)
		requireAllSpace(t, cluster, sites[1][0])
		require.NoError(t, sites[1][0].AddBlock("10.48.0.0/28").Wait().Err)
	}
}

func TestPollServesOneStepWithinItsMaximumAge(t *testing.T) {
	cluster, a, _, _ := createLostQuorum(t, 1)
	takeStep := func(poll api.RecoverPoll) (stepErr error) {
		a[0].RunOnLoop("step", func() {
			a[0].Commands.TakeRecoveryStep(api.RecoverRequest{PollID: poll.PollID}, func(_ api.RecoverResult, err error) { stepErr = err })
		})
		return stepErr
	}
	var polls []api.RecoverPoll
	for range 2 {
		a[0].RunOnLoop("poll", func() {
			a[0].Commands.PollForRecovery(func(poll api.RecoverPoll, _ error) { polls = append(polls, poll) })
		})
	}
	cluster.RunFor(10 * time.Second)
	require.NoError(t, takeStep(polls[0]))
	require.ErrorIs(t, takeStep(polls[0]), recovery.ErrUnknownPoll)
	cluster.RunFor(recovery.MaxPollAge)
	require.ErrorIs(t, takeStep(polls[1]), recovery.ErrUnknownPoll)
}

// A site is cut off, replaces its destroyed voters, and loses power. After the closure
// it starts again, still cut off, and its new quorum admits a host.
func TestHiddenQuorumOfAClosedSiteLosesNoAddress(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 7)
	a, b := sites[0], sites[1]
	cluster.IsolateSite("b")
	for _, destroyed := range [][]*host{b[5:], b[3:5]} {
		simulator.DestroyHosts(destroyed...)
		cluster.RunFor(30 * time.Second)
	}
	for _, stopped := range b[:3] {
		stopped.CutPower()
	}
	requireWait(t, a[0].Recover(), api.WaitSilentMachine, "b-0")
	require.True(t, a[0].Node.Replica.IsClosed(b[0].ID().Domain))
	for _, stopped := range b[:3] {
		stopped.Start()
	}
	cluster.SetSeeds(b[:3]...)
	joiner := cluster.AddHost("b")
	cluster.RunFor(30 * time.Second)
	require.Equal(t, 10, joiner.AllocateMany(10))
	cluster.ReplaceCuts(func() { cluster.Isolate(joiner) })
	requireWait(t, a[0].Recover(), api.WaitSilentMachine, joiner.String())
	cluster.Heal()
	requireAllSpace(t, cluster, a[0])
}

// A host joins during a split, and is powered off when all other hosts of its site are destroyed.
func TestRecoveryAwaitsAMachineThatNoRunningHostKnows(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	a, b := sites[0], sites[1]
	cluster.IsolateSite("b")
	cluster.SetSeeds(a[0], b[0])
	joiner := cluster.AddHost("b")
	cluster.RunFor(30 * time.Second)
	require.Equal(t, 5, joiner.AllocateMany(5))
	joiner.CutPower()
	simulator.DestroyHosts(b...)
	cluster.Heal()
	requireWait(t, a[0].Recover(), api.WaitSilentMachine, joiner.String())
	requireWait(t, recoverWithIdentities(cluster, a[0]), api.WaitJoiningHost, "")
	joiner.Start()
	requireAllSpace(t, cluster, a[0])
}

// A machine that has acknowledged the closure is reinstalled, and joins the closed site's hidden quorum.
func TestSilentNameDoesNotStandForItsEarlierInstallation(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 3)
	a, b := sites[0], sites[1]
	cluster.Isolate(b...)
	require.Equal(t, []string{"b"}, a[0].CloseUnreachableDomains().Wait().Result.ClosedSites)
	cluster.RunFor(10 * time.Second)
	cluster.ReplaceCuts(func() { cluster.Isolate(append(b, a[4])...) })
	cluster.SetSeeds(a[0], b[0])
	a[4].Config.Site = "b"
	reinstalled := a[4].Reinstall()
	cluster.RunFor(30 * time.Second)
	require.Equal(t, 5, reinstalled.AllocateMany(5))
	simulator.DestroyHosts(b...)
	requireWait(t, a[0].Recover(), api.WaitSilentMachine, "a-4")
	cluster.Heal()
	require.NoError(t, a[0].Reclaim(true, a[4].ID()).Wait().Err)
	requireAllSpace(t, cluster, a[0])
}

// Each hour 25 hosts are destroyed, with evidence 10 minutes later, and one host is always in repair for an hour.
func TestLostSiteReturnsItsSpaceUnderConstantChurn(t *testing.T) {
	options := simulator.Options{Seed: 1, CIDR: "10.32.0.0/20", HasFenceHook: true, EvidenceDelay: 10 * time.Minute, IsLarge: true}
	cluster, sites := simulator.NewBootstrapped(t, options, 8, 8, 9)
	a, b := sites[0], sites[1]
	var replaceHost func()
	isRecovered := false
	replaceHost = func() {
		if isRecovered {
			return
		}
		b[0].Destroy()
		b = append(b[1:], cluster.AddHost("b"))
		cluster.AfterFunc(10*time.Second+time.Duration(cluster.Random.ExpFloat64()*float64(134*time.Second)), replaceHost)
	}
	replaceHost()
	a[6].CutPower()
	cluster.AfterFunc(59*time.Minute, a[7].CutPower)
	cluster.AfterFunc(time.Hour, a[6].Start)
	cluster.RunFor(15 * time.Minute)
	lost := simulator.DestroyHosts(sites[2]...)
	requireWait(t, recoverWithIdentities(cluster, a[0]), api.WaitUnsettledMember, "a-6")
	cluster.RunFor(45 * time.Minute)

	require.NoError(t, recoverWithIdentities(cluster, a[0]).Wait().Err)
	isRecovered = true
	for _, id := range lost {
		require.Zero(t, a[0].Node.Replica.Ring().CountOwned(id))
	}
	require.NoError(t, a[0].AddBlock("10.64.0.0/24").Wait().Err)
}

func TestHostLeavesWithLockedAddresses(t *testing.T) {
	cluster, a, survivors, _ := createLostQuorum(t, 1)
	a[3].CutPower()
	requireWait(t, a[0].Recover(), api.WaitUnsettledMember, "a-3")
	require.False(t, survivors[0].Node.Ownership.CollectLocked().IsEmpty())
	require.NoError(t, survivors[0].Leave().Wait().Err)
	a[3].Start()
	requireAllSpace(t, cluster, a[0])
}

func TestLastSiteIsClosedDespiteASilentMachineOnlyByForce(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	a := sites[0]
	simulator.DestroyHosts(a[2:]...)
	a[1].AllocateMany(3)
	a[1].CutPower()
	requireWait(t, a[0].Recover(), api.WaitForce, "a")
	require.Zero(t, cluster.SumCounters()["recovery.closures_added"])
	joiner := cluster.AddHost("a")
	forced := a[0].RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, IsForced: true, Timeout: time.Minute})
	requireWait(t, forced, api.WaitSilentMachine, "a-1")
	require.True(t, joiner.IsServing())
	a[1].Start()
	requireAllSpace(t, cluster, joiner)
}

func TestConcurrentRecoveriesAgree(t *testing.T) {
	for seed := range uint64(20) {
		// Even seeds have one site, so that each command founds a candidate of its own.
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{Seed: seed}, []int{7, 4}[:1+seed%2]...)
		simulator.DestroyHosts(sites[0][3:]...)
		joiner := cluster.AddHost("a")
		cluster.RunFor(10 * time.Second)
		var calls []*simulator.Call[api.RecoverResult]
		for _, operator := range cluster.FilterHosts((*host).IsRunning) {
			operator.AllocateNext()
			calls = append(calls, operator.Recover())
			cluster.RunFor(time.Duration(seed/4) * time.Millisecond)
		}
		for _, call := range calls {
			require.NoError(t, call.Wait().Err, "seed %d", seed)
		}
		requireAllSpace(t, cluster, joiner)
	}
}

func TestRecoveryFinishesAfterItsHostFails(t *testing.T) {
	for _, event := range []string{"recovery.closures_added", "membership.release_sent"} {
		for _, delay := range []time.Duration{0, time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond} {
			t.Run(fmt.Sprint(event, "+", delay), func(t *testing.T) {
				cluster, a, survivors, _ := createLostQuorum(t, 1)
				survivors[1].AllocateMany(3)
				survivors[0].Recover()
				require.True(t, cluster.RunUntil(time.Minute, func() bool { return survivors[0].Counters[event] > 0 }))
				cluster.RunFor(delay)
				survivors[0].Destroy()
				for _, rebooted := range append(a, survivors[1]) {
					rebooted.Reboot()
				}
				cluster.RunFor(10 * time.Second)
				requireAllSpace(t, cluster, a[0])
			})
		}
	}
}

// A crash ends the log after each of the entries that follow a closure on the host that adds it.
func TestRecoveryFinishesAfterEveryPrefixOfItsLogEntries(t *testing.T) {
	for keptCount, unsyncedCount := 0, 0; keptCount <= unsyncedCount; keptCount++ {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
		operator := sites[0][0]
		operator.AllocateMany(3)
		simulator.DestroyHosts(sites[0][2:]...)
		operator.Recover()
		require.True(t, cluster.RunUntil(time.Minute, func() bool { return operator.Counters["recovery.closures_added"] > 0 }))
		unsyncedCount = operator.Disk.CountUnsynced()
		require.GreaterOrEqual(t, unsyncedCount, 3)
		operator.CrashKeeping(keptCount)
		operator.Start()
		require.NoError(t, operator.AllocateNext().Wait().Err)
		requireAllSpace(t, cluster, sites[0][1])
	}
}

// Every host that took part in two recoveries is destroyed. The host that was down recovers without knowing of them.
func TestLastHostRecoversAfterRecoveriesThatItMissed(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 6)
	a, b := sites[0], sites[1]
	a[0].AllocateMany(3)
	a[0].CutPower()
	for _, destroyed := range [][]*host{a[1:], b[2:]} {
		simulator.DestroyHosts(destroyed...)
		call := b[0].RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, IsForced: true, Timeout: time.Minute})
		requireWait(t, call, api.WaitSilentMachine, "a-0")
	}
	require.EqualValues(t, 2, b[0].Node.Replica.Closures().Count())
	simulator.DestroyHosts(b[:2]...)
	a[0].Start()
	require.NoError(t, a[0].ConfirmState().Wait().Err)
	requireAllSpace(t, cluster, a[0])
}

// The messages of an interrupted recovery arrive after another one has finished, and again during a later one.
func TestLateMessagesOfARecoveryChangeNothing(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3, 3)
	a, b, c := sites[0], sites[1], sites[2]
	simulator.DestroyHosts(b[1:]...)
	var recorded []*simulator.Message
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type == "recoveryPoll" || message.Type == "release" {
			recorded = append(recorded, message)
		}
		message.Deliver()
	}
	redeliverMessages := func() {
		for _, message := range recorded {
			message.Deliver()
		}
		cluster.RunFor(time.Minute)
	}
	a[1].Recover()
	cluster.RunFor(time.Second)
	a[1].Reboot()
	require.NoError(t, a[0].Recover().Wait().Err)
	redeliverMessages()
	require.Empty(t, cluster.ExplainStrandedSpace())

	c[0].AllocateMany(3)
	c[0].CutPower()
	simulator.DestroyHosts(c[1:]...)
	requireWait(t, a[0].Recover(), api.WaitSilentMachine, "c-0")
	redeliverMessages()
	c[0].Start()
	requireAllSpace(t, cluster, a[0])
}

// A host of the lost site loses its data directory, and rejoins while its container still runs.
func TestReleaseIsRefusedWhileAnInterfaceHasALockedAddress(t *testing.T) {
	cluster, a, survivors, _ := createLostQuorum(t, 1)
	offset := survivors[0].AllocateNext().Wait().Result
	successor := survivors[0].WipeDisk()
	successor.Kernel.Configured.Add(offset)
	cluster.RunFor(10 * time.Second)
	err := recoverWithOnly(a[0], append(a, survivors...)...).Wait().Err
	require.ErrorContains(t, err, cluster.Block.ToAddress(offset).String())
	successor.Kernel.Configured.Clear()
	survivors[0].Destroy()
	require.NoError(t, a[0].Recover().Wait().Err)
}

// That host is stopped, and is listed by its new identity.
func TestReleaseWaitsForASilentHostThatIsListedByItsIdentity(t *testing.T) {
	cluster, a, survivors, _ := createLostQuorum(t, 1)
	offset := survivors[0].AllocateNext().Wait().Result
	survivors[0].Config.Site = "a"
	successor := survivors[0].WipeDisk()
	successor.Kernel.Configured.Add(offset)
	cluster.RunFor(10 * time.Second)
	require.ErrorContains(t, recoverWithOnly(a[0], append(a, survivors...)...).Wait().Err, cluster.Block.ToAddress(offset).String())
	inventory := []string{"a-0", "a-1", "a-2", "a-3", survivors[1].String(), successor.ID().String()}
	successor.Crash()
	call := a[0].RecoverWith(simulator.RecoverOptions{ListMachines: func() []string { return inventory }, Timeout: time.Minute})
	requireWait(t, call, api.WaitSilentMachine, successor.String())
}

// That host answers the command's first polls, and is cut off before the last listed machine answers, or during the inspection.
func TestReleaseWaitsForASilentHostWhoseInterfaceMayHaveALockedAddress(t *testing.T) {
	for _, failsScans := range []bool{false, true} {
		for _, isCutOffEarly := range []bool{false, true} {
			cluster, a, survivors, _ := createLostQuorum(t, 1)
			offset := survivors[0].AllocateNext().Wait().Result
			successor := survivors[0].WipeDisk()
			successor.Kernel.Configured.Add(offset)
			successor.Kernel.FailsScans = failsScans
			survivors[1].CutPower()
			cluster.RunFor(10 * time.Second)
			call := recoverWithOnly(a[0], append(a, survivors...)...)
			cluster.RunFor(20 * time.Second)
			if successor.Kernel.ScanDuration = time.Hour; isCutOffEarly {
				cluster.Isolate(successor)
			} else {
				cluster.AfterFunc(15*time.Second, func() { cluster.Isolate(successor) })
			}
			survivors[1].Start()
			requireWait(t, call, api.WaitSilentMachine, successor.Config.Name)
			require.True(t, a[0].Node.Replica.HasUnreleasedClosure())
		}
	}
}

// The image predates a grant. Its host's closed identity wrote the last record of those addresses.
func TestOldImageOfASurvivorIsDetected(t *testing.T) {
	cluster, a, survivors, _ := createLostQuorum(t, 1)
	restored := survivors[0]
	// No peer learns the change count, which would be a second proof.
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.Type != "countReport" {
			message.Deliver()
		}
	}
	cluster.RunFor(time.Minute)
	image := restored.Disk.CopyImage()
	require.NoError(t, survivors[1].Claim(restored.Node.Allocator.CopySpace().Ready.Minimum()+5).Wait().Err)
	cluster.RunFor(time.Second)
	restored.CutPower()
	requireWait(t, a[0].Recover(), api.WaitSilentMachine, restored.String())
	restored.RestoreDisk(image)
	cluster.RunFor(10 * time.Second)
	require.NotNil(t, restored.Successor)
	restored.Destroy()
	requireAllSpace(t, cluster, a[0])
}

// The image predates the closure, and boots at each stage of the recovery beside its running original.
func TestCloneOfASurvivorGetsNoneOfItsAddresses(t *testing.T) {
	for seed := range uint64(12) {
		cluster, a, survivors, _ := createLostQuorum(t, seed)
		original := survivors[0]
		image := original.Disk.CopyImage()
		original.AllocateMany(3)
		a[0].Recover()
		cluster.RunFor(time.Duration(seed) * time.Second)
		clone := original.Clone(image)
		for range 10 {
			cluster.RunFor(time.Second)
			clone.AllocateNext()
			require.NoError(t, original.AllocateNext().Wait().Err)
		}
		require.NotNil(t, clone.Successor, "seed %d", seed)
		clone.Destroy()
		requireAllSpace(t, cluster, a[0])
	}
}

// The inventory omits a machine that later returns.
func TestOmittedMachineRaisesTheConflictAlarmAndStopsUsingItsSpace(t *testing.T) {
	cluster, a, survivors, _ := createLostQuorum(t, 1)
	omitted := survivors[0]
	omitted.Allocate("web").Wait()
	omitted.CutPower()
	omitted.ExcludeFromLedger()
	require.NoError(t, recoverWithOnly(a[0], append(a, survivors[1])...).Wait().Err)
	a[0].AllocateMany(int(cluster.Block.Size()))
	omitted.Start()
	require.Error(t, omitted.AllocateNext().Wait().Err)
	cluster.RunFor(20 * time.Second)
	require.NotEmpty(t, omitted.Node.Ownership.ListConflicts())
	require.NotEmpty(t, a[0].Node.Ownership.ListConflicts())
}

// The takeover domain keeps its quorum through borrowed voters, which are survivors without a domain to join.
func TestRecoveryFinishesAfterTheLastMemberOfAnOpenDomainIsDestroyed(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7, 1)
	lastMember, lastID := sites[1][0], sites[1][0].ID()
	voters := lastMember.Node.Replica.Epoch(lastID.Domain).Voters
	simulator.DestroyHosts(slices.DeleteFunc(sites[0], func(member *host) bool { return voters.Contains(member.ID().Node) })...)
	operator := cluster.FilterHosts((*host).IsRunning)[0]
	call := operator.Recover()
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return operator.Counters["recovery.closures_added"] > 0 }))
	lastMember.Destroy()
	requireWait(t, call, api.WaitUnsettledMember, lastMember.String())
	require.NoError(t, operator.Reclaim(true, lastID).Wait().Err)
	requireAllSpace(t, cluster, operator)
}

func TestInventoryMustListAHostWhoseDiskHasFailed(t *testing.T) {
	cluster, a, survivors, _ := createLostQuorum(t, 1)
	survivors[0].BreakDisk()
	survivors[0].AllocateNext()
	cluster.RunFor(10 * time.Second)
	requireWait(t, recoverWithOnly(a[0], append(a, survivors[1])...), api.WaitUnlistedHost, survivors[0].String())
}

func TestReleaseWaitsForTheScanOfEveryReachableHost(t *testing.T) {
	cluster, a, survivors, _ := createLostQuorum(t, 1)
	survivors[0].Kernel.FailsScans = true
	requireWait(t, recoverWithOnly(a[0], append(a, survivors...)...), api.WaitScan, survivors[0].String())
	require.True(t, a[0].Node.Replica.HasUnreleasedClosure())
	survivors[0].Kernel.FailsScans = false
	requireAllSpace(t, cluster, a[0])
}
