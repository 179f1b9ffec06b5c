package release

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/allocator"
	"ringlet/internal/platform/netns"
	"ringlet/internal/protocol/request"
	"ringlet/internal/runtime/cni/spool"
)

var webNamespace = netns.Reference{Path: "/run/netns/web", Inode: 7, Cookie: 70}

func (f *fixture) attachContainer(uptime time.Duration) {
	_, err := f.host.Allocate(request.Allocation{ID: attachmentID, Attributes: allocator.Attributes{Namespace: allocator.Namespace(webNamespace), Uptime: uptime}})
	require.NoError(f.t, err)
}

func (f *fixture) startNextBoot() {
	f.host.Allocator().SetBoot(f.host.Allocator().GetBoot() + 1)
	f.rebootHost()
}

func TestEntryAppliesOnlyToItsNamespace(t *testing.T) {
	for named, isKept := range map[netns.Reference]bool{
		{}: false, webNamespace: false, {Path: "/run/netns/web"}: false, {Path: "/var/run/netns/web"}: false, {Path: "/proc/9/ns/net", Inode: 7}: false,
		{Path: "/run/netns/old"}: true, {Path: "/run/netns/cobweb"}: true, {Path: "/run/netns/web", Inode: 8}: true, {Path: "/run/netns/web", Inode: 7, Cookie: 71}: true,
	} {
		f := newFixture(t)
		f.attachContainer(time.Second)
		require.NoError(t, f.pending.Write(spool.Entry{ID: attachmentID, Namespace: named}))
		require.NoError(t, f.ApplyPending())
		require.Equal(t, isKept, len(f.host.ListIDs()) == 1, named)
	}
}

func TestEntryDoesNotMatchANamespaceOfAnEarlierBoot(t *testing.T) {
	f := newFixture(t)
	f.startNextBoot()
	f.attachContainer(time.Second)
	f.startNextBoot()
	for _, named := range []netns.Reference{webNamespace, {Path: webNamespace.Path}} {
		require.Len(t, f.host.ListIDs(), 1)
		require.NoError(t, f.pending.Write(spool.Entry{ID: attachmentID, Namespace: named}))
		require.NoError(t, f.ApplyPending())
	}
	require.Empty(t, f.host.ListIDs())
}

func TestEntryOfAFailedStartKeepsTheOtherEntry(t *testing.T) {
	failed := netns.Reference{Path: "/run/netns/failed", Inode: 8}
	for _, namespaces := range [][]netns.Reference{{webNamespace, failed, failed}, {failed, webNamespace}} {
		f := newFixture(t)
		f.attachContainer(time.Second)
		for _, named := range namespaces {
			require.NoError(t, f.pending.Write(spool.Entry{ID: attachmentID, Namespace: named}))
		}
		require.Len(t, f.pending.ListEntries(attachmentID), 2)
		require.NoError(t, f.ApplyPending())
		require.Empty(t, f.host.ListIDs())
		require.False(t, f.pending.Contains(attachmentID))
	}
}

// A restored backup brings back an entry that has been applied.
func TestDurableEntryReleasesOnlyAnEarlierAllocation(t *testing.T) {
	f := newFixture(t)
	f.startNextBoot()
	f.attachContainer(time.Second)
	boot := f.boot
	rebootWithEntry := func() []string {
		require.NoError(t, f.durable.Write(spool.Entry{ID: attachmentID, Uptime: 2 * time.Second, Boot: uint64(boot)}))
		f.startNextBoot()
		require.False(t, f.durable.Contains(attachmentID))
		return f.host.ListIDs()
	}
	require.Empty(t, rebootWithEntry())
	f.attachContainer(time.Second)
	require.Len(t, rebootWithEntry(), 1, "the allocation is of a later boot")
	boot = f.boot
	f.attachContainer(3 * time.Second)
	require.Len(t, rebootWithEntry(), 1, "the allocation is later in the same boot")
}

func TestDurableEntryNeedsNoRuntimeDirectory(t *testing.T) {
	f := newFixture(t)
	f.attachContainer(time.Second)
	require.NoError(t, f.durable.WriteDurably(spool.Entry{ID: attachmentID, Uptime: 2 * time.Second}))
	f.runtimeDirectory = t.TempDir()
	// A dangling link lists as empty and refuses every write, as a full directory does.
	require.NoError(t, os.Symlink(filepath.Join(t.TempDir(), "absent"), string(spool.Locate(f.runtimeDirectory))))
	f.restartDaemon()
	require.Empty(t, f.host.ListIDs())
}
