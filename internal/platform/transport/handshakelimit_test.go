package transport

import (
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAnInboundHandshakeComputesWithAPermit(t *testing.T) {
	server := startHost(t, "127.0.0.3", skipSync, oldKey)
	var permitCount atomic.Int64
	config := server.tlsConfig.Load().Clone()
	config.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		permitCount.Store(int64(len(server.handshakeLimit)))
		return config, nil
	}
	server.tlsConfig.Store(config)
	connectHosts(t, startHost(t, "127.0.0.2", skipSync, oldKey), server)
	require.EqualValues(t, 1, permitCount.Load())
	require.Empty(t, server.handshakeLimit)
}

func TestAHandshakeWaitsForItsPeerWithoutAPermit(t *testing.T) {
	for _, transferBytes := range []func(net.Conn, []byte) (int, error){net.Conn.Read, net.Conn.Write} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			limit, limited := make(computeLimit, 1), &limitedConn{Conn: local}
			var hasResumed atomic.Bool
			go func() {
				assert.Error(t, limited.runHandshake(limit, func() error {
					_, err := transferBytes(limited, []byte{0})
					hasResumed.Store(true)
					return err
				}))
			}()
			synctest.Wait()
			limit.acquirePermit()
			require.NoError(t, remote.Close())
			synctest.Wait()
			require.False(t, hasResumed.Load(), "the handshake resumed without a permit")
			limit.releasePermit()
			synctest.Wait()
			require.True(t, hasResumed.Load())
			require.Empty(t, limit)
		})
	}
}
