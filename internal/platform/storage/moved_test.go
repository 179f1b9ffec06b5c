package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/provenance"
	"ringlet/internal/testing/loopdisk"
)

func TestDiskOfAnotherMachineThatIsMountedLateCanBeAdopted(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		t.Run(fmt.Sprintf("stopped=%t", isStopped), func(t *testing.T) {
			host := startHost(t)
			host.options.Machine.MachineID = "machine-2"
			movedEntries := mountLate(host)
			if isStopped {
				killStore(host.store)
				host.openStore(RestoredFromMirror)
			}
			host.saveEntries(1)
			killStore(host.store)
			host.permitsReplacement, host.expected = true, movedEntries
			require.NoError(t, host.adoptState())
			host.openStore(IntactWithoutMirror)
		})
	}
}

func TestAdoptStateChecksTheStateThatHasServedAtAnotherPath(t *testing.T) {
	host := startHost(t)
	movedEntries := host.expected
	host.rebootMachine()
	host.runScript("mv data data2")
	host.openStore(Fresh)
	host.saveEntries(1)
	killStore(host.store)
	host.options.DataDirectory += "2"
	require.ErrorContains(t, host.adoptState(), "/data is not empty")

	host.permitsReplacement = true
	require.NoError(t, host.adoptState())
	require.Equal(t, host.expected, host.readArchive("set-aside-000001-displaced"))
	host.expected = movedEntries
	host.openStore(IntactWithoutMirror)
}

func TestAdoptStateChecksTheStateThatServedAtAnotherPathBeforeAReboot(t *testing.T) {
	host := startHost(t)
	movedEntries := host.expected
	host.rebootMachine()
	host.runScript("mv data data2")
	host.openStore(Fresh)
	host.saveEntries(1)
	host.rebootMachine()
	host.options.DataDirectory += "2"
	require.ErrorContains(t, host.adoptState(), "/data is not empty")

	host.permitsReplacement = true
	require.NoError(t, host.adoptState())
	host.expected = movedEntries
	host.openStore(IntactWithoutMirror)
}

// continueAtAnotherPath returns a stopped host, and the options of the outdated copy that it has left behind.
func continueAtAnotherPath(t *testing.T) (*testHost, Options) {
	host := startHost(t)
	killStore(host.store)
	previous := host.options
	host.runScript("cp -a data data2")
	host.options.DataDirectory += "2"
	require.NoError(t, host.adoptState())
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	killStore(host.store)
	return host, previous
}

// Commit a80d4a5 neither writes nor updates the manifest and the location record.
func TestCopyAtThePreviousPathDoesNotOpenBesideAnOlderReleasesMirror(t *testing.T) {
	for _, script := range []string{"rm run/mirror/manifest.json", "sed -i s/data2/data/g run/mirror/manifest.json"} {
		host, previous := continueAtAnotherPath(t)
		host.runScript("rm -r etc; " + script)
		require.ErrorContains(t, adoptState(previous, false), "older than the mirror")
		_, _, err := Open(previous)
		require.ErrorContains(t, err, "older than the mirror")
		host.runScript("mv data data3")
		previous.DataDirectory += "3"
		require.ErrorContains(t, adoptState(previous, false), "older than the mirror")
		host.openStore(Intact)
	}
}

func TestCopyAtThePreviousPathDoesNotOpenAfterAReboot(t *testing.T) {
	host, previous := continueAtAnotherPath(t)
	host.rebootMachine()
	previous.Machine = host.options.Machine
	require.ErrorContains(t, adoptState(previous, false), "has later changes")
	_, _, err := Open(previous)
	require.ErrorContains(t, err, host.options.DataDirectory)
	host.openStore(IntactWithoutMirror)

	killStore(host.store)
	require.NoError(t, Reset(previous))
	host.options, host.expected = previous, nil
	host.openStore(Fresh)
}

// The earlier copy is not marked, so it needs to be neither reachable nor known to the boot of the adoption.
func TestCopyThatWasOutOfReachAtTheAdoptionDoesNotOpen(t *testing.T) {
	for _, isAdoptedByOlderRelease := range []bool{false, true} {
		host := startHost(t)
		host.rebootMachine()
		host.runScript("mv data hidden; cp -a hidden data2")
		previous := host.options.DataDirectory
		host.options.DataDirectory += "2"
		if isAdoptedByOlderRelease {
			host.runAsOlderRelease(func() { require.NoError(t, host.adoptState()) })
		} else {
			require.NoError(t, host.adoptState())
		}
		host.openStore(IntactWithoutMirror)
		host.saveEntries(1)
		host.rebootMachine()
		host.runScript("mv hidden data")
		host.options.DataDirectory = previous
		host.requireOpenFails(provenance.ErrOtherState)
	}
}

func TestAdoptionAtAnotherPathCanBeUndone(t *testing.T) {
	for _, script := range []string{"true", "cp -a data2/. data"} {
		host := startHost(t)
		killStore(host.store)
		host.runScript("cp -a data data2")
		moved := host.options
		moved.DataDirectory += "2"
		require.NoError(t, adoptState(moved, false))
		host.runScript(script)
		require.NoError(t, host.adoptState())
		_, _, err := Open(moved)
		require.ErrorContains(t, err, "from before an adoption")
		require.NoError(t, adoptState(moved, false))
		require.NoError(t, host.adoptState())
		host.openStore(IntactWithoutMirror)
		host.requireSurvivesReboot()
	}
}

func TestCopyAtThePreviousPathDoesNotOpenBesideANewerMirror(t *testing.T) {
	host, previous := continueAtAnotherPath(t)
	require.ErrorContains(t, adoptState(previous, false), "older than the mirror")
	_, _, err := Open(previous)
	require.ErrorContains(t, err, host.options.DataDirectory)
	host.openStore(Intact)
}

func TestAdoptedMoveSurvivesAPowerLossOfThePreviousDisk(t *testing.T) {
	host, disk := startHostOnLoopDisk(t)
	killStore(host.store)
	previousPath, path := host.options.DataDirectory, filepath.Join(loopdisk.Mount(t).MountPoint, "data")
	host.runScript(fmt.Sprintf("mv data %q", path))
	host.options.DataDirectory = path
	require.NoError(t, host.adoptState())
	disk.CutPower()
	disk.RestorePower()
	_, err := os.Stat(previousPath)
	require.ErrorIs(t, err, os.ErrNotExist)
}
