package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/platform/wakeup"
)

func TestHandlerOfAPauseCanDelayTheHandshakesInTheBacklog(t *testing.T) {
	client, server := startHost(t, "127.0.0.2", skipSync, oldKey), startHost(t, "127.0.0.3", skipSync, oldKey)
	server.pauses.mutex.Lock()
	server.pauses.RecordHeartbeat(wakeup.ReadClock() - time.Minute)
	server.pauses.mutex.Unlock()
	outbound := client.Dial(server.Address().String(), env.DialTimeout)
	(<-client.callbacks)()
	reportPause := <-server.callbacks
	time.Sleep(50 * time.Millisecond)
	server.DelayAccepts(time.Hour)
	reportPause()
	time.Sleep(50 * time.Millisecond)
	require.Empty(t, client.callbacks)

	server.DelayAccepts(0)
	require.Equal(t, linkEvent{link: outbound, isUp: true}, client.receiveEvent())
}
