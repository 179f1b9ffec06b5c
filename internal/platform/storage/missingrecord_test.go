package storage

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/knownbug"
)

func TestBootWaitsForTheDiskWhileTheFilesystemOfTheRecordIsMissingToo(t *testing.T) {
	host, _ := rebootWithoutDisk(t, "")
	host.requireOpenFails(ErrUnmounted)
	// The mount point of a missing filesystem is an empty directory.
	require.NoError(t, os.Rename(host.options.LocationDirectory, host.options.LocationDirectory+".unmounted"))
	require.NoError(t, os.Mkdir(host.options.LocationDirectory, 0o700))
	var violation error
	if store, recovery, err := Open(host.options); err == nil {
		killStore(store)
		require.Equal(t, Fresh, recovery.Outcome)
		violation = errors.New("the host has created a second state")
	}
	knownbug.ExpectFailure(t, "N10", violation, "has created a second state")
}
