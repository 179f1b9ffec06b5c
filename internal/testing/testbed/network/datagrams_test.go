package network

import (
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/topology"
)

// requireCutDatagrams sends datagrams from a host of site b to one of site a, during a split and after it.
func requireCutDatagrams(t *testing.T, mode Mode, layout topology.Layout, delay time.Duration) {
	if mode == ModeNftables && !IsInNamespace() {
		prerequisite.ReportMissing(t, "needs nft and network namespaces: %v", ProbeNftables())
	}
	hosts := topology.New(layout)
	links, err := New(mode, hosts, Delays{BetweenSites: delay})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, links.Close()) })
	callee, err := hosts.AddHost("a", "a")
	require.NoError(t, err)
	caller, err := hosts.AddHost("b", "b")
	require.NoError(t, err)
	require.NoError(t, links.AttachHost(callee))
	getAddress := func(endpoint netip.AddrPort) *net.UDPAddr {
		return net.UDPAddrFromAddrPort(computeDatagramAddress(endpoint))
	}
	receiver, err := net.ListenUDP("udp4", getAddress(callee.Listen))
	require.NoError(t, err)
	defer receiver.Close()
	sender, err := net.DialUDP("udp4", getAddress(caller.Listen), getAddress(callee.Advertise))
	require.NoError(t, err)
	defer sender.Close()

	require.NoError(t, links.SetPartition(topology.NewPartition([][]string{{"a"}, {"b"}}, false)))
	require.ErrorIs(t, transferByte(sender, receiver, silenceTimeout), os.ErrDeadlineExceeded)
	require.NoError(t, links.SetPartition(topology.Partition{}))
	sentAt := time.Now()
	require.NoError(t, transferByte(sender, receiver, deliveryTimeout))
	require.GreaterOrEqual(t, time.Since(sentAt), delay)
}

func TestPartitionCutsDatagrams(t *testing.T) {
	for mode, delay := range map[Mode]time.Duration{ModeProxy: 20 * time.Millisecond, ModeNftables: 0} {
		t.Run(string(mode), func(t *testing.T) {
			layout, reservation, err := ReserveLoopbackLayout()
			require.NoError(t, err)
			defer reservation.Close()
			layout.IsProxied = mode == ModeProxy
			requireCutDatagrams(t, mode, layout, delay)
		})
	}
	t.Run("machines", func(t *testing.T) {
		machines := []topology.Machine{{Address: netip.MustParseAddr("127.0.0.2"), Site: "a"}, {Address: netip.MustParseAddr("127.0.0.3"), Site: "b"}}
		requireCutDatagrams(t, ModeNftables, topology.Layout{Machines: machines, BasePort: 7000}, 0)
	})
}
