package network

import (
	"io"
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/testbed/topology"
	"ringlet/internal/testing/testbed/trace"
)

func TestDepotsShareAThinLinkAndReachOnlyOtherSites(t *testing.T) {
	layout, reservation, err := ReserveLoopbackLayout()
	require.NoError(t, err)
	defer reservation.Close()
	layout.IsProxied, layout.Depots = true, trace.Depots{Sites: []string{"x", "y"}, KilobitsPerSecond: 800}
	hosts := topology.New(layout)
	links, err := New(ModeProxy, hosts, Delays{})
	require.NoError(t, err)
	defer links.Close()
	locations, listeners := map[string]topology.Host{}, map[string]*net.TCPListener{}
	for _, name := range []string{"a1", "x1", "x2", "y1"} {
		locations[name], err = hosts.AddHost(name, name[:1])
		require.NoError(t, err)
		require.NoError(t, links.AttachHost(locations[name]))
		listeners[name], err = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(locations[name].Listen))
		require.NoError(t, err)
		defer listeners[name].Close()
	}
	require.Equal(t, []string{locations["a1"].Advertise.String()}, hosts.SelectSeeds())
	const payloadBytes = 25_000
	sendPayload := func(from, to string) {
		dialer := net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(locations[from].Listen.Addr(), 0))}
		caller, err := dialer.Dial("tcp4", locations[to].Advertise.String())
		require.NoError(t, err)
		t.Cleanup(func() { caller.Close() })
		_, err = caller.Write(make([]byte, payloadBytes))
		require.NoError(t, err)
	}
	receivePayload := func(name string, timeout time.Duration) error {
		require.NoError(t, listeners[name].SetDeadline(time.Now().Add(timeout)))
		callee, err := listeners[name].Accept()
		if err == nil {
			defer callee.Close()
			_, err = io.ReadFull(callee, make([]byte, payloadBytes))
		}
		return err
	}

	start := time.Now()
	sendPayload("x1", "a1")
	sendPayload("x2", "a1")
	require.NoError(t, receivePayload("a1", deliveryTimeout))
	require.NoError(t, receivePayload("a1", deliveryTimeout))
	require.GreaterOrEqual(t, time.Since(start), 500*time.Millisecond, "50 kB at 100 kB/s")

	sendPayload("x1", "x2")
	require.NoError(t, receivePayload("x2", deliveryTimeout))
	sendPayload("x1", "y1")
	require.Error(t, receivePayload("y1", silenceTimeout))
}
