package verification_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/protocol/verification"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

// bootImageInMinority restores hosts[0] beside only hosts[1]. The image lacks its grants to hosts[2].
func bootImageInMinority(t *testing.T) (*simulator.Cluster, []*simulator.Host) {
	cluster, hosts := startCluster(t, 5)
	cluster.Isolate(hosts[1])
	cluster.RunFor(time.Minute)
	image := copyBeforeGrants(t, cluster, hosts[0], hosts[2])
	hosts[0].CutPower()
	cluster.ReplaceCuts(func() { cluster.Isolate(hosts[:2]...) })
	hosts[0].RestoreOldDisk(image)
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	return cluster, hosts
}

func TestRefusedRecoveryConfirmsNoImage(t *testing.T) {
	t.Parallel()
	cluster, hosts := bootImageInMinority(t)
	require.ErrorIs(t, hosts[1].Recover().Wait().Err, simulator.ErrRecoveryIncomplete)
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	cluster.Heal()
	requireStaleBeforeServing(t, cluster, hosts[0])
}

func TestForcedRecoveryConfirmsNoImage(t *testing.T) {
	t.Parallel()
	cluster, hosts := bootImageInMinority(t)
	simulator.DestroyHosts(hosts[3:]...)
	// Without hosts[0], the listed voters are no quorum.
	inventory := func() []string { return []string{hosts[1].Config.Name, hosts[2].Config.Name, hosts[0].Config.Name} }
	result := hosts[1].RecoverWith(simulator.RecoverOptions{ListMachines: inventory, IsForced: true, Timeout: time.Minute}).Wait()
	require.ErrorIs(t, result.Err, simulator.ErrRecoveryIncomplete)
	require.NotZero(t, hosts[1].Node.Replica.Closures().Count())
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	cluster.Heal()
	requireStaleBeforeServing(t, cluster, hosts[0])
}

func TestRecoveryConfirmsHostsThatReachOnlyAMinority(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 7)
	simulator.DestroyHosts(hosts[3:]...)
	rebootAfterLongDowntime(hosts[0])
	rebootAfterLongDowntime(hosts[1])
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	require.NoError(t, hosts[2].Recover().Wait().Err)
	require.NoError(t, hosts[0].AllocateNext().Wait().Err)
	require.NoError(t, hosts[1].AllocateNext().Wait().Err)
}

func TestRecoveryNamesAnUnconfirmedHostThatItsInventoryLacks(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 5)
	simulator.DestroyHosts(hosts[2:]...)
	rebootAfterLongDowntime(hosts[0])
	requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
	result := hosts[1].RecoverWith(simulator.RecoverOptions{ListMachines: func() []string { return []string{hosts[1].Config.Name} }, Timeout: time.Minute}).Wait()
	require.Equal(t, []api.RecoverWait{{Reason: api.WaitUnlistedHost, Host: api.Host{Name: hosts[0].Config.Name, Site: hosts[0].Config.Site}}}, result.Result.Awaited)
	requireUnconfirmedFor(t, cluster, hosts[0], time.Second)
}

func TestForcedRecoveryConfirmsAHostAfterTheOthersHaveAnsweredOneByOne(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 9)
	simulator.DestroyHosts(hosts[4:]...)
	hosts[0].CutPower()
	call := hosts[1].RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, IsForced: true, Timeout: 10 * time.Minute})
	cluster.RunFor(2 * time.Minute)
	hosts[2].CutPower()
	rebootAfterLongDowntime(hosts[0])
	require.NoError(t, call.Wait().Err)
	require.NoError(t, hosts[0].AllocateNext().Wait().Err)
}

func TestFirstHostsOfANewSiteConfirmNoImage(t *testing.T) {
	t.Parallel()
	for _, joinerCount := range []int{1, 3} {
		cluster, hosts := startCluster(t, 5)
		// The image precedes the suspension of hosts[1], which therefore founds the domain.
		cluster.Isolate(hosts[1])
		image := copyBeforeGrants(t, cluster, hosts[0], hosts[2])
		hosts[0].CutPower()
		cluster.SetSeeds(hosts[1])
		joiners := cluster.AddHosts("z", joinerCount)
		cluster.ReplaceCuts(func() { cluster.Isolate(slices.Concat(hosts[:2], joiners)...) })
		hosts[0].RestoreOldDisk(image)
		requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
		require.True(t, hosts[0].Node.Replica.HasPeer(joiners[0].ID().Node))
		// The image's disk now has the new domain.
		hosts[0].Reboot()
		requireUnconfirmedFor(t, cluster, hosts[0], time.Minute)
		cluster.Heal()
		requireStaleBeforeServing(t, cluster, hosts[0])
	}
}

