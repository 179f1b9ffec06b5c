package membership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/core/hostid"
	"ringlet/internal/protocol/membership"
	"ringlet/internal/testing/simulator"
)

// requireSurvivesOutage cuts host off for a minute. The simulator reports a takeover of its space.
func requireSurvivesOutage(t *testing.T, cluster *simulator.Cluster, host *simulator.Host) {
	id := host.ID()
	cluster.Isolate(host)
	cluster.RunFor(time.Minute)
	require.True(t, getEpoch(cluster.Hosts[0]).HasState(id, epoch.Suspended))
	require.Contains(t, cluster.Hosts[0].Node.Reclaimer.ListUnreachableHosts()[0].Explanation, "the fence hook is not asked")
	cluster.Heal()
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
}

func TestReportAboutAnEarlierInstallationIsNoEvidence(t *testing.T) {
	for _, uptime := range []time.Duration{0, time.Minute} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 5)
		wiped := sites[0][4]
		wiped.Destroy()
		cluster.ReportedMachineIDs[wiped.Config.MachineID] = true
		cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
		reinstalled := wiped.Reinstall()
		require.True(t, cluster.RunUntil(time.Minute, reinstalled.IsServing))
		cluster.RunFor(uptime)
		requireSurvivesOutage(t, cluster, reinstalled)
	}
}

func TestMistakenReportIsVoidUntilTheMachineIDChanges(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true}, 5)
	observer, reported := sites[0][0], sites[0][4]
	cluster.ReportedMachineIDs[reported.Config.MachineID] = true
	cluster.RunFor(10 * time.Second)
	for _, host := range cluster.Hosts {
		host.Reboot()
	}
	clear(cluster.ReportedMachineIDs)
	cluster.RunFor(time.Minute)
	require.Regexp(t, `void: "a-4"`, observer.Node.Reclaimer.ListNotices())
	cluster.ReportedMachineIDs[reported.Config.MachineID] = true
	requireSurvivesOutage(t, cluster, reported)

	reported.Config.MachineID = "corrected"
	reported.Reboot()
	cluster.RunFor(10 * time.Second)
	require.Empty(t, observer.Node.Reclaimer.ListNotices())
	reported.Destroy()
	cluster.RequireWithin(30*time.Second, cluster.ExplainStrandedSpace)
}

func TestHostDestroyedAtItsAdmissionIsReclaimed(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true, EvidenceDelay: time.Second}, 5)
	joiner := cluster.AddHost("a")
	require.True(t, cluster.RunUntil(time.Minute, joiner.IsServing))
	id := simulator.DestroyHosts(joiner)[0]
	cluster.RunFor(20 * time.Second)
	require.True(t, getEpoch(cluster.Hosts[0]).IsRetired(id))
}

func TestSpaceReturnsSoonAfterALateReportOfTheInventory(t *testing.T) {
	for delay := 20 * time.Second; delay < 30*time.Second; delay += time.Second {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true, EvidenceDelay: delay}, 5)
		id := simulator.DestroyHosts(sites[0][4])[0]
		cluster.RunFor(delay + 4500*time.Millisecond)
		require.True(t, getEpoch(cluster.Hosts[0]).IsRetired(id), "with an EvidenceDelay of %s", delay)
	}
}

// installHook gives hosts a fence hook, and causes an epoch, at which they first call it.
func installHook(cluster *simulator.Cluster, hosts []*simulator.Host, hook membership.FenceHook) {
	for _, host := range hosts {
		host.Node.Membership.SetFenceHook(hook)
	}
	cluster.AddHost("a")
	cluster.RunFor(time.Minute)
}

func TestHookThatIgnoresActiveHostsGivesNoEvidence(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	installHook(cluster, sites[0], func(query membership.HookQuery, done func(membership.HookResult)) {
		done(simulator.AnswerHookQuery(membership.HookQuery{Unreachable: query.Unreachable}, func(*epoch.Member) bool { return true }))
	})
	requireSurvivesOutage(t, cluster, sites[0][4])
}

func TestFenceHookOnOneOrdinaryMemberSuffices(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 6)
	voters := listVoters(cluster, sites[0][0])
	var dead hostid.ID
	installHook(cluster, voters[4:5], func(query membership.HookQuery, done func(membership.HookResult)) {
		done(simulator.AnswerHookQuery(query, func(member *epoch.Member) bool { return member.ID == dead }))
	})
	dead = simulator.DestroyHosts(voters[5])[0]
	cluster.RequireWithin(45*time.Second, cluster.ExplainStrandedSpace)
}

func TestFenceHookCallRateDoesNotGrowWithTheSite(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{HasFenceHook: true, CIDR: "10.32.0.0/16", IsLarge: true}, 3)
	countCallsPerMinute := func() int {
		before := countEvents(cluster, "fence_hook_called")
		cluster.RunFor(time.Minute)
		return countEvents(cluster, "fence_hook_called") - before
	}
	smallSiteCount := countCallsPerMinute()
	cluster.AddHosts("a", 100)
	require.Less(t, countCallsPerMinute(), 80, "while 100 hosts join")
	newest := getEpoch(cluster.Hosts[0])
	for _, member := range newest.Members {
		require.Equal(t, epoch.HookVerified, newest.DecodeHookRecord().GetStatus(member.ID))
	}
	require.Less(t, countCallsPerMinute(), smallSiteCount)
}
