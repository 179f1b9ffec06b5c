package cluster_test

import (
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/sendtime"
)

// The request repeats an allocation, so it needs no sync. A busy machine can still make
// some attempts count as late, but a correct daemon counts every one.
func TestAllocationThatWaitedForAPausedDaemonCountsAsLate(t *testing.T) {
	t.Parallel()
	host := startCluster(t, 1).FindHost("a1")
	sendRequest := func(method, path string) (readReply func() string) {
		connection, err := new(net.Dialer).DialContext(t.Context(), "unix", api.GetSocketPath(host.RuntimeDirectory))
		require.NoError(t, err)
		_, err = fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: ringlet\r\nConnection: close\r\nContent-Length: 0\r\n%s: %s\r\n\r\n",
			method, path, sendtime.Header, sendtime.FormatNow())
		require.NoError(t, err)
		return func() string {
			defer connection.Close()
			reply, err := io.ReadAll(connection)
			require.NoError(t, err)
			require.Regexp(t, "^HTTP/1.1 20[04] ", string(reply))
			return string(reply)
		}
	}
	readLateCount := func() string {
		_, rest, found := strings.Cut(sendRequest("GET", "/metrics")(), "\nringlet_allocations_late_total ")
		require.True(t, found)
		return strings.Fields(rest)[0]
	}
	const path = api.AllocationPrefix + "web"
	sendRequest("PUT", path)()
	for range 50 {
		previousCount := readLateCount()
		require.NoError(t, host.Pause())
		readReply := sendRequest("PUT", path)
		time.Sleep(200 * time.Millisecond)
		require.NoError(t, host.Resume())
		readReply()
		require.NotEqual(t, previousCount, readLateCount(), "an allocation that waited 200 ms was not counted as late")
	}
	sendRequest("DELETE", path)()
}
