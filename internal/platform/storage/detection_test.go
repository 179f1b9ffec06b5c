package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
)

// directoryFaults are the ways to lose or roll back a data directory. Each script
// runs after "cp -a data backup" and further acknowledged entries.
var directoryFaults = []struct {
	name, script string
	cause        provenance.Cause
}{
	{"directory deleted", "rm -r data", provenance.CauseMissing},
	{"files deleted", "rm data/*", provenance.CauseMissing},
	{"state file deleted", "rm data/state.log", provenance.CauseCorrupt},
	{"state file emptied", ": > data/state.log", provenance.CauseCorrupt},
	{"marker deleted", "rm data/marker-*", provenance.CauseMoved},
	{"directory replaced", "rm -r data; cp -a backup data", provenance.CauseMoved},
	{"directory swapped", "mv data old; mv backup data", provenance.CauseMoved},
	{"files replaced", "rm data/*; cp -a backup/. data", provenance.CauseMoved},
	{"files overwritten", "cp -a backup/. data", provenance.CauseStale},
	{"files overwritten and others deleted", "rm data/marker-*; cp -a backup/. data", provenance.CauseMoved},
	{"state file replaced by rename", "mv backup/state.log data", provenance.CauseStale},
}

// The data directory is deleted or rolled back while containers run.
// The same without a mirror must never yield the old identity's entries.
func TestLostOrRolledBackDataDirectory(t *testing.T) {
	for _, fault := range directoryFaults {
		requireEmptyStore := func(host *testHost) {
			if fault.cause == provenance.CauseMissing {
				host.openStore(Fresh)
				return
			}
			recovery := host.openStore(StateArchived)
			require.Equal(host.t, fault.cause, recovery.Cause, recovery.Reason)
			require.FileExists(host.t, filepath.Join(recovery.Path, "reason.txt"))
		}
		for name, run := range map[string]func(*testHost){
			"while stopped": func(host *testHost) {
				killStore(host.store)
				host.runScript(fault.script)
				host.openStore(RestoredFromMirror)
			},
			"while stopped then reboot": func(host *testHost) {
				host.rebootMachine()
				host.runScript(fault.script)
				requireEmptyStore(host)
			},
			"while running then kill": func(host *testHost) {
				host.runScript(fault.script)
				killStore(host.store)
				host.openStore(RestoredFromMirror)
			},
			"while running then reboot": func(host *testHost) {
				host.runScript(fault.script)
				host.rebootMachine()
				requireEmptyStore(host)
			},
			"while running then write": func(host *testHost) {
				host.runScript(fault.script)
			},
			"while running then close and reboot": func(host *testHost) {
				host.runScript(fault.script)
				require.NoError(host.t, host.store.Close())
				host.rebootMachine()
				host.openStore(IntactWithoutMirror)
			},
			"while running then snapshot and reboot": func(host *testHost) {
				host.runScript(fault.script)
				require.NoError(host.t, beginSnapshotOf(host.store, host.expected).Commit())
				host.rebootMachine()
				host.openStore(IntactWithoutMirror)
			},
		} {
			t.Run(fault.name+"/"+name, func(t *testing.T) {
				t.Parallel()
				host := startHost(t)
				host.runScript("cp -a data backup")
				host.saveEntries(1)
				run(host)
				host.saveEntries(1)
				host.rebootMachine()
				host.openStore(IntactWithoutMirror)
			})
		}
	}
}

// A data directory is cloned and both copies run. Only the original keeps
// the state.
func TestCloneIsArchived(t *testing.T) {
	for name, script := range map[string]string{
		"copy":             "cp -a data data2",
		"hard links":       "cp -al data data2",
		"copy with mirror": "cp -a data data2; cp -a run run2",
	} {
		t.Run(name, func(t *testing.T) {
			original := startHost(t)
			original.runScript(script)
			clone := &testHost{t: t, options: original.options}
			clone.options.DataDirectory += "2"
			clone.options.RuntimeDirectory += "2"
			require.Equal(t, provenance.CauseMoved, clone.openStore(StateArchived).Cause)
			clone.saveEntries(1)

			original.saveEntries(1)
			killStore(original.store)
			original.openStore(Intact)
		})
	}
}

// A directory that was moved away keeps its inodes, while the mirror restores
// the same state at the old path.
func TestMovedDirectoryIsArchived(t *testing.T) {
	host := startHost(t)
	killStore(host.store)
	host.runScript("mv data data2")
	host.openStore(RestoredFromMirror)
	host.saveEntries(1)
	host.options.DataDirectory += "2"
	host.options.RuntimeDirectory += "2"
	require.Contains(t, host.openStore(StateArchived).Reason, "another path")
}

// A cloned disk image keeps every inode, so only the machine differs.
func TestMachineIdentity(t *testing.T) {
	for name, test := range map[string]struct {
		machine MachineIdentity
		outcome Outcome
	}{
		"other DMI UUID":                {MachineIdentity{HardwareUUID: "uuid-2", MachineID: "machine-1", BootID: "boot-2"}, StateArchived},
		"other machine ID":              {MachineIdentity{HardwareUUID: "uuid-1", MachineID: "machine-2", BootID: "boot-2"}, StateArchived},
		"no DMI UUID, other machine ID": {MachineIdentity{HardwareUUID: "", MachineID: "machine-2", BootID: "boot-2"}, StateArchived},
		"no DMI UUID":                   {MachineIdentity{HardwareUUID: "", MachineID: "machine-1", BootID: "boot-1"}, Intact},
		"no identifiers":                {MachineIdentity{HardwareUUID: "", MachineID: "", BootID: "boot-2"}, IntactWithoutMirror},
	} {
		t.Run(name, func(t *testing.T) {
			host := startHost(t)
			killStore(host.store)
			host.options.Machine = test.machine
			host.openStore(test.outcome)
		})
	}
}

