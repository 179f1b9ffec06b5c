package transport

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/clusterkey"
)

func TestConnectionClosedInTheBacklogCostsNoHandshake(t *testing.T) {
	var failedHandshakeCount atomic.Int64
	server := &testHost{t: t, callbacks: make(chan func(), 4096)}
	var err error
	server.Transport, err = Listen(Config{
		ListenAddress: "127.0.0.3:0", Keys: []clusterkey.Key{oldKey}, Loop: server, SyncLog: skipSync,
		ReportRejection: func(net.Addr, error) { failedHandshakeCount.Add(1) },
	})
	require.NoError(t, err)
	for range 10 {
		abandoned, err := net.Dial("tcp", server.Address().String())
		require.NoError(t, err)
		require.NoError(t, abandoned.Close())
	}
	server.Start(server, func(env.LinkID) string { return "east" })
	connectHosts(t, startHost(t, "127.0.0.2", skipSync, oldKey), server)
	server.Shutdown()
	require.Zero(t, failedHandshakeCount.Load())
}
