package transport

import (
	"bytes"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/clusterkey"
)

func (h *testHost) HandleDatagram(frame []byte) { h.events = append(h.events, linkEvent{frame: frame}) }

// startDatagramHost tries further TCP ports, because another program may have the UDP port after one.
func startDatagramHost(t *testing.T, syncLog func(uint64) error, keys ...clusterkey.Key) *testHost {
	for range 100 {
		if host := startHost(t, "127.0.0.4", syncLog, keys...); host.ListenForDatagrams(host, 0) == nil {
			return host
		}
	}
	t.Fatal("no free UDP port")
	return nil
}

func TestDatagramWaitsForItsBarrier(t *testing.T) {
	synced := make(chan struct{})
	client := startDatagramHost(t, func(barrier uint64) error {
		switch barrier {
		case 1:
			<-synced
		case 2:
			return errors.New("the disk has failed")
		}
		return nil
	}, oldKey)
	server, largest := startDatagramHost(t, skipSync, oldKey), bytes.Repeat([]byte{7}, env.MaxDatagramBytes)
	require.True(t, client.SendDatagram(server.Address().String(), []byte("failed"), 2))
	require.True(t, client.SendDatagram(server.Address().String(), []byte("held"), 1))
	require.True(t, client.SendDatagram(server.Address().String(), largest, 0))
	require.Equal(t, largest, server.receiveEvent().frame)
	const minIPv6MTU, headerBytes = 1280, 40 + 8
	require.LessOrEqual(t, server.Traffic().BytesReceived, uint64(minIPv6MTU-headerBytes))
	close(synced)
	require.Equal(t, "held", string(server.receiveEvent().frame))

	require.False(t, client.SendDatagram(server.Address().String(), append(largest, 0), 0))
	require.False(t, client.SendDatagram("localhost:6790", nil, 0))
}

func TestOnlyRecentDatagramsOfAnAcceptedKeyArrive(t *testing.T) {
	startedAt := time.Now().Add(-time.Millisecond)
	client, server := startDatagramHost(t, skipSync, oldKey), startDatagramHost(t, skipSync, newKey, oldKey)
	address := server.datagramSocket.LocalAddr().(*net.UDPAddr).AddrPort()
	altered, err := clusterkey.Keyring{oldKey}.SealDatagram(make([]byte, 20))
	require.NoError(t, err)
	altered[len(altered)-20] ^= 1
	for _, invalid := range [][]byte{nil, {1}, altered, make([]byte, 2*bufferBytes)} {
		_, err := client.datagramSocket.WriteToUDPAddrPort(invalid, address)
		require.NoError(t, err)
	}
	client.writeDatagram(address, []byte("replayed"), time.Now().Add(-env.MaxDatagramAge))
	client.writeDatagram(address, []byte("for the previous process"), startedAt)
	client.writeDatagram(address, []byte("future"), time.Now().Add(time.Hour))
	client.writeDatagram(address, []byte("second key"), time.Now())
	require.Equal(t, "second key", string(server.receiveEvent().frame))

	require.NoError(t, server.SetKeys(clusterkey.Keyring{newKey}))
	client.writeDatagram(address, []byte("removed key"), time.Now())
	require.NoError(t, client.SetKeys(clusterkey.Keyring{newKey}))
	client.writeDatagram(address, []byte("new key"), time.Now())
	require.Equal(t, "new key", string(server.receiveEvent().frame))
	require.Zero(t, server.Traffic().BytesSent)
}

func TestLinksWorkWithoutTheDatagramPort(t *testing.T) {
	host := startHost(t, "127.0.0.4", skipSync, oldKey)
	address, _ := computeDatagramAddress(host.Address().(*net.TCPAddr).AddrPort())
	require.Error(t, host.ListenForDatagrams(host, address.Port()))
	if other, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address)); err == nil {
		defer other.Close()
		require.ErrorIs(t, host.ListenForDatagrams(host, 0), syscall.EADDRINUSE)
	}
	require.False(t, host.SendDatagram(host.Address().String(), nil, 0))
	connectHosts(t, host, startDatagramHost(t, skipSync, oldKey))
}

func TestEachDatagramHasItsOwnSaltAndNonce(t *testing.T) {
	first, err := clusterkey.Keyring{oldKey}.SealDatagram(nil)
	require.NoError(t, err)
	second, err := clusterkey.Keyring{oldKey}.SealDatagram(nil)
	require.NoError(t, err)
	require.NotEqual(t, first[:16], second[:16])
	require.NotEqual(t, first[16:28], second[16:28])
}