// A filesystem snapshot rolls back the marker's name and keeps its inode.
// Only the mirror or a peer can detect that.
func TestFilesystemSnapshotRollback(t *testing.T) {
	const rollbackScript = `cp backup/state.log data; mv data/marker-* "data/$(basename backup/marker-*)"`
	host := startHost(t)
	host.runScript("cp -a data backup")
	require.NoError(t, host.store.SyncPromise(host.appendEntry()))
	killStore(host.store)
	host.runScript(rollbackScript)
	require.Equal(t, provenance.CauseStale, host.openStore(RestoredFromMirror).Cause)

	host.rebootMachine()
	host.runScript(rollbackScript)
	host.expected = host.expected[:3]
	host.openStore(IntactWithoutMirror)
}

func TestOrdinaryOperationsKeepState(t *testing.T) {
	host := startHost(t)
	for _, script := range []string{
		"chmod -R g+rX .",
		`chown -R "$(id -u):$(id -g)" .`,
		"touch data/* data/unrelated; mkdir -p data/lost+found",
		"rm -rf backup; cp -al data backup",
		"mv data renamed; mv renamed data",
	} {
		host.runScript(script)
		host.saveEntries(1)
		require.NoError(t, host.store.Close())
		host.runScript(script)
		host.openStore(Intact)
		host.rebootMachine()
		host.runScript(script)
		host.openStore(IntactWithoutMirror)
	}
	killStore(host.store)
	host.runScript("ln -s data data-link")
	host.options.DataDirectory += "-link/"
	host.openStore(Intact)
}

func TestInvalidMirrorIsNeverRestored(t *testing.T) {
	for name, invalidate := range map[string]func(*testHost){
		"earlier boot": func(host *testHost) { host.options.Machine.BootID = "boot-2" },
		"copy":         func(host *testHost) { host.runScript("mv run old; cp -a old run") },
		"truncated at a frame boundary": func(host *testHost) {
			frameSize := logformat.FrameOverhead + len(logformat.AppendEntry(nil, testKind, []byte(host.expected[2])))
			editFile(host.t, host.getMirrorPath(), func(data []byte) []byte { return data[:len(data)-frameSize] })
		},
		"bit flip": func(host *testHost) {
			editFile(host.t, host.getMirrorPath(), func(data []byte) []byte { data[len(data)-3] ^= 1; return data })
		},
	} {
		for script, outcome := range map[string]Outcome{"true": IntactWithoutMirror, "rm -r data": Fresh} {
			t.Run(name+"/"+string(outcome), func(t *testing.T) {
				host := startHost(t)
				killStore(host.store)
				invalidate(host)
				host.runScript(script)
				host.openStore(outcome)
			})
		}
	}
}

func TestMirrorOfAnotherDataDirectoryIsIgnored(t *testing.T) {
	first := startHost(t)
	killStore(first.store)
	second := &testHost{t: t, options: first.options}
	second.options.DataDirectory += "2"
	second.options.LocationDirectory = ""
	second.openStore(Fresh)
	second.saveEntries(9)
	killStore(second.store)
	first.openStore(IntactWithoutMirror)
}

func TestMirrorOlderThanDataDirectoryIsIgnored(t *testing.T) {
	for script, outcome := range map[string]Outcome{
		"true":               IntactWithoutMirror,
		": > data/state.log": StateArchived,
		"rm data/marker-*":   StateArchived,
	} {
		host := startHost(t)
		killStore(host.store)
		firstOptions := host.options
		host.options.RuntimeDirectory += "2"
		host.openStore(IntactWithoutMirror)
		host.saveEntries(1)
		killStore(host.store)
		host.options = firstOptions
		host.runScript(script)
		host.openStore(outcome)
	}
}

func TestRollbackOfBothDirectoriesIsDetected(t *testing.T) {
	host := startHost(t)
	host.runScript("mkdir backup; cp -a data run backup")
	host.saveEntries(1)
	killStore(host.store)
	host.runScript("cp -a backup/. .")
	require.Equal(t, provenance.CauseStale, host.openStore(StateArchived).Cause)
}

func TestRestoreFromMirrorKeepsForeignState(t *testing.T) {
	host, other := startHost(t), startHost(t)
	killStore(host.store)
	killStore(other.store)
	require.NoError(t, os.RemoveAll(host.options.DataDirectory))
	require.NoError(t, os.Rename(other.options.DataDirectory, host.options.DataDirectory))
	require.FileExists(t, filepath.Join(host.openStore(RestoredFromMirror).Path, statedir.StateFileName))
}

func TestUnknownVersionStopsOpen(t *testing.T) {
	host := startHost(t)
	killStore(host.store)
	setVersion := func(version uint32) {
		editFile(t, host.getStatePath(), func(data []byte) []byte { copy(data, logformat.EncodePrefix(version)); return data })
	}
	setVersion(logformat.Version + 1)
	_, _, err := Open(host.options)
	require.ErrorIs(t, err, logformat.ErrUnknownVersion)
	require.ErrorIs(t, host.adoptState(), logformat.ErrUnknownVersion)
	setVersion(logformat.Version)
	host.openStore(Intact)
}
