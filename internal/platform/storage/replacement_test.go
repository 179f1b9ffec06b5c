package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/testing/crashfs"
)

func TestLiveDiskReplacementRecordsTheNewDiskSerial(t *testing.T) {
	disk, host := &serialDisk{serial: "serial=old"}, &testHost{t: t, options: createOptions(t)}
	host.options.FileSystem = disk
	host.openStore(Fresh)
	host.runScript("mv data old; cp -a old data")
	disk.serial = "serial=new"
	host.requireSurvivesReboot()
}

func TestKillDuringTheFirstStartOnAnotherDiskLeavesTheStateAdoptable(t *testing.T) {
	fileSystem := crashfs.New(1)
	host := &testHost{t: t, options: createMemoryOptions(fileSystem)}
	host.options.Machine.DiskSerial = "serial=old"
	host.openStore(Fresh)
	host.saveEntries(3)
	killStore(host.store)
	host.options.Machine.DiskSerial, host.options.Machine.BootID = "serial=new", "boot-2"
	killed := *host
	fileSystem.SetInterceptor(func(crashfs.Operation, string) error {
		killed.options.FileSystem = fileSystem.CloneAfterKill(1)
		require.NoError(t, killed.adoptState())
		killed.openStore(IntactWithoutMirror)
		return nil
	})
	host.openStore(StateArchived)
}

func TestOverwriteBeforeTheLastFrameIsRepaired(t *testing.T) {
	host := startHost(t)
	waitForClockTick(t)
	editFile(t, host.getStatePath(), func(data []byte) []byte { data[logformat.HeaderSize] = 0; return data })
	host.requireSurvivesReboot()
}

func TestOverwriteThatKeepsTheChangeTimeIsRepaired(t *testing.T) {
	for name, check := range map[string]func(*Store){
		"inotify": func(store *Store) { store.checkDataDirectory(true) },
		"close":   func(store *Store) { require.NoError(t, store.Close()) },
	} {
		t.Run(name, func(t *testing.T) {
			host := startHost(t)
			editFile(t, host.getStatePath(), func(data []byte) []byte { data[logformat.HeaderSize] = 0; return data })
			host.store.writer.log.changes.updateChangeTime()
			check(host.store)
			host.rebootMachine()
			host.openStore(IntactWithoutMirror)
		})
	}
}

func TestReplacedStateFileIsNeverAcceptedAgain(t *testing.T) {
	const linkScript, restoreLinksScript = "cp -al data backup", "rm data/*; cp -al backup/. data"
	for name, replace := range map[string]func(*testHost) (restoreScript string){
		"hard links and compaction": func(host *testHost) string {
			host.runScript(linkScript)
			require.NoError(host.t, beginSnapshotOf(host.store, host.expected).Commit())
			return restoreLinksScript
		},
		"hard links and interrupted write": func(host *testHost) string {
			host.runScript(linkScript)
			killStore(host.store)
			editFile(host.t, host.getStatePath(), func(data []byte) []byte { data[host.store.writer.log.end] = 1; return data })
			host.openStore(Intact)
			return restoreLinksScript
		},
		"renamed directory": func(host *testHost) string {
			host.runScript("mv data backup")
			return "rm -r data; mv backup data"
		},
	} {
		// Without the location record, the mark in the file must suffice.
		for _, hasRecord := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s, record=%t", name, hasRecord), func(t *testing.T) {
				host := startHost(t)
				restoreScript := replace(host)
				host.saveEntries(1)
				host.rebootMachine()
				host.runScript(restoreScript)
				if !hasRecord {
					host.runScript("rm -r etc")
				}
				if hasRecord && name == "renamed directory" {
					_, _, err := Open(host.options)
					require.ErrorContains(t, err, "holds an earlier copy of the state")
					return
				}
				require.Equal(t, provenance.CauseStale, host.openStore(StateArchived).Cause)
			})
		}
	}
}

// renumberedDisk is the real filesystem after a shrink that has changed every inode number.
type renumberedDisk struct{ filesystem.OS }

func (d renumberedDisk) ReadFileID(path string) (filesystem.FileID, error) {
	id, err := d.OS.ReadFileID(path)
	id.Inode++
	return id, err
}

func TestRenumberedInodesKeepTheState(t *testing.T) {
	host := startHost(t)
	host.options.FileSystem = renumberedDisk{}
	host.requireSurvivesReboot()
}

func TestAdoptStateNeedsTheNameOfAnArchiveThatMayBeUnrelated(t *testing.T) {
	for name, age := range map[string]func(*testHost){
		"reboot":     (*testHost).rebootMachine,
		"allocation": func(host *testHost) { host.options.IsAllocationEntry = func(uint8) bool { return true } },
		"compaction": func(host *testHost) { require.NoError(host.t, beginSnapshotOf(host.store, host.expected).Commit()) },
	} {
		t.Run(name, func(t *testing.T) {
			host := startHost(t)
			archivedEntries := host.expected
			host.permitsReplacement = true
			host.moveToOtherMachine()
			host.openStore(StateArchived)
			host.saveEntries(1)
			age(host)
			killStore(host.store)
			require.ErrorIs(t, host.adoptState(), ErrAmbiguousAdoption)
			host.rebootMachine()
			host.openStore(IntactWithoutMirror)
			killStore(host.store)

			host.options.ArchiveName = "set-aside-000009-moved"
			require.ErrorContains(t, host.adoptState(), "no set-aside directory")
			host.options.ArchiveName, host.expected = "set-aside-000001-moved", archivedEntries
			require.NoError(t, host.adoptState())
			require.NoError(t, host.adoptState())
			host.openStore(IntactWithoutMirror)
		})
	}
}

func TestAdoptStateAtAnotherPathRefusesACopyOlderThanTheMirror(t *testing.T) {
	host := startHost(t)
	host.runScript("cp -a data data2")
	host.saveEntries(1)
	killStore(host.store)
	host.options.DataDirectory += "2"
	require.ErrorContains(t, host.adoptState(), "older than the mirror")
	host.runScript("rm -r data2; mv data data2")
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)
}

func TestAdoptStateAfterASecondMove(t *testing.T) {
	for destination, needsName := range map[string]bool{"data": false, "data3": true} {
		host := startHost(t)
		expected, parent := host.expected, filepath.Dir(host.options.DataDirectory)
		moveDirectory := func(name string) {
			killStore(host.store)
			require.NoError(t, os.Rename(host.options.DataDirectory, filepath.Join(parent, name)))
			host.options.DataDirectory = filepath.Join(parent, name)
		}
		host.permitsReplacement = true
		moveDirectory("data2")
		host.openStore(StateArchived)
		host.saveEntries(1)
		moveDirectory(destination)
		require.NoError(t, host.adoptState())
		if needsName {
			host.options.ArchiveName = "set-aside-000001-moved"
		}
		require.NoError(t, host.adoptState())
		host.expected = expected
		host.openStore(IntactWithoutMirror)
	}
}
