package daemon_test

import (
	"encoding/json"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"ringlet/internal/api"
)

func TestReplyHasTimingOnlyOnRequest(t *testing.T) {
	host := startSingleHost(t, testCIDR)
	socketClient := fasthttp.HostClient{Dial: func(string) (net.Conn, error) {
		return net.Dial("unix", api.GetSocketPath(host.Config.Storage.RuntimeDirectory))
	}}
	defer socketClient.CloseIdleConnections()
	allocate := func(id, headerValue string) (allocation api.Allocation) {
		var request fasthttp.Request
		var response fasthttp.Response
		request.SetRequestURI("http://ringlet" + api.AllocationPrefix + id)
		request.Header.SetMethod(fasthttp.MethodPut)
		if headerValue != "" {
			request.Header.Set(api.TimingHeader, headerValue)
		}
		require.NoError(t, socketClient.Do(&request, &response))
		require.NoError(t, json.Unmarshal(response.Body(), &allocation))
		require.True(t, allocation.Address.IsValid())
		return allocation
	}
	timing := allocate("timed", "1").Timing
	require.Positive(t, timing.DiskMicroseconds)
	require.GreaterOrEqual(t, timing.TotalMicroseconds, timing.DiskMicroseconds+timing.GateMicroseconds+timing.PeersMicroseconds)
	require.Nil(t, allocate("untimed", "").Timing)
}
