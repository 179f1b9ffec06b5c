package transport

import (
	"crypto/tls"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
)

func TestHeartbeatFollowsOnlyAnIdleInterval(t *testing.T) {
	t.Parallel()
	server := startHost(t, "127.0.0.1", skipSync, oldKey)
	session, err := tls.Dial("tcp", server.Address().String(), server.tlsConfig.Load())
	require.NoError(t, err)
	defer session.Close()
	inbound := server.receiveEvent().link
	requireBytes := func(expected ...byte) {
		received := make([]byte, len(expected))
		_, err := io.ReadFull(session, received)
		require.NoError(t, err)
		require.Equal(t, expected, received)
	}
	for endTime := time.Now().Add(env.HeartbeatInterval * 5 / 4); time.Now().Before(endTime); {
		time.Sleep(env.HeartbeatInterval / 20)
		server.Send(inbound, []byte{7}, 0)
		requireBytes(1, 7)
	}
	require.NoError(t, session.SetReadDeadline(time.Now().Add(env.HeartbeatInterval*3/2)))
	requireBytes(0)
}
