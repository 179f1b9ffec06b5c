package containers

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/clusterkey"
)

const (
	fleetBlock = "10.32.0.0/12"
	gateway    = "10.32.0.1"
	// smallBlock has smallBlockCapacity usable addresses.
	smallBlock         = "10.32.0.0/29"
	smallBlockCapacity = 5
)

// host is one daemon with its directories.
type host struct {
	process
	t                testing.TB
	runtimeDirectory string
	dataDirectory    string
	arguments        []string
}

// startSingleHost starts a cluster of one host.
func startSingleHost(t testing.TB, cidr string, flags ...string) *host {
	started := startHost(t, nil, append(flags, "--cidr", cidr, "--name", "a-001", "--listen", "127.0.0.1:0")...)
	started.runRinglet("init")
	started.waitUntilServing()
	return started
}

// startHost starts a daemon as the argument of the command wrapper.
func startHost(t testing.TB, wrapper []string, flags ...string) *host {
	started := newHost(t, wrapper, flags...)
	started.startDaemon()
	return started
}

func newHost(t testing.TB, wrapper []string, flags ...string) *host {
	directory, err := os.MkdirTemp("", "ringlet-host")
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	started := &host{t: t, runtimeDirectory: filepath.Join(directory, "run"), dataDirectory: filepath.Join(directory, "data")}
	started.arguments = slices.Concat(wrapper, started.formatCommand("daemon", "--site", "a", "--key-file", createKeyFile(t), "--data-dir", started.dataDirectory), flags)
	if os.Getenv(binaryDirectoryVariable) == "" {
		// Concurrent tests share the machine's namespaces, and use the same block.
		started.arguments = append(started.arguments, "--scan", "off")
	}
	return started
}

func (h *host) startDaemon() {
	h.process = startProcess(h.t, h.arguments...)
	waitUntil(h.t, "the daemon answers", func() bool { return h.getState() != "" })
}

// createKeyFile returns the path of a new file with the key of all hosts, which has its own founding token.
func createKeyFile(t testing.TB) string {
	path := filepath.Join(t.TempDir(), "cluster.key")
	require.NoError(t, clusterkey.Keyring{{1}}.CreateFileWithToken(path))
	return path
}

// restartDaemon kills the daemon, if it is running, and starts it again.
func (h *host) restartDaemon() {
	h.stopWithSignal(os.Kill)
	h.process = startProcess(h.t, h.arguments...)
	h.waitUntilServing()
}

func (h *host) rebootMachine() {
	h.stopWithSignal(os.Kill)
	require.NoError(h.t, os.RemoveAll(h.runtimeDirectory))
	h.restartDaemon()
}

func (h *host) waitUntilServing() {
	h.t.Helper()
	waitUntil(h.t, "the daemon serves", func() bool { return h.getState() == "serving" })
}

func (h *host) formatCommand(arguments ...string) []string {
	return slices.Concat([]string{filepath.Join(binaryDirectory, "ringlet")}, arguments, []string{"--config", os.DevNull, "--runtime-dir", h.runtimeDirectory})
}

func (h *host) runRinglet(arguments ...string) string {
	h.t.Helper()
	return runCommand(h.t, h.formatCommand(arguments...)...)
}

// getState returns "" if the daemon does not answer.
func (h *host) getState() string {
	var status struct{ State string }
	if h.getJSON("/v1/status", &status) != nil {
		return ""
	}
	return status.State
}

// listAllocations returns the address of each allocation by its ID.
func (h *host) listAllocations() map[string]string {
	var list struct {
		Allocations []struct{ ID, Address string }
	}
	require.NoError(h.t, h.getJSON("/v1/allocations", &list))
	addresses := make(map[string]string)
	for _, allocation := range list.Allocations {
		addresses[allocation.ID] = allocation.Address
	}
	return addresses
}

func (h *host) waitForAllocationCount(expected int) {
	h.t.Helper()
	waitUntil(h.t, "the host has the expected number of allocations", func() bool { return len(h.listAllocations()) == expected })
}

func (h *host) getJSON(path string, result any) error {
	response, err := newSocketClient(filepath.Join(h.runtimeDirectory, "ringlet.sock"), nil).Get("http://localhost" + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(result)
}

func newSocketClient(socketPath string, protocols *http.Protocols) *http.Client {
	return &http.Client{Timeout: waitTimeout, Transport: &http.Transport{
		Protocols:         protocols,
		DisableKeepAlives: true,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socketPath)
		},
	}}
}
