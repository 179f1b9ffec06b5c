package network

import (
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/topology"
)

func TestMachineFirewallDropsOnlyDaemonTrafficFromOtherGroups(t *testing.T) {
	if !IsInNamespace() {
		prerequisite.ReportMissing(t, "needs nft and network namespaces: %v", ProbeNftables())
	}
	const basePort, otherPort = 7000, 6999
	var machines []topology.Machine
	for index, site := range []string{"a", "a", "b"} {
		machines = append(machines, topology.Machine{Address: netip.AddrFrom4([4]byte{127, 0, 0, byte(2 + index)}), Site: site})
	}
	links, err := New(ModeNftables, topology.New(topology.Layout{Machines: machines, BasePort: basePort}), Delays{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, links.Close()) })
	connectMachines := func(from, to int, port uint16) (caller, callee net.Conn) {
		listener, err := net.Listen("tcp4", netip.AddrPortFrom(machines[to].Address, port).String())
		require.NoError(t, err)
		defer listener.Close()
		dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(machines[from].Address, 0))}
		caller, err = dialer.Dial("tcp4", listener.Addr().String())
		require.NoError(t, err)
		callee, err = listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { caller.Close(); callee.Close() })
		return caller, callee
	}
	remoteCaller, localCallee := connectMachines(2, 0, basePort)
	localCaller, remoteCallee := connectMachines(0, 2, basePort+2)
	require.NoError(t, links.SetPartition(topology.NewPartition([][]string{{"a"}, {"b"}}, false)))

	require.ErrorIs(t, transferByte(remoteCaller, localCallee, silenceTimeout), os.ErrDeadlineExceeded)
	require.ErrorIs(t, transferByte(remoteCallee, localCaller, silenceTimeout), os.ErrDeadlineExceeded)
	caller, callee := connectMachines(1, 0, basePort+4)
	require.NoError(t, transferByte(caller, callee, deliveryTimeout))
	caller, callee = connectMachines(2, 0, otherPort)
	require.NoError(t, transferByte(caller, callee, deliveryTimeout))

	require.NoError(t, links.SetPartition(topology.Partition{}))
	require.NoError(t, receiveByte(localCallee, deliveryTimeout))
	require.NoError(t, receiveByte(localCaller, deliveryTimeout))
}
