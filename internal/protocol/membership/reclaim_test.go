package membership_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/epoch"
	"ringlet/internal/protocol/reclaim"
	"ringlet/internal/testing/simulator"
)

func TestReportsNameWhatIsMissing(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 3)
	blocker, remote := sites[0][3], sites[1][0]
	blocker.Pause()
	dead := simulator.DestroyHosts(sites[0][4])[0]
	cluster.RunFor(20 * time.Second)

	report := remote.Reclaim(false, dead).Wait().Result[0]
	require.Equal(t, reclaim.NeedsEvidence, report.Missing)
	require.Positive(t, report.OwnedCount)
	require.Contains(t, remote.Node.Reclaimer.ListUnreachableHosts(), report)

	cluster.IsolateSite("b")
	report = remote.Reclaim(true, dead).Wait().Result[0]
	require.Equal(t, reclaim.NeedsQuorum, report.Missing)
	require.True(t, report.IsRefused)
	cluster.Heal()
	cluster.RunFor(time.Minute)
	require.True(t, getEpoch(sites[0][0]).HasState(dead, epoch.Suspended), "a refused declaration is not queued")

	report = remote.Reclaim(true, dead).Wait().Result[0]
	require.False(t, report.IsRefused)
	require.Equal(t, reclaim.NeedsBlockers, report.Missing)
	require.Len(t, report.Blockers, 1)
	require.Equal(t, blocker.ID(), report.Blockers[0].ID)

	blocker.Resume()
	cluster.RequireWithin(10*time.Second, cluster.ExplainStrandedSpace)
	require.Equal(t, "retired", remote.Reclaim(true, dead).Wait().Result[0].State)
	require.Empty(t, remote.Node.Reclaimer.ListUnreachableHosts())
}

func TestReclaimRefusesALinkedHostThatMissesTheLivenessPoll(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	alive := sites[0][4]
	cluster.InterceptMessage = func(message *simulator.Message) {
		if message.To != alive || message.Type != "livenessRequest" {
			message.Deliver()
		}
	}
	report := sites[0][0].Reclaim(true, alive.ID()).Wait().Result[0]
	require.True(t, report.IsRefused)
	require.Contains(t, report.Explanation, "alive")
	require.Zero(t, countEvents(cluster, "round_for_evidence"))
}

func TestHostThatMissesTheLivenessPollRefutesEvidenceInTheRound(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	alive := sites[0][4]
	alive.Crash()
	call := sites[0][0].Reclaim(true, alive.ID())
	require.True(t, cluster.RunUntil(time.Minute, func() bool { return countEvents(cluster, "round_for_evidence") > 0 }))
	alive.Start()
	report := call.Wait().Result[0]
	require.True(t, report.IsRefused)
	require.Contains(t, report.Explanation, "alive")
	require.Equal(t, 1, countEvents(cluster, "evidence_refuted"))
	cluster.Isolate(alive)
	cluster.RunFor(time.Minute)
	require.True(t, getEpoch(sites[0][0]).HasState(alive.ID(), epoch.Suspended), "no voter has kept the refuted evidence")
}

func TestReclaimResolvesNames(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 7)
	runReclaim := func(targets ...string) (reports []reclaim.HostReport, err error) {
		isDone := false
		sites[0][0].Node.Reclaimer.Reclaim(targets, true, func(result []reclaim.HostReport, cause error) {
			reports, err, isDone = result, cause, true
		})
		require.True(t, cluster.RunUntil(time.Minute, func() bool { return isDone }))
		return reports, err
	}
	dead, wiped := simulator.DestroyHosts(sites[0][6])[0], sites[0][5].ID()
	_, err := runReclaim("a-6", "a-66")
	require.ErrorContains(t, err, `"a-66"`)
	for range 2 {
		reports, err := runReclaim(" A-6\r", strings.ToUpper(dead.String()))
		require.NoError(t, err)
		require.Len(t, reports, 1)
		require.Equal(t, "retired", reports[0].State)
	}
	sites[0][5].WipeDisk()
	cluster.RunFor(10 * time.Second)
	_, err = runReclaim("a-5")
	require.ErrorContains(t, err, "ambiguous")
	require.ErrorContains(t, err, wiped.String())
}

func TestRepeatedReclaimByNameSparesTheReplacement(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5)
	operator, predecessor := sites[0][0], sites[0][4]
	require.NoError(t, operator.Reclaim(true, simulator.DestroyHosts(predecessor)...).Wait().Err)
	replacement := predecessor.Reinstall()
	cluster.RunFor(10 * time.Second)
	id := replacement.ID()
	replacement.Crash()
	cluster.RunFor(time.Minute + 30*time.Second)
	err := operator.ReclaimName(" A-4\r").Wait().Err
	cluster.RunFor(time.Minute)
	require.ErrorContains(t, err, "ringlet reclaim "+id.String()+` --destroyed  # suspended in site "a", last heard from about 1m2`)
	require.True(t, getEpoch(operator).HasState(id, epoch.Suspended))
}

func TestEveryHostReportsUnreachableSite(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 12, 4)
	cluster.IsolateSite("b")
	for _, duration := range []time.Duration{30 * time.Second, 5 * time.Minute} {
		cluster.RunFor(duration)
		for _, host := range sites[0] {
			reports := host.Node.Reclaimer.ListUnreachableHosts()
			require.Len(t, reports, 4)
			require.Equal(t, reclaim.NeedsQuorum, reports[0].Missing)
		}
	}
	cluster.Heal()
	cluster.RunFor(20 * time.Second)
	for _, host := range sites[0] {
		require.Empty(t, host.Node.Reclaimer.ListUnreachableHosts())
	}
}