func TestRecoveryThatKeepsAnotherSiteConfirmsNoImage(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 3)
	cluster.RunFor(10 * time.Second)
	restored, survivor, recipient, otherSitePeer := sites[0][0], sites[0][1], sites[1][0], sites[1][2]
	closedDomain := survivor.ID().Domain
	cluster.Isolate(survivor, otherSitePeer)
	image := copyBeforeGrants(t, cluster, restored, recipient)
	restored.CutPower()
	simulator.DestroyHosts(sites[0][2:]...)
	cluster.ReplaceCuts(func() { cluster.Isolate(restored, survivor, otherSitePeer) })
	restored.RestoreOldDisk(image)
	requireUnconfirmedFor(t, cluster, restored, time.Minute)
	result := survivor.RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, Timeout: time.Minute}).Wait()
	require.ErrorIs(t, result.Err, simulator.ErrRecoveryIncomplete)
	require.NotEqual(t, closedDomain, survivor.ID().Domain)
	requireUnconfirmedFor(t, cluster, restored, time.Minute)
	cluster.Heal()
	requireStaleBeforeServing(t, cluster, restored)
}

func TestSiteThatWasAddedDuringTheDowntimeConfirmsAHost(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 5)
	hosts[0].CutPower()
	cluster.SetSeeds(hosts[1])
	cluster.AddHosts("z", 3)
	cluster.RunFor(time.Minute)
	simulator.DestroyHosts(hosts[2:]...)
	rebootAfterLongDowntime(hosts[0])
	require.True(t, cluster.RunUntil(time.Minute, hosts[0].IsServing))
}

// A host with running neighbors in its own site links to no other site. The largest of those is lost too.
func TestVotersOfAnotherSiteConfirmAHostOfASiteWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "10.32.0.0/20"}, 19, 3, 4)
	cluster.RunFor(10 * time.Second)
	for _, host := range slices.Concat(sites[0][8:], sites[2]) {
		host.CutPower()
	}
	cluster.RunFor(20 * time.Second)
	for _, host := range sites[0][8:13] {
		rebootAfterLongDowntime(host)
		require.True(t, cluster.RunUntil(verification.PeerTimeout, host.IsServing), "%s", host)
		host.CutPower()
		cluster.RunFor(time.Minute)
	}
}

// startRecoveryWithMachinesInRepair returns the command, and two machines that have been down for a long time.
func startRecoveryWithMachinesInRepair(t *testing.T, timeout time.Duration) (*simulator.Cluster, *simulator.Call[api.RecoverResult], []*simulator.Host) {
	cluster, hosts := startCluster(t, 11)
	simulator.DestroyHosts(hosts[5:]...)
	for _, host := range hosts[3:5] {
		host.CutPower()
	}
	call := hosts[0].RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, IsForced: true, Timeout: timeout})
	cluster.RunFor(15 * time.Second)
	return cluster, call, hosts[3:5]
}

func runForAMinute(cluster *simulator.Cluster, host *simulator.Host) (hasServed bool) {
	rebootAfterLongDowntime(host)
	cluster.RunFor(time.Minute)
	hasServed = host.IsServing()
	host.CutPower()
	return hasServed
}

func TestRecoveryFinishesAlthoughUnconfirmedMachinesNeverRunTogether(t *testing.T) {
	t.Parallel()
	cluster, call, repaired := startRecoveryWithMachinesInRepair(t, 10*time.Minute)
	require.False(t, runForAMinute(cluster, repaired[0]), "only the other machine may know of a grant that its disk lacks")
	require.True(t, runForAMinute(cluster, repaired[1]))
	require.True(t, runForAMinute(cluster, repaired[0]))
	require.NoError(t, call.Wait().Err)
}

