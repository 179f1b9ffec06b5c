package storage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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
