package topology

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartitionUsesMostSpecificEntry(t *testing.T) {
	moved, sameSite, unlisted := Host{Name: "a-1", Site: "a"}, Host{Name: "a-2", Site: "a"}, Host{Name: "c-1", Site: "c"}
	partition := NewPartition([][]string{{"a-1"}, {"a", "b"}}, true)
	require.True(t, partition.IsBlocked(moved, sameSite))
	require.False(t, partition.IsBlocked(sameSite, moved))
	require.False(t, partition.IsMutuallyReachable(sameSite, moved))
	require.True(t, partition.IsMutuallyReachable(moved, unlisted))
}

func TestHostsSpreadOverMachinesOfTheirSite(t *testing.T) {
	hosts := New(Layout{BasePort: 7000, IsProxied: true, Machines: []Machine{
		{netip.MustParseAddr("127.0.0.2"), "a", false}, {netip.MustParseAddr("127.0.0.3"), "a", false}, {netip.MustParseAddr("127.0.0.4"), "b", false},
	}})
	for _, name := range []string{"a-1", "a-2", "a-3", "a-4", "b-1"} {
		_, err := hosts.AddHost(name, name[:1])
		require.NoError(t, err)
	}
	hosts.MarkDeparted("a-1")
	require.Equal(t, []string{"127.0.0.3:7001", "127.0.0.2:7003", "127.0.0.3:7003", "127.0.0.4:7001"}, hosts.SelectSeeds())
	require.Equal(t, [][]string{{"machine:1"}, {"machine:0", "machine:2"}}, hosts.AlignGroups([][]string{{"a-2", "a-3"}, {"a", "b"}}))
}

func TestDedicatedMachineRunsOneDedicatedHostOfItsSite(t *testing.T) {
	hosts := New(Layout{DedicatedHosts: []string{"b-1", "a-2", "a-3"}, Machines: []Machine{{Site: "a", IsDedicated: true}, {Site: "a"}, {Site: "b"}}})
	var machines []int
	for _, name := range []string{"a-1", "b-1", "a-2", "a-3"} {
		host, err := hosts.AddHost(name, name[:1])
		require.NoError(t, err)
		machines = append(machines, host.Machine)
	}
	require.Equal(t, []int{1, 2, 0, 1}, machines)
}

func TestJoinerAvoidsAMachineWhoseHostsWereAllDestroyed(t *testing.T) {
	hosts := New(Layout{Machines: []Machine{{Site: "a"}, {Site: "a"}}})
	addHost := func(name string) (machineIndex int) {
		host, err := hosts.AddHost(name, "a")
		require.NoError(t, err)
		return host.Machine
	}
	require.Equal(t, []int{0, 1, 0, 1}, []int{addHost("a-1"), addHost("a-2"), addHost("a-3"), addHost("a-4")})
	for _, name := range []string{"a-1", "a-3", "a-2"} {
		hosts.MarkDestroyed(name)
	}
	require.Equal(t, []int{1, 1}, []int{addHost("a-5"), addHost("a-6")})
}
