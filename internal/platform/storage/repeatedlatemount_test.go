package storage

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestDisplacedCopyLosesEveryLaterLateMount(t *testing.T) {
	host := startHost(t)
	host.options.CheckAbandon = permitAbandon
	coveredEntries := slices.Clone(host.expected)
	host.rebootMachine()
	host.runScript("mv data covered; cp -a covered data")
	require.NoError(t, AdoptState(host.options))
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	diskEntries := slices.Clone(host.expected)
	for range 3 {
		host.rebootMachine()
		host.runScript("mv data unmounted; mv covered data")
		host.expected = coveredEntries
		host.openStore(IntactWithoutMirror)
		host.saveEntries(5)
		coveredEntries = host.expected
		killStore(host.store)
		host.runScript("mv data covered; mv unmounted data")
		host.expected = diskEntries
		host.openStore(IntactWithoutMirror)
		killStore(host.store)
		host.openStore(Intact)
	}
	host.saveEntries(1)
	host.requireSurvivesReboot()
}

// The daemon is killed at the first mount before it has rewritten the disk's state, so that mount changes nothing.
func TestCopyLosesALateMountAfterItsDisplacementWasInterrupted(t *testing.T) {
	host := startHost(t)
	host.options.CheckAbandon = permitAbandon
	coveredEntries := slices.Clone(host.expected)
	host.rebootMachine()
	host.runScript("mv data covered; cp -a covered data")
	require.NoError(t, AdoptState(host.options))
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	diskEntries := slices.Clone(host.expected)
	host.expected = coveredEntries
	for range 2 {
		host.rebootMachine()
		host.runScript("mv data unmounted; mv covered data")
		host.openStore(IntactWithoutMirror)
		host.saveEntries(5)
		killStore(host.store)
		host.runScript("mv data covered; mv unmounted data")
	}
	store, _, err := Open(host.options)
	require.NoError(t, err)
	defer killStore(store)
	var violation error
	if !slices.Equal(diskEntries, replayEntries(t, store)) {
		violation = errors.New("the copy under the mount point has displaced the disk's state")
	}
	knownbug.ExpectFailure(t, "N234", violation)
}
