package command_test

import (
	"errors"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/advice"
	"ringlet/internal/api"
	"ringlet/internal/core/block"
	"ringlet/internal/core/overlap"
	"ringlet/internal/core/replica"
	"ringlet/internal/protocol/command"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/simulator"
)

func addInterface(host *simulator.Host, name, address string) {
	prefix, network := netip.MustParsePrefix(address), &host.Kernel.Network
	network.Interfaces, network.Routes = append(network.Interfaces, overlap.Interface{Name: name, Address: prefix}), append(network.Routes, prefix.Masked())
}

func TestInitChecksTheNetworkOfEveryFounder(t *testing.T) {
	for name, test := range map[string]struct {
		interfaceName, address string
		request                api.InitRequest
		expectedCause          advice.Cause
	}{
		"Docker's bridge":                {"docker0", "172.17.0.1/16", api.InitRequest{AllowsRouted: true}, advice.CauseOverlap},
		"Docker's bridge as the gateway": {"docker0", "172.16.0.1/15", api.InitRequest{NeedsImport: true}, advice.CauseOverlap},
		"another bridge":                 {"br-1", "172.17.0.1/24", api.InitRequest{AllowsRouted: true}, advice.CauseOverlap},
		"the old allocator's bridge":     {"cni0", "172.17.0.1/24", api.InitRequest{NeedsImport: true}, ""},
		"a prepared bridge":              {"cni0", "172.16.0.1/15", api.InitRequest{}, ""},
		"a surrounding network":          {"eth1", "172.20.0.9/12", api.InitRequest{}, advice.CauseRouteOverlap},
		"an allowed surrounding network": {"eth1", "172.20.0.9/12", api.InitRequest{AllowsRouted: true}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := simulator.NewForTest(t, simulator.Options{CIDR: "172.16.0.0/15"})
			hosts := cluster.AddHosts("a", 5)
			addInterface(hosts[4], test.interfaceName, test.address)
			cluster.RunFor(time.Second)
			result, err := runCommand(t, cluster, hosts[0], hosts[0].Commands.InitCluster, command.InitRequest{InitRequest: test.request})
			if test.expectedCause == "" {
				require.NoError(t, err)
				require.Equal(t, 5, result.MemberCount)
				return
			}
			requireRefusal(t, err, test.expectedCause, hosts[4].String())
			cluster.RunFor(time.Minute)
			require.Nil(t, hosts[0].Node.Replica.Genesis())
		})
	}
}

func TestJoinerWaitsUntilItsNetworkIsReserved(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	operator, joiner, network := sites[0][0], cluster.AddHost("a"), netip.MustParsePrefix("10.32.0.64/27")
	addInterface(joiner, "br-1", "10.32.0.65/27")
	// The round for this host polls the joiner too.
	routed := cluster.AddHost("a")
	addInterface(routed, "lo", "10.32.0.9/32")
	cluster.RunFor(time.Minute)
	require.True(t, routed.IsServing())
	require.ErrorContains(t, joiner.AllocateNext().Wait().Err, `10.32.0.65/27 on the interface "br-1"`)
	require.Equal(t, 4, operator.Node.CountMembers())

	require.NoError(t, operator.ChangePlan(block.Change{Reserved: &block.Reservation{Prefix: network}}).Wait().Err)
	require.True(t, cluster.RunUntil(10*time.Second, joiner.IsServing))
	requireRefusal(t, joiner.ChangePlan(block.Change{Unreserved: network}).Wait().Err, advice.CauseOverlap, "br-1")
}

func TestAddedBlockOverlapsNothing(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3, 2)
	operator, remote := sites[0][0], sites[1][1]
	remote.Kernel.Network.ServiceCIDRs = []netip.Prefix{netip.MustParsePrefix("10.96.0.0/12")}
	for _, route := range []string{"0.0.0.0/0", "0.0.0.0/1", "10.200.0.0/16"} {
		remote.Kernel.Network.Routes = append(remote.Kernel.Network.Routes, netip.MustParsePrefix(route))
	}
	addBlock := func(cidr string, allowsRouted bool, exclusions ...netip.Prefix) error {
		added, err := block.New(netip.MustParsePrefix(cidr), netip.Addr{}, exclusions)
		require.NoError(t, err)
		_, err = runCommand(t, cluster, operator, operator.Commands.ChangePlan, command.PlanRequest{Change: block.Change{AddedBlock: &added}, AllowsRouted: allowsRouted})
		return err
	}
	for _, test := range [][2]string{
		{"127.16.0.0/24", "loopback"}, {"224.0.0.0/30", "multicast"}, {"0.0.0.0/30", "unspecified"},
		{"255.255.255.252/30", "broadcast"}, {"169.254.0.0/24", "link-local"}, {"10.100.0.0/24", "Service CIDR"},
	} {
		requireRefusal(t, addBlock(test[0], true), advice.CauseOverlap, test[1])
	}
	requireRefusal(t, addBlock("10.200.1.0/24", false), advice.CauseRouteOverlap, "10.200.0.0/16")
	require.Len(t, operator.Node.Replica.Plan().Entries, 1)

	require.NoError(t, addBlock("10.200.1.0/24", true))
	addInterface(remote, "docker0", "10.9.0.129/25")
	require.NoError(t, addBlock("10.9.0.0/24", false, netip.MustParsePrefix("10.9.0.128/25")))
}

