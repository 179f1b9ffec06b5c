package command_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/protocol/command"
	"ringlet/internal/testing/simulator"
)

func TestInitNeedsAndDeletesTheTokenOfAnyFounder(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{SeedHostCount: 1})
	hosts := cluster.AddHosts("a", 3)
	seed, holder := hosts[0], hosts[2]
	for _, host := range hosts {
		host.LacksToken = true
	}
	cluster.RunFor(5 * time.Second)
	runInit := func() error {
		_, err := runCommand(t, cluster, seed, seed.Commands.InitCluster, command.InitRequest{})
		return err
	}
	requireRefusal(t, runInit(), advice.CauseNoFoundingToken, "no waiting host has the founding token")
	require.Nil(t, seed.Node.Replica.Genesis())

	holder.LacksToken = false
	require.NoError(t, runInit())
	cluster.RunFor(time.Second)
	require.True(t, holder.LacksToken)
	require.NoError(t, runInit(), "a member repeats init without a token")
}

func TestFailedInitKeepsTheToken(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{SeedHostCount: 2})
	hosts := cluster.AddHosts("a", 2)
	hosts[1].LacksToken = true
	cluster.RunFor(5 * time.Second)
	hosts[1].Crash()
	_, err := runCommand(t, cluster, hosts[0], hosts[0].Commands.InitCluster, command.InitRequest{})
	require.ErrorContains(t, err, "every --join seed")
	require.False(t, hosts[0].LacksToken)

	hosts[1].Start()
	cluster.RunFor(5 * time.Second)
	result, err := runCommand(t, cluster, hosts[0], hosts[0].Commands.InitCluster, command.InitRequest{})
	require.NoError(t, err)
	require.True(t, result.IsNew)
	require.True(t, hosts[0].LacksToken)
}