func TestRecoveryFinishesOnceEachMachineHasRunOnce(t *testing.T) {
	t.Parallel()
	cluster, call, repaired := startRecoveryWithMachinesInRepair(t, 3*time.Minute)
	runForAMinute(cluster, repaired[0])
	runForAMinute(cluster, repaired[1])
	result := call.Wait()
	knownbug.ExpectFailure(t, "N649", result.Err, simulator.ErrRecoveryIncomplete.Error())
	require.Len(t, result.Result.Awaited, 1)
	require.Equal(t, api.WaitUnconfirmedMachine, result.Result.Awaited[0].Reason)
	require.Equal(t, repaired[0].Config.Name, result.Result.Awaited[0].Name)
}

// The first machine that is confirmed becomes the second voter of the survivor's new domain.
func TestRecoveryOfOneSurvivorFinishesAlthoughMachinesNeverRunTogether(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 11)
	survivor, repaired := hosts[0], hosts[1:3]
	simulator.DestroyHosts(hosts[3:]...)
	for _, host := range repaired {
		host.CutPower()
	}
	options := simulator.RecoverOptions{ListMachines: cluster.ListMachines, IsForced: true, Timeout: 7 * time.Minute}
	call := survivor.RecoverWith(options)
	cluster.RunFor(15 * time.Second)
	for index := range 6 {
		runForAMinute(cluster, repaired[index%2])
	}
	knownbug.ExpectFailure(t, "N704", call.Wait().Err, simulator.ErrRecoveryIncomplete.Error())

	for _, host := range repaired {
		rebootAfterLongDowntime(host)
	}
	require.NoError(t, survivor.RecoverWith(options).Wait().Err)
}

// The recipient answers only while it is unconfirmed, and is off again when the image boots.
func TestEarlierAnswerOfAnUnconfirmedMachineExposesAnImage(t *testing.T) {
	t.Parallel()
	cluster, hosts := startCluster(t, 11)
	restored, recipient := hosts[3], hosts[4]
	cluster.Isolate(hosts[:3]...)
	image := copyBeforeGrants(t, cluster, restored, recipient)
	simulator.DestroyHosts(hosts[5:]...)
	restored.CutPower()
	recipient.CutPower()
	cluster.Heal()
	hosts[0].RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, IsForced: true, Timeout: 10 * time.Minute})
	cluster.RunFor(15 * time.Second)
	require.False(t, runForAMinute(cluster, recipient))
	restored.RestoreOldDisk(image)
	requireStaleBeforeServing(t, cluster, restored)
}

// The depot answers every step, but its acknowledgement needs a round, and so the borrowed voter that is in repair.
func TestAnswerOfAHostThatCannotAcknowledgeCountsForTheProof(t *testing.T) {
	t.Parallel()
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 11, 1)
	cluster.RunFor(10 * time.Second)
	depot := sites[1][0]
	var borrowed, others []*simulator.Host
	for _, host := range sites[0] {
		if slices.Contains(depot.Node.Replica.Epoch(depot.ID().Domain).Voters, host.ID()) {
			borrowed = append(borrowed, host)
		} else {
			others = append(others, host)
		}
	}
	require.Len(t, borrowed, 2)
	repairedVoter, repairedHost := borrowed[0], others[0]
	simulator.DestroyHosts(slices.Concat(borrowed[1:], others[3:])...)
	repairedVoter.CutPower()
	repairedHost.CutPower()
	call := depot.RecoverWith(simulator.RecoverOptions{ListMachines: cluster.ListMachines, IsForced: true, Timeout: 10 * time.Minute})
	cluster.RunFor(15 * time.Second)
	require.False(t, runForAMinute(cluster, repairedVoter), "repairedHost has not answered")
	require.True(t, runForAMinute(cluster, repairedHost))
	require.True(t, runForAMinute(cluster, repairedVoter))
	// One voter of the depot has rebooted and another is destroyed, so its domain is closed too, which every machine acknowledges.
	require.EqualValues(t, 2, depot.Node.Replica.Closures().Count())
	rebootAfterLongDowntime(repairedHost)
	require.NoError(t, call.Wait().Err)
	require.NoError(t, repairedHost.AllocateNext().Wait().Err)
}
