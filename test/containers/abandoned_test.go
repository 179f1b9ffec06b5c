package containers

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// pauseDaemon returns once every thread of the daemon has stopped.
func (h *host) pauseDaemon() {
	require.NoError(h.t, h.Signal(syscall.SIGSTOP))
	require.NoError(h.t, unix.Waitid(unix.P_PID, h.Pid, new(unix.Siginfo), unix.WSTOPPED|unix.WNOWAIT, nil))
}

func sendRequest(t *testing.T, socketPath, method, path, body string) net.Conn {
	connection, err := net.Dial("unix", socketPath)
	require.NoError(t, err)
	_, err = fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: ringlet\r\nContent-Length: %d\r\n\r\n%s", method, path, len(body), body)
	require.NoError(t, err)
	return connection
}

// abandonRequest closes the only descriptor of its connection. Without ForkLock, a child process
// of a parallel test could hold a copy until its exec, and the caller would still be connected.
func abandonRequest(t *testing.T, socketPath, method, path, body string) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	require.NoError(t, sendRequest(t, socketPath, method, path, body).Close())
}

// Callers time out on a paused daemon, and some send the opposite request before it resumes.
func TestAbandonedRequestsHaveNoEffect(t *testing.T) {
	t.Parallel()
	dockerSocket := filepath.Join(t.TempDir(), "d.sock")
	host := startSingleHost(t, fleetBlock, "--docker", "--docker-plugin-socket", dockerSocket)
	apiSocket := filepath.Join(host.runtimeDirectory, "ringlet.sock")
	expected := map[string]string{}
	for index := range 20 {
		id := fmt.Sprint("kept-", index)
		expected[id] = host.runRinglet("allocate", id)
	}

	host.pauseDaemon()
	var waiting []net.Conn
	for id := range expected {
		abandonRequest(t, apiSocket, "DELETE", "/v1/allocations/"+id, "")
		abandonRequest(t, apiSocket, "PUT", "/v1/allocations/abandoned-"+id, "")
		abandonRequest(t, dockerSocket, "POST", "/IpamDriver.RequestAddress", `{"PoolID": "ringlet/`+fleetBlock+`"}`)
		waiting = append(waiting, sendRequest(t, apiSocket, "PUT", "/v1/allocations/"+id, ""))
	}
	waiting = append(waiting, sendRequest(t, dockerSocket, "POST", "/Plugin.Activate", ""))
	require.NoError(t, host.Signal(syscall.SIGCONT))
	for _, connection := range waiting {
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.NoError(t, errors.Join(response.Body.Close(), connection.Close()))
	}
	// A graceful stop waits for the running requests.
	host.stopWithSignal(syscall.SIGTERM)
	host.restartDaemon()
	require.Equal(t, expected, host.listAllocations())
}
