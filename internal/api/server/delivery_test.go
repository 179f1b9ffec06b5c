package server

import (
	"bufio"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"
)

func TestDeliveryFailsOnlyForACallerThatHasDisconnected(t *testing.T) {
	server, _ := newTestServer(4)
	mayReply, results := make(chan struct{}), make(chan bool, 2)
	server.AddRoute(fasthttp.MethodPut, "/reply", func(request *fasthttp.RequestCtx) error {
		GetCaller(request).AwaitDelivery(func(send func() bool) { results <- send() })
		<-mayReply
		return nil
	})
	t.Chdir(t.TempDir())
	listener, err := ListenUnix("socket")
	require.NoError(t, err)
	t.Cleanup(server.Start(listener))
	for _, requestCount := range []int{1, 2} {
		for _, isConnected := range []bool{true, false} {
			client, err := net.Dial("unix", "socket")
			require.NoError(t, err)
			defer client.Close()
			_, err = io.WriteString(client, strings.Repeat(formatRequest("PUT", "/reply", ""), requestCount))
			require.NoError(t, err)
			if !isConnected {
				require.NoError(t, client.(*net.UnixConn).CloseRead())
				require.NoError(t, client.(*net.UnixConn).CloseWrite())
			}
			for range requestCount {
				mayReply <- struct{}{}
				require.Equal(t, isConnected, <-results)
			}
			for replies, index := bufio.NewReader(client), 0; isConnected && index < requestCount; index++ {
				readResponse(t, replies)
			}
		}
	}
}
