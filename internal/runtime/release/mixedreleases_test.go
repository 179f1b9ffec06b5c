package release

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/runtime/cni/spool"
	"ringlet/internal/testing/knownbug"
)

// writeOlderEntry saves a DEL as the plugins of commit a80d4a5 do.
func (f *fixture) writeOlderEntry() {
	content := fmt.Appendf(nil, "v1 %q %d %q\n", attachmentID, webNamespace.Inode, webNamespace.Path)
	require.NoError(f.t, os.WriteFile(spool.LocateDurable(f.runtimeDirectory).GetEntryPath(attachmentID), content, 0o600))
}

func TestDeleteOfAnOlderPluginSurvivesAReboot(t *testing.T) {
	f := newFixture(t)
	f.startNextBoot()
	f.attachContainer(0) // An older plugin sends no uptime.
	f.writeOlderEntry()
	f.startNextBoot()
	require.Empty(t, f.host.ListIDs())

	f.attachContainer(time.Second)
	f.writeOlderEntry()
	require.NoError(t, os.Remove(string(spool.LocateDurable(f.runtimeDirectory))))
	f.restartDaemon()
	require.Len(t, f.host.ListIDs(), 1, "the container may be running")
}

func TestOlderDaemonFindsADurableEntry(t *testing.T) {
	f := newFixture(t)
	f.startNextBoot()
	require.NoError(t, spool.LocateDurable(f.runtimeDirectory).WriteDurably(spool.Entry{ID: attachmentID}))
	entries := spool.Spool(filepath.Join(f.dataDirectory, "releases")).ListEntries(attachmentID)
	require.Equal(t, []spool.Entry{{ID: attachmentID, Boot: uint64(f.boot)}}, entries)
}

// restoreOlderEntry reboots with the entry of a DEL that preceded an ADD at uptime.
func restoreOlderEntry(t *testing.T, uptime time.Duration) *fixture {
	f := newFixture(t)
	f.startNextBoot()
	f.writeOlderEntry()
	backup := t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(f.dataDirectory)))
	f.restartDaemon()
	f.attachContainer(uptime)
	require.NoError(t, os.CopyFS(f.dataDirectory, os.DirFS(backup)))
	f.startNextBoot()
	return f
}

func TestRestoredEntryOfAnOlderPluginReleasesNothing(t *testing.T) {
	f := restoreOlderEntry(t, time.Second)
	require.Len(t, f.host.ListIDs(), 1)
	require.Empty(t, spool.LocateDurable(f.runtimeDirectory).ListEntries(attachmentID))
}

func TestRestoredEntryReleasesNoAllocationOfAnOlderPlugin(t *testing.T) {
	var violation error
	if f := restoreOlderEntry(t, 0); len(f.host.ListIDs()) == 0 {
		violation = errors.New("the restored entry has released a later allocation")
	}
	knownbug.ExpectFailure(t, "N17", violation, "has released a later allocation")
}

// At cluster version 1, a restart loses the namespace of a running container, and may infer a reboot.
func TestDeleteReleasesAnAllocationWithoutANamespace(t *testing.T) {
	f := newFixture(t)
	f.startNextBoot()
	f.host.MustAllocate(t, attachmentID)
	f.startNextBoot()
	require.NoError(t, f.pending.Write(spool.Entry{ID: attachmentID, Namespace: webNamespace}))
	require.NoError(t, f.ApplyPending())
	require.Empty(t, f.host.ListIDs())
}
