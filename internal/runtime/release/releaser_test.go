package release

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/request"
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
	f.Releaser = Open(f.host, f.runtimeDirectory, f.dataDirectory, f.host.Allocator().GetBoot(), slog.New(slog.DiscardHandler))
	require.NoError(f.t, f.ApplyPending())
}

func (f *fixture) rebootHost() {
	f.runtimeDirectory = f.t.TempDir()
	f.restartDaemon()
}

func TestEntryOfAnotherNamespaceReleasesNothing(t *testing.T) {
	f := newFixture(t)
	f.host.MustAllocate(t, attachmentID)
	allocation, _ := f.host.Allocator().LookupID(attachmentID)
	f.host.Allocator().SetAttributes(allocation, allocator.Attributes{Namespace: allocator.Namespace{Path: "/run/netns/new", Inode: 2}})
	for inode, expectedCount := range []int{1, 0} {
		require.NoError(t, f.pending.Write(spool.Entry{ID: attachmentID, Namespace: netns.Reference{Path: "/run/netns/any", Inode: uint64(inode + 1)}}))
		require.NoError(t, f.ApplyPending())
		require.Len(t, f.host.ListIDs(), expectedCount)
	}
}

// A container is deleted while the daemon is down, and the host then reboots.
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

// The data directory is rolled back to a copy that has an applied entry.
func TestRestoredDurableEntryReleasesNothing(t *testing.T) {
	f := newFixture(t)
	f.host.MustAllocate(t, attachmentID)
	require.NoError(t, f.durable.WriteDurably(spool.Entry{ID: attachmentID}))
	f.restartDaemon()
	f.rebootHost()
	require.Equal(t, []string{attachmentID}, f.host.ListIDs())
}

// Fsync fails during a release.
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

// slowHost receives a DEL during each of its syncs.
type slowHost struct{ runSync func() }

func (h slowHost) ReleaseAttachments([]request.Attachment) error {
	h.runSync()
	return nil
}

func TestConcurrentCallersShareOneSync(t *testing.T) {
	const callerCount = 50
	directory := t.TempDir()
	var syncCount, arrivedCount atomic.Int32
	writeEntry := func() {
		assert.NoError(t, spool.Locate(directory).Write(spool.Entry{ID: fmt.Sprint(syncCount.Load())}))
	}
	releaser := Open(slowHost{func() {
		syncCount.Add(1)
		writeEntry()
		for arrivedCount.Load() < callerCount {
			runtime.Gosched()
		}
		time.Sleep(20 * time.Millisecond)
	}}, directory, t.TempDir(), 1, slog.New(slog.DiscardHandler))
	writeEntry()
	var callers sync.WaitGroup
	for range callerCount {
		callers.Go(func() {
			arrivedCount.Add(1)
			assert.NoError(t, releaser.ApplyPending())
		})
	}
	callers.Wait()
	// A caller that is preempted after it has counted itself may need a later pass.
	require.Less(t, syncCount.Load(), int32(callerCount/2))
}