func TestEnableIPv6ChecksRoutesAndNamesHostsWithoutIt(t *testing.T) {
	_, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	hosts := sites[0]
	addInterface(hosts[1], "eth0", "fd00:1::9/48")
	hosts[2].Kernel.Network.LacksIPv6 = true
	requireRefusal(t, hosts[0].ChangePlan(block.Change{IPv6Prefix: netip.MustParsePrefix("fd00:1:0:5::/64")}).Wait().Err, advice.CauseRouteOverlap, "fd00:1::/48")
	call := hosts[0].ChangePlan(block.Change{IPv6Prefix: netip.MustParsePrefix("fd00:2::/64")}).Wait()
	require.NoError(t, call.Err)
	require.Equal(t, []api.Host{{ID: hosts[2].ID().String(), Name: hosts[2].String(), Site: "a"}}, call.Result.WithoutIPv6)
}

func TestAddedBlockDoesNotContainTheAddressOfASilentMember(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{}, 3)
	silent := cluster.AddHost("a")
	silent.Config.Endpoint = "10.9.0.9:6790"
	cluster.RunFor(time.Minute)
	silent.CutPower()
	requireRefusal(t, sites[0][0].AddBlock("10.9.0.0/24").Wait().Err, advice.CauseOverlap, "10.9.0.9, the address of host")
}

func TestToleratedOverlapsDoNotHideAnother(t *testing.T) {
	cluster := simulator.NewForTest(t, simulator.Options{CIDR: "172.16.0.0/15"})
	hosts := cluster.AddHosts("a", 3)
	for index := range 20 {
		addInterface(hosts[2], "cni0", fmt.Sprintf("172.16.%d.1/24", 1+index))
	}
	addInterface(hosts[2], "docker0", "172.17.0.1/16")
	cluster.RunFor(time.Second)
	_, err := runCommand(t, cluster, hosts[0], hosts[0].Commands.InitCluster, command.InitRequest{InitRequest: api.InitRequest{NeedsImport: true}})
	requireRefusal(t, err, advice.CauseOverlap, "docker0")
}

func TestJoinerWaitsOnlyOnAnUnacceptedNetworkAroundABlock(t *testing.T) {
	cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "172.16.0.0/15"}, 3)
	operator := sites[0][0]
	require.NoError(t, operator.AddBlock("10.1.0.0/24").Wait().Err)
	accepted, err := block.New(netip.MustParsePrefix("10.2.0.0/24"), netip.Addr{}, nil)
	require.NoError(t, err)
	_, err = runCommand(t, cluster, operator, operator.Commands.ChangePlan, command.PlanRequest{Change: block.Change{AddedBlock: &accepted}, AllowsRouted: true})
	require.NoError(t, err)
	for _, test := range []struct {
		address   string
		isRefused bool
	}{{"172.20.0.9/12", true}, {"10.1.5.9/16", true}, {"10.2.5.9/16", false}, {"172.16.0.1/12", false}, {"10.3.5.9/16", false}} {
		joiner := cluster.AddHost("a")
		addInterface(joiner, "eth1", test.address)
		joiner.Kernel.Network.Routes = append(joiner.Kernel.Network.Routes, netip.MustParsePrefix("10.0.0.0/8"))
		require.Equal(t, test.isRefused, !cluster.RunUntil(time.Minute, joiner.IsServing), test.address)
		if test.isRefused {
			require.ErrorContains(t, joiner.AllocateNext().Wait().Err, netip.MustParsePrefix(test.address).Masked().String())
			_, err = runCommand(t, cluster, joiner, joiner.Commands.InitCluster, command.InitRequest{InitRequest: api.InitRequest{AllowsRouted: true}})
			require.NoError(t, err)
			require.True(t, cluster.RunUntil(10*time.Second, joiner.IsServing), test.address)
		}
	}
}

func TestJoinerWaitsOnANetworkAroundABlockOfAnEarlierVersion(t *testing.T) {
	cluster, _ := simulator.NewBootstrapped(t, simulator.Options{CIDR: "172.16.0.0/15", FoundingVersion: replica.Version4}, 3)
	cluster.MigrateFrom(replica.Version3)
	joiner := cluster.AddHost("a")
	addInterface(joiner, "eth1", "172.20.0.9/12")
	var violation error
	if cluster.RunUntil(time.Minute, joiner.IsServing) {
		violation = errors.New("the host has joined")
	}
	knownbug.ExpectFailure(t, "N86", violation, "the host has joined")
}

func TestOnlyAMembersOwnMachineRejoinsOnANetworkAroundABlock(t *testing.T) {
	for _, isSameMachine := range []bool{true, false} {
		cluster, sites := simulator.NewBootstrapped(t, simulator.Options{CIDR: "172.16.0.0/15"}, 4)
		member, joiner := sites[0][3], cluster.AddHost("a")
		member.Destroy()
		joiner.Crash()
		if joiner.Config.Name = member.Config.Name; isSameMachine {
			joiner.Config.MachineID = member.Config.MachineID
		}
		addInterface(joiner, "eth1", "172.20.0.9/12")
		joiner.Start()
		require.Equal(t, isSameMachine, cluster.RunUntil(time.Minute, joiner.IsServing))
	}
}
