package cluster_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/sendtime"
	"ringlet/internal/testing/knownbug"
	"ringlet/internal/testing/testbed/cluster"
)

// sendRawRequest sends a request without a body, and with headers, each of which ends with CRLF.
func sendRawRequest(t *testing.T, host *cluster.Host, method, path, headers string) (readReply func() string) {
	connection, err := new(net.Dialer).DialContext(t.Context(), "unix", api.GetSocketPath(host.RuntimeDirectory))
	require.NoError(t, err)
	_, err = fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: ringlet\r\nConnection: close\r\nContent-Length: 0\r\n%s\r\n", method, path, headers)
	require.NoError(t, err)
	return func() string {
		defer connection.Close()
		reply, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Regexp(t, "^HTTP/1.1 20[04] ", string(reply))
		return string(reply)
	}
}

// checkLateCount makes up to 50 requests wait for a paused daemon, and returns an error for the first that is not counted as late.
// Each repeats an allocation, so it needs no sync. A busy machine can still make some count, but a correct daemon counts every one.
func checkLateCount(t *testing.T, formatHeaders func() string) error {
	t.Parallel()
	host := startCluster(t, 1).FindHost("a1")
	readLateCount := func() string {
		_, rest, found := strings.Cut(sendRawRequest(t, host, "GET", "/metrics", "")(), "\nringlet_allocations_late_total ")
		require.True(t, found)
		return strings.Fields(rest)[0]
	}
	const path = api.AllocationPrefix + "web"
	sendRawRequest(t, host, "PUT", path, "")()
	defer func() { sendRawRequest(t, host, "DELETE", path, "")() }()
	for range 50 {
		previousCount := readLateCount()
		require.NoError(t, host.Pause())
		readReply := sendRawRequest(t, host, "PUT", path, formatHeaders())
		time.Sleep(200 * time.Millisecond)
		require.NoError(t, host.Resume())
		if readReply(); readLateCount() == previousCount {
			return errors.New("an allocation that waited 200 ms was not counted as late")
		}
	}
	return nil
}

func TestAllocationThatWaitedForAPausedDaemonCountsAsLate(t *testing.T) {
	require.NoError(t, checkLateCount(t, func() string { return sendtime.Header + ": " + sendtime.FormatNow() + "\r\n" }))
}

func TestAllocationWithoutASendTimeThatWaitedForAPausedDaemonCountsAsLate(t *testing.T) {
	knownbug.ExpectFailure(t, "N157", checkLateCount(t, func() string { return "" }), "was not counted as late")
}
