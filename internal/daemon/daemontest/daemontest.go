// Package daemontest runs real daemons inside a test process, with temporary
// directories and loopback connections.
package daemontest

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/core/block"
	"ringlet/internal/daemon"
	"ringlet/internal/platform/clusterkey"
	"ringlet/internal/platform/storage"
	"ringlet/internal/protocol/node"
	"ringlet/internal/runtime/history"
)

// waitTimeout is generous, because tests assert outcomes and not speed.
const waitTimeout = time.Minute

// Host is one daemon. Changes to Config apply at the next Start.
type Host struct {
	*client.Client
	Config daemon.Config
	// Daemon is nil while the host is stopped.
	Daemon *daemon.Daemon

	t      testing.TB
	cancel context.CancelFunc
	exited chan error
}

// NewHost returns a stopped host. The part of name before "-" is its site. All
// hosts have the same key, and each has a founding token.
func NewHost(t testing.TB, name, cidr string, seeds ...*Host) *Host {
	t.Helper()
	// The path of t.TempDir includes the test's name, and can be too long for a socket.
	directory, err := os.MkdirTemp("", "ringlet-")
	require.NoError(t, err)
	site, _, _ := strings.Cut(name, "-")
	host := &Host{t: t, Config: daemon.Config{
		Name: name, Site: site, MachineID: directory, Listen: drawListenAddress(), KeyFile: filepath.Join(directory, "key"), ReuseDelay: node.DefaultReuseDelay,
		InitListenDuration: time.Millisecond, History: history.DefaultLimits,
		Storage: storage.Options{DataDirectory: filepath.Join(directory, "data"), RuntimeDirectory: filepath.Join(directory, "run"), LocationDirectory: directory},
	}}
	t.Cleanup(func() {
		defer os.RemoveAll(directory)
		host.Stop()
	})
	host.Client = client.New(host.Config.Storage.RuntimeDirectory)
	host.Config.Block, err = block.New(netip.MustParsePrefix(cidr), netip.Addr{}, nil)
	require.NoError(t, err)
	require.NoError(t, clusterkey.Keyring{{1}}.CreateFileWithToken(host.Config.KeyFile))
	for _, seed := range seeds {
		host.Config.Seeds = append(host.Config.Seeds, seed.Daemon.Endpoint())
	}
	return host
}

// drawListenAddress gives each host its own loopback address. Peers keep dialing a stopped host,
// and a host of another test that got its endpoint would join their cluster.
func drawListenAddress() string {
	return fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), rand.N(256))
}

// StartCluster founds a cluster on the first host, lets the others join, and
// waits until all are serving and list each other as voters.
func StartCluster(t testing.TB, cidr string, names ...string) []*Host {
	t.Helper()
	hosts := []*Host{NewHost(t, names[0], cidr).Start().InitCluster()}
	for _, name := range names[1:] {
		hosts = append(hosts, NewHost(t, name, cidr, hosts[0]).Start())
	}
	for _, host := range hosts {
		host.WaitUntil("serving with all members", func(overview api.Overview) bool {
			return overview.State == string(node.Serving) && overview.FreeCount > 0 && overview.MemberCount == len(names) && host.countVoters() == len(names)
		})
	}
	return hosts
}

func (h *Host) countVoters() (count int) {
	h.t.Helper()
	list, err := client.Get[api.MemberList](h.t.Context(), h.Client, api.MembersPath)
	require.NoError(h.t, err)
	for _, member := range list.Members {
		if member.IsVoter {
			count++
		}
	}
	return count
}

// Start starts the daemon.
func (h *Host) Start() *Host {
	h.t.Helper()
	logger := slog.New(slog.NewTextHandler(h.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn}))
	running, err := daemon.Start(h.Config, logger.With("host", h.Config.Name))
	require.NoError(h.t, err)
	lifetime, cancel := context.WithCancel(context.Background())
	exited := make(chan error, 1)
	h.Daemon, h.cancel, h.exited = running, cancel, exited
	go func() { exited <- running.Wait(lifetime) }()
	return h
}

// InitCluster founds a cluster and waits until the host is serving.
func (h *Host) InitCluster() *Host {
	h.t.Helper()
	_, err := client.Post[api.InitResult](h.t.Context(), h.Client, api.InitPath, nil)
	require.NoError(h.t, err)
	h.WaitUntilServing()
	return h
}

// Stop stops the daemon, if it runs.
func (h *Host) Stop() {
	h.t.Helper()
	if h.Daemon != nil {
		h.cancel()
		h.WaitForExit()
	}
}

// WaitForExit waits until the daemon has stopped without an error.
func (h *Host) WaitForExit() {
	h.t.Helper()
	require.NoError(h.t, h.waitForResult())
}

// StopWithResult stops the running daemon, and returns its error.
func (h *Host) StopWithResult() error {
	h.t.Helper()
	h.cancel()
	return h.waitForResult()
}

func (h *Host) waitForResult() error {
	h.t.Helper()
	h.Daemon = nil
	select {
	case err := <-h.exited:
		return err
	case <-time.After(waitTimeout):
		h.t.Fatalf("host %s did not exit within %s", h.Config.Name, waitTimeout)
		return nil
	}
}

// WaitUntil returns the first overview for which isExpected is true.
func (h *Host) WaitUntil(description string, isExpected func(api.Overview) bool) api.Overview {
	h.t.Helper()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(10 * time.Millisecond) {
		overview := h.GetOverview()
		if isExpected(overview) {
			return overview
		}
		require.True(h.t, time.Now().Before(deadline), "host %s: timeout waiting for: %s; overview: %+v", h.Config.Name, description, overview)
	}
}

// WaitUntilServing waits until the host has joined its cluster.
func (h *Host) WaitUntilServing() api.Overview {
	h.t.Helper()
	return h.WaitUntil("serving", func(overview api.Overview) bool { return overview.State == string(node.Serving) })
}

// GetOverview returns the host's overview, which is empty while the daemon replaces a stale state.
func (h *Host) GetOverview() api.Overview {
	h.t.Helper()
	overview, err := client.Get[api.Overview](h.t.Context(), h.Client, api.OverviewPath)
	if err != nil {
		RequireCode(h.t, api.NotReady, err)
	}
	return overview
}

// MustAllocate allocates any address for id.
func (h *Host) MustAllocate(id string) netip.Addr {
	h.t.Helper()
	allocation, err := h.Allocate(h.t.Context(), id, netip.Addr{})
	require.NoError(h.t, err)
	return allocation.Address
}

// ListAddresses returns the host's allocations, by ID.
func (h *Host) ListAddresses() map[string]netip.Addr {
	h.t.Helper()
	list, err := client.Get[api.AllocationList](h.t.Context(), h.Client, api.AllocationsPath)
	require.NoError(h.t, err)
	addresses := map[string]netip.Addr{}
	for _, allocation := range list.Allocations {
		addresses[allocation.ID] = allocation.Address
	}
	return addresses
}

// RequireCode fails the test unless err is an API error with the expected code.
func RequireCode(t testing.TB, expected api.Code, err error) {
	t.Helper()
	var failure *api.Error
	require.ErrorAs(t, err, &failure)
	require.Equal(t, expected, failure.Code, failure.Message)
}
