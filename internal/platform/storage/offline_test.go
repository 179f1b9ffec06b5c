package storage

import (
	"os"
	"path/filepath"
	"testing"

	"ringlet/internal/platform/storage/statedir"

	"github.com/stretchr/testify/require"
)

// moveToOtherMachine replaces the data directory with a copy on a new machine.
func (h *testHost) moveToOtherMachine() {
	h.rebootMachine()
	h.runScript("mv data old; cp -a old data; rm -r old")
	h.options.Machine.MachineID += "+"
}

func TestAdoptStateBeforeFirstStart(t *testing.T) {
	host := startHost(t)
	host.moveToOtherMachine()
	require.NoError(t, host.adoptState())
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)
}

func TestAdoptStateAfterArchiving(t *testing.T) {
	host := startHost(t)
	movedEntries := host.expected
	host.moveToOtherMachine()
	host.openStore(StateArchived)
	host.saveEntries(1)
	killStore(host.store)

	require.ErrorContains(t, host.adoptState(), "not empty")
	host.openStore(Intact)
	killStore(host.store)

	host.permitsReplacement = true
	require.NoError(t, host.adoptState())
	host.expected = movedEntries
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	killStore(host.store)
	require.NoError(t, host.adoptState())
	host.openStore(Intact)
}

func TestRepeatedAdoptStateIgnoresOlderArchive(t *testing.T) {
	host := startHost(t)
	host.permitsReplacement = true
	host.moveToOtherMachine()
	host.openStore(StateArchived)
	host.saveEntries(1)
	host.moveToOtherMachine()
	require.NoError(t, host.adoptState())
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)
}

func TestAdoptStateRefusesUnusableState(t *testing.T) {
	for script, message := range map[string]string{
		"rm -r run; cp -a backup/. data": "older copy",
		"rm -r run; : > data/state.log":  "corrupt",
		"rm -r run data":                 "missing",
		"rm -r data; cp -a backup data":  "older than the mirror",
	} {
		host := startHost(t)
		host.runScript("cp -a data backup")
		host.saveEntries(1)
		killStore(host.store)
		host.runScript(script)
		require.ErrorContains(t, host.adoptState(), message)
	}
}

func TestArchivingIsPermanent(t *testing.T) {
	host := startHost(t)
	require.NoError(t, host.store.ArchiveState("a peer holds a later record"))
	require.ErrorIs(t, host.store.Sync(host.appendEntry()), ErrClosed)
	reason, err := os.ReadFile(filepath.Join(host.options.DataDirectory, "set-aside-000001-stale", "reason.txt"))
	require.NoError(t, err)
	require.Equal(t, "a peer holds a later record\n", string(reason))
	require.Error(t, host.adoptState())
	host.openStore(Fresh)
}

func TestResetRefusesADirectoryThatNoDaemonHasUsed(t *testing.T) {
	host := startHost(t)
	killStore(host.store)
	host.options.IsDefaultDirectory = true
	options := host.options
	options.DataDirectory = t.TempDir()
	require.ErrorContains(t, Reset(options), "--data-dir")
	require.FileExists(t, filepath.Join(options.RuntimeDirectory, statedir.MirrorDirectoryName, statedir.StateFileName))

	require.NoError(t, os.RemoveAll(host.options.DataDirectory))
	require.NoError(t, os.Mkdir(host.options.DataDirectory, 0o700))
	require.NoError(t, Reset(host.options), "the mirror has the state of the emptied directory")
	host.openStore(Fresh)
}

func TestResetKeepsOldFiles(t *testing.T) {
	host := startHost(t)
	killStore(host.store)
	require.NoError(t, Reset(host.options))
	require.NoError(t, Reset(host.options))
	require.FileExists(t, filepath.Join(host.options.DataDirectory, "set-aside-000001-replaced", statedir.StateFileName))
	host.openStore(Fresh)
}

func TestMirrorDoesNotUndoAResetWithAnotherRuntimeDirectory(t *testing.T) {
	host := startHost(t)
	killStore(host.store)
	options := host.options
	options.RuntimeDirectory += "2"
	require.NoError(t, Reset(options))
	host.openStore(Fresh)
}

// In a pod whose data directory is a symbolic link, a command sees other mount points than the daemon.
func TestAdoptStateAcceptsAnUnmountThatOnlyTheDaemonSees(t *testing.T) {
	host, disk := startUnmountedHost(t)
	killStore(host.store)
	disk.mountPoint = "/elsewhere"
	require.NoError(t, host.adoptState())
	disk.mountPoint = "/"
	host.openStore(Intact)
	host.requireSurvivesReboot()
}
