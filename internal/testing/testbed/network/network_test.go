package network

import (
	"context"
	"io"
	"log"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/prerequisite"
	"ringlet/internal/testing/testbed/topology"
)

const (
	silenceTimeout  = 300 * time.Millisecond
	deliveryTimeout = 20 * time.Second
)

func TestMain(m *testing.M) {
	if IsInNamespace() || ProbeNftables() != nil {
		os.Exit(m.Run())
	}
	exitCode, err := RunInNamespace(context.Background())
	if err != nil {
		log.Fatal(err)
	}
	os.Exit(exitCode)
}

// startHosts returns a Network of the hosts a, b and c, each in its own site, and a2 in site a,
// and a function that connects two of them.
func startHosts(t *testing.T, mode Mode, delays Delays) (Network, func(from, to string) (caller, callee net.Conn)) {
	if mode == ModeNftables && !IsInNamespace() {
		prerequisite.ReportMissing(t, "needs nft and network namespaces: %v", ProbeNftables())
	}
	layout, reservation, err := ReserveLoopbackLayout()
	require.NoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	layout.IsProxied = mode == ModeProxy
	hosts := topology.New(layout)
	links, err := New(mode, hosts, delays)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, links.Close()) })

	locations, listeners := map[string]topology.Host{}, map[string]net.Listener{}
	for _, name := range []string{"a", "b", "c", "a2"} {
		locations[name], err = hosts.AddHost(name, name[:1])
		require.NoError(t, err)
		require.NoError(t, links.AttachHost(locations[name]))
		listeners[name], err = net.Listen("tcp4", locations[name].Listen.String())
		require.NoError(t, err)
		t.Cleanup(func() { listeners[name].Close() })
	}
	return links, func(from, to string) (net.Conn, net.Conn) {
		dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(locations[from].Listen.Addr(), 0))}
		caller, err := dialer.Dial("tcp4", locations[to].Advertise.String())
		require.NoError(t, err)
		callee, err := listeners[to].Accept()
		require.NoError(t, err)
		t.Cleanup(func() { caller.Close(); callee.Close() })
		return caller, callee
	}
}

func receiveByte(connection net.Conn, timeout time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}

func transferByte(source, destination net.Conn, timeout time.Duration) error {
	if _, err := source.Write([]byte{1}); err != nil {
		return err
	}
	return receiveByte(destination, timeout)
}

func TestPartitionIsSilentUntilHealed(t *testing.T) {
	for _, mode := range []Mode{ModeProxy, ModeNftables} {
		t.Run(string(mode), func(t *testing.T) {
			links, connectHosts := startHosts(t, mode, Delays{})
			onA, onB := connectHosts("a", "b")
			closedOnB, closedOnA := connectHosts("b", "a")
			require.NoError(t, links.SetPartition(topology.NewPartition([][]string{{"a"}, {"b"}}, false)))

			require.ErrorIs(t, transferByte(onA, onB, silenceTimeout), os.ErrDeadlineExceeded)
			require.ErrorIs(t, transferByte(onB, onA, silenceTimeout), os.ErrDeadlineExceeded)
			require.NoError(t, closedOnB.Close())
			require.ErrorIs(t, receiveByte(closedOnA, silenceTimeout), os.ErrDeadlineExceeded)
			unlisted, listed := connectHosts("c", "b")
			require.NoError(t, transferByte(unlisted, listed, deliveryTimeout))

			require.NoError(t, links.SetPartition(topology.Partition{}))
			require.NoError(t, receiveByte(onB, deliveryTimeout))
			require.NoError(t, receiveByte(onA, deliveryTimeout))
			require.ErrorIs(t, receiveByte(closedOnA, deliveryTimeout), io.EOF)
		})
	}
}

func TestOneWayPartitionPassesReverseDirection(t *testing.T) {
	for _, mode := range []Mode{ModeProxy, ModeNftables} {
		t.Run(string(mode), func(t *testing.T) {
			links, connectHosts := startHosts(t, mode, Delays{})
			onA, onB := connectHosts("a", "b")
			require.NoError(t, links.SetPartition(topology.NewPartition([][]string{{"a"}, {"b"}}, true)))
			require.ErrorIs(t, transferByte(onA, onB, silenceTimeout), os.ErrDeadlineExceeded)
			require.NoError(t, transferByte(onB, onA, deliveryTimeout))
		})
	}
}

func TestProxyDelaysTrafficBetweenSites(t *testing.T) {
	const siteDelay = 50 * time.Millisecond
	_, connectHosts := startHosts(t, ModeProxy, Delays{BetweenSites: siteDelay})
	onA, onB := connectHosts("a", "b")
	start := time.Now()
	require.NoError(t, transferByte(onB, onA, deliveryTimeout))
	require.GreaterOrEqual(t, time.Since(start), siteDelay)
}

func TestProxyDelaysTrafficInsideASite(t *testing.T) {
	const localDelay = 50 * time.Millisecond
	_, connectHosts := startHosts(t, ModeProxy, Delays{InsideSite: localDelay})
	caller, callee := connectHosts("a", "a2")
	start := time.Now()
	require.NoError(t, transferByte(callee, caller, deliveryTimeout))
	require.GreaterOrEqual(t, time.Since(start), localDelay)
}

func TestTestbedsNeverShareALoopbackSubnet(t *testing.T) {
	isReserved := map[byte]bool{}
	for range 100 {
		layout, reservation, err := ReserveLoopbackLayout()
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, reservation.Close()) })
		require.False(t, isReserved[layout.LoopbackOctet], "127.%d.0.0/16 is reserved twice", layout.LoopbackOctet)
		isReserved[layout.LoopbackOctet] = true
	}
}
