package daemon_test

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/api"
	"ringlet/internal/api/client"
	"ringlet/internal/core/env"
	"ringlet/internal/daemon"
	"ringlet/internal/daemon/daemontest"
	"ringlet/internal/platform/eventloop"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/protocol/node"
)

// startWithFixedEndpoints starts three hosts that keep their ports, so that a restart causes no round.
func startWithFixedEndpoints(t *testing.T) []*daemontest.Host {
	hosts := daemontest.StartCluster(t, "10.32.0.0/20", "a-1", "a-2", "a-3")
	for _, host := range hosts {
		host.Config.Listen = host.Daemon.Endpoint()
		host.WaitUntil("the last round", func(api.Overview) bool {
			host.MustAllocate("sync") // The epoch reaches the disk with the next change.
			require.NoError(t, host.Release(t.Context(), "sync"))
			return !replayLog(t, host).Replica.Epochs()[0].NeedsFollowUp
		})
	}
	return hosts
}

// replayLog returns a node that never starts, with the state in the log of host.
func replayLog(t *testing.T, host *daemontest.Host) *node.Node {
	data, err := os.ReadFile(filepath.Join(host.Config.Storage.DataDirectory, "state.log"))
	require.NoError(t, err)
	contents, err := logformat.ParsePrefix(data)
	require.NoError(t, err)
	loop := eventloop.Start()
	defer loop.Stop()
	environment := &env.Environment{Loop: loop, Random: rand.New(rand.NewPCG(0, 0)), Log: env.NewLog(nil), Counters: env.Counters{}}
	restored := node.New(node.Config{Block: host.Config.Block}, environment, nil)
	require.NoError(t, logformat.VisitEntries(contents.State.Entries, restored.Restore))
	return restored
}

// allocateUntilPeerKnows returns new addresses of host, once peer has saved a count that includes them.
func allocateUntilPeerKnows(t *testing.T, host, peer *daemontest.Host) []netip.Addr {
	addresses := []netip.Addr{host.MustAllocate("web-1"), host.MustAllocate("web-2")}
	saved := replayLog(t, host)
	expectedCount, _ := saved.Allocator.GetChangeCount()
	peer.WaitUntil("the peer saves the change count", func(api.Overview) bool {
		return replayLog(t, peer).ChangeCounts.GetCount(saved.Peer().Node) >= expectedCount
	})
	return addresses
}

func requireNewIdentity(t *testing.T, host *daemontest.Host, identity string, forgotten []netip.Addr) {
	host.WaitUntil("an allocation succeeds", func(api.Overview) bool {
		allocation, err := host.Allocate(t.Context(), "new", netip.Addr{})
		require.NotContains(t, forgotten, allocation.Address)
		return err == nil
	})
	require.NotEqual(t, identity, host.GetOverview().HostID)
}

func TestDataDirectoryThatIsRenamedBackIsStale(t *testing.T) {
	t.Parallel()
	hosts := startWithFixedEndpoints(t)
	host, identity, directory := hosts[2], hosts[2].GetOverview().HostID, hosts[2].Config.Storage.DataDirectory
	host.Stop()
	require.NoError(t, os.Rename(directory, directory+"-old"))
	host.Start().WaitUntilServing()
	forgotten := allocateUntilPeerKnows(t, host, hosts[0])
	host.Stop()
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(directory+"-old", directory))
	require.NoError(t, os.RemoveAll(host.Config.Storage.RuntimeDirectory))
	requireStartNeedsDisk(t, host)
	// Without a location record, the peers prove the state stale.
	host.Config.Storage.LocationDirectory = ""
	rebootHost(t, host)
	requireNewIdentity(t, host, identity, forgotten)
}

func TestOutdatedMirrorBesideADeletedDataDirectoryIsStale(t *testing.T) {
	t.Parallel()
	hosts := startWithFixedEndpoints(t)
	host, identity := hosts[2], hosts[2].GetOverview().HostID
	mirrorPath := filepath.Join(host.Config.Storage.RuntimeDirectory, "mirror", "state.log")
	// Each start creates a new mirror, so only a copy from the same process is valid.
	var outdated []byte
	host.WaitUntil("two reads of the mirror are equal", func(api.Overview) bool {
		current, err := os.ReadFile(mirrorPath)
		require.NoError(t, err)
		previous := outdated
		outdated = current
		return bytes.Equal(previous, current)
	})
	forgotten := allocateUntilPeerKnows(t, host, hosts[0])
	for _, stopped := range hosts {
		stopped.Stop()
	}
	require.NoError(t, os.RemoveAll(host.Config.Storage.DataDirectory))
	require.NoError(t, os.WriteFile(mirrorPath, outdated, 0o600))
	// The second start finds an intact data directory.
	host.Start().Stop()
	require.Equal(t, "verifying", host.Start().GetOverview().State)
	host.Stop()
	hosts[0].Start()
	hosts[1].Start()
	requireNewIdentity(t, host.Start(), identity, forgotten)
}

func TestDataAndRuntimeDirectoriesThatAreRenamedBackAreVerified(t *testing.T) {
	t.Parallel()
	hosts := startWithFixedEndpoints(t)
	host, identity := hosts[2], hosts[2].GetOverview().HostID
	// The running daemon was configured with port 0, so its own restart would change its endpoint.
	host.Stop()
	host.Start().WaitUntilServing()
	runtimeDirectory, dataDirectory := host.Config.Storage.RuntimeDirectory, host.Config.Storage.DataDirectory
	require.NoError(t, os.Rename(runtimeDirectory, runtimeDirectory+"-old"))
	require.NoError(t, os.Rename(dataDirectory, dataDirectory+"-old"))
	host.Client = client.New(runtimeDirectory)
	require.Eventually(t, func() bool {
		_, err := client.Get[api.Overview](t.Context(), host.Client, api.OverviewPath)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
	host.WaitUntilServing()
	forgotten := allocateUntilPeerKnows(t, host, hosts[0])
	for _, stopped := range hosts {
		stopped.Stop()
	}
	for _, directory := range []string{runtimeDirectory, dataDirectory} {
		require.NoError(t, os.RemoveAll(directory))
		require.NoError(t, os.Rename(directory+"-old", directory))
	}
	require.Equal(t, "verifying", host.Start().GetOverview().State)
	host.Stop()
	hosts[0].Start()
	hosts[1].Start()
	requireNewIdentity(t, host.Start(), identity, forgotten)
}

func TestRestoredMirrorIsVerifiedAfterAFailedStart(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	for _, stopped := range hosts {
		stopped.Stop()
	}
	host := hosts[1]
	require.NoError(t, os.RemoveAll(host.Config.Storage.DataDirectory))
	invalid := host.Config
	invalid.Listen = "127.0.0.1:65536"
	_, err := daemon.Start(invalid, slog.New(slog.DiscardHandler))
	require.ErrorContains(t, err, "65536")
	require.Equal(t, "verifying", host.Start().GetOverview().State)
}

func TestCutOffHostServesFromACurrentMirror(t *testing.T) {
	t.Parallel()
	hosts := daemontest.StartCluster(t, testCIDR, "a-1", "a-2")
	host, expected := hosts[0], hosts[0].MustAllocate("web")
	hosts[1].Stop()
	host.Stop()
	require.NoError(t, os.RemoveAll(host.Config.Storage.DataDirectory))
	host.Start().WaitUntilServing()
	require.Equal(t, expected, host.MustAllocate("web"))
	require.NotEqual(t, expected, host.MustAllocate("new"))
}
