package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// moveToCopy continues the state in an adopted copy with one more entry, and leaves the original in "covered".
func (h *testHost) moveToCopy() {
	h.rebootMachine()
	h.runScript("mv data covered; cp -a covered data")
	require.NoError(h.t, h.adoptState())
	h.openStore(IntactWithoutMirror)
	h.saveEntries(1)
}

// Renames stand for mounts that the daemon cannot see, so only the identity of the copy refuses the start.
func TestCoveredCopyNeverRunsBeforeALateMount(t *testing.T) {
	host := startHost(t)
	host.moveToCopy()
	for range 3 {
		host.rebootMachine()
		host.runScript("mv data unmounted; mv covered data")
		host.requireOpenFails(ErrUnmounted)
		require.ErrorContains(t, host.adoptState(), "has later changes")
		require.ErrorIs(t, Reset(host.options), ErrUnmounted)
		host.runScript("mv data covered; mv unmounted data")
		host.openStore(IntactWithoutMirror)
		host.saveEntries(1)
	}
}
