package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/bootstrap"
	"ringlet/internal/protocol/command"
	"ringlet/internal/testing/simulator"
)

// closeSite cuts site[0] off, destroys the other hosts of site, and begins its recovery.
func closeSite(t *testing.T, cluster *simulator.Cluster, operator *simulator.Host, site []*simulator.Host) {
	cluster.Isolate(site[0])
	simulator.DestroyHosts(site[1:]...)
	operator.CloseUnreachableDomains().Wait()
	cluster.RunFor(time.Minute)
	require.True(t, operator.Node.Replica.HasUnreleasedClosure())
}

func TestCommandsWaitForTheSurvivorsOfAClosedSite(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{FoundingVersion: replica.Version4})
	operator, lost := cluster.AddHosts("a", 4)[0], cluster.AddHosts("b", 3)
	cluster.RunFor(time.Second)
	operator.Node.Founder.Init(bootstrap.InitOptions{NeedsImport: true}, func(_ bootstrap.InitResult, err error) { require.NoError(t, err) })
	cluster.RunFor(time.Minute)
	for _, host := range cluster.Hosts {
		host.HasImported = true
	}
	reserve, unreserve := createOppositeChanges(cluster)
	_, err := runCommand(t, cluster, operator, operator.Commands.ChangePlan, command.PlanRequest{Change: reserve})
	require.NoError(t, err)
	runCommands := func() []error {
		_, importErr := runCommand(t, cluster, operator, operator.Commands.FinishImport, api.ImportFinishRequest{})
		_, planErr := runCommand(t, cluster, operator, operator.Commands.ChangePlan, command.PlanRequest{Change: unreserve})
		return []error{importErr, planErr, operator.RaiseVersion().Wait().Err}
	}

	closeSite(t, cluster, operator, lost)
	for _, err := range runCommands() {
		requireRefusal(t, err, advice.CauseRecoveryUnfinished, "nothing was changed")
	}
	cluster.Heal()
	require.NoError(t, operator.Recover().Wait().Err)
	cluster.RunFor(time.Minute)
	for _, err := range runCommands() {
		require.NoError(t, err)
	}
}

func TestReclaimWaitsForASuccessorInAClosedSite(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 5, 3)
	operator, moved := sites[0][0], sites[0][4]
	formerID := moved.ID()
	moved.Config.Site = "b"
	moved = moved.WipeDisk()
	cluster.RunFor(time.Minute)
	require.Equal(t, sites[1][0].ID().Domain, moved.ID().Domain)
	closeSite(t, cluster, operator, append([]*simulator.Host{moved}, sites[1]...))
	_, err := runCommand(t, cluster, operator, operator.Commands.ReclaimHosts, api.ReclaimRequest{Hosts: []string{formerID.String()}, IsDestroyed: true})
	requireRefusal(t, err, advice.CauseJoinerSilent, "may have replaced")
	moved.Destroy()
	sites[0][4].Destroy()
	require.NoError(t, operator.ReclaimSkippingSilent(formerID).Wait().Err)
}

func TestKeyStatusNamesTheSilentSurvivorOfAClosedSite(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 4, 3)
	operator := sites[0][0]
	listUnreachedNames := func() (names []string) {
		surveyKeys := func(_ api.Empty, done func(api.KeyStatus, error)) { operator.Commands.Auditor.SurveyKeys(done) }
		status, err := runCommand(t, cluster, operator, surveyKeys, api.Empty{})
		require.NoError(t, err)
		for _, host := range status.Unreached {
			names = append(names, host.Name)
		}
		return names
	}
	closeSite(t, cluster, operator, sites[1])
	require.Contains(t, listUnreachedNames(), sites[1][0].Config.Name)
	cluster.Heal()
	require.NoError(t, operator.Recover().Wait().Err)
	cluster.RunFor(time.Minute)
	require.Empty(t, listUnreachedNames())
}
