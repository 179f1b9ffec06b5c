package release

import (
	"bufio"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/block"
	"ringlet/internal/platform/netns"
	"ringlet/internal/platform/netns/netnstest"
	"ringlet/internal/runtime/cni/spool"
	"ringlet/internal/runtime/runtimetest"
)

const attachmentID = "cni/pods/web/eth0"

type fixture struct {
	*Releaser
	t                               *testing.T
	host                            *runtimetest.Host
	runtimeDirectory, dataDirectory string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, host: runtimetest.NewHost(t), runtimeDirectory: t.TempDir(), dataDirectory: t.TempDir()}
	f.restartDaemon()
	return f
}

func (f *fixture) restartDaemon() {
	f.Releaser = Open(f.host, f.runtimeDirectory, f.dataDirectory, slog.New(slog.DiscardHandler))
	require.NoError(f.t, f.ApplyPending())
}

func (f *fixture) rebootHost() {
	f.runtimeDirectory = f.t.TempDir()
	f.restartDaemon()
}

// releaseConfigured allocates 10.32.0.2, configures it in a new namespace and releases it.
func (f *fixture) releaseConfigured() netnstest.Namespace {
	namespace := netnstest.Create(f.t, f.t.TempDir(), "name with spaces")
	namespace.AddInterface(f.host.MustAllocate(f.t, attachmentID))
	reference, err := netns.Resolve(namespace.Path)
	require.NoError(f.t, err)
	require.NoError(f.t, f.pending.Write(spool.Entry{ID: attachmentID, Namespace: reference}))
	require.NoError(f.t, f.ApplyPending())
	return namespace
}

// S17: DEL arrives before the interface is removed.
func TestConfiguredAddressIsNeitherReissuedNorGranted(t *testing.T) {
	f := newFixture(t)
	namespace := f.releaseConfigured()
	require.True(t, f.host.IsDurable())
	f.host.AdvanceClock(24 * time.Hour)
	f.restartDaemon()

	require.False(t, f.host.Allocator().Relinquish(block.NewSpan(2, 3)))
	require.Equal(t, "10.32.0.3", f.host.MustAllocate(t, attachmentID))

	namespace.DeleteInterface()
	require.NoError(t, f.ApplyPending())
	require.True(t, f.host.IsDurable())
	require.Equal(t, []string{attachmentID}, f.host.ListIDs())
}

func TestHoldLastsWhileAProcessKeepsTheNamespaceAlive(t *testing.T) {
	f := newFixture(t)
	namespace := f.releaseConfigured()
	process := namespace.Command("sh", "-c", "echo started; exec sleep 60")
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)

	namespace.Unmount()
	require.NoError(t, f.ApplyPending())
	require.Len(t, f.host.ListIDs(), 1)

	require.NoError(t, process.Process.Kill())
	require.Error(t, process.Wait())
	// A concurrent test may briefly reuse the namespace's inode with the same address.
	require.Eventually(t, func() bool { return f.ApplyPending() == nil && len(f.host.ListIDs()) == 0 }, time.Minute, 10*time.Millisecond)
}

// S13: a container is deleted while the daemon is down, and the host then reboots.
func TestDurableEntryIsAppliedOnceAfterReboot(t *testing.T) {
	f := newFixture(t)
	f.host.MustAllocate(t, attachmentID)
	require.NoError(t, spool.LocateDurable(f.runtimeDirectory).WriteDurably(spool.Entry{ID: attachmentID}))
	f.rebootHost()
	require.Empty(t, f.host.ListIDs())

	f.host.MustAllocate(t, attachmentID)
	f.rebootHost()
	require.Equal(t, []string{attachmentID}, f.host.ListIDs())
}

// S10: the data directory is rolled back to a copy that has an applied entry.
func TestRestoredDurableEntryReleasesNothing(t *testing.T) {
	f := newFixture(t)
	f.host.MustAllocate(t, attachmentID)
	require.NoError(t, f.durable.WriteDurably(spool.Entry{ID: attachmentID}))
	f.restartDaemon()
	f.rebootHost()
	require.Equal(t, []string{attachmentID}, f.host.ListIDs())
}

// S12: fsync fails during a release.
func TestEntryRemainsUntilTheReleaseIsDurable(t *testing.T) {
	f := newFixture(t)
	f.host.MustAllocate(t, attachmentID)
	require.NoError(t, f.pending.Write(spool.Entry{ID: attachmentID}))
	f.host.SyncError = errors.New("disk full")
	for range 2 {
		require.ErrorIs(t, f.ApplyPending(), f.host.SyncError)
		require.True(t, f.pending.Contains(attachmentID))
	}
	f.host.SyncError = nil
	require.NoError(t, f.ApplyPending())
	require.False(t, f.pending.Contains(attachmentID))
	require.True(t, f.host.IsDurable())
}

func TestCorruptedEntryReleasesNothing(t *testing.T) {
	f := newFixture(t)
	f.host.MustAllocate(t, attachmentID)
	require.NoError(t, f.pending.Write(spool.Entry{ID: "cni/pods/web/eth1"}))
	paths, err := f.pending.ListPaths()
	require.NoError(t, err)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], []byte(strings.Replace(string(content), "eth1", "eth0", 1)), 0o600))

	require.NoError(t, f.ApplyPending())
	require.Equal(t, []string{attachmentID}, f.host.ListIDs())
	require.NoFileExists(t, paths[0])
}

// S13 and S17: DEL arrives while the daemon is down, and the daemon lacks the runtime's mounts.
func TestHiddenNamespaceKeepsItsHold(t *testing.T) {
	f := newFixture(t)
	mountPoint := filepath.Join(t.TempDir(), "web")
	require.NoError(t, os.WriteFile(mountPoint, nil, 0o600))
	for id, path := range map[string]string{"unpropagated": mountPoint, "unshared": filepath.Join(t.TempDir(), "netns", "web")} {
		f.host.MustAllocate(t, id)
		require.NoError(t, f.pending.Write(spool.Entry{ID: id, Namespace: netns.Reference{Path: path, Inode: 1}}))
	}
	for range 2 {
		f.restartDaemon()
		require.Len(t, f.host.ListIDs(), 2)
	}
	require.NoError(t, os.Remove(mountPoint))
	require.NoError(t, f.ApplyPending())
	require.Len(t, f.host.ListIDs(), 1)
	f.rebootHost()
	require.Empty(t, f.host.ListIDs())
}
