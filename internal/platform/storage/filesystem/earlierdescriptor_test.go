package filesystem

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/knownbug"
)

func TestDescriptorFromBeforeTheRestrictionCannotTakeTheLock(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o755))
	reader, err := os.Open(directory)
	require.NoError(t, err)
	defer reader.Close()
	lock, err := OS{}.LockDirectory(directory)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
	require.NoError(t, unix.Flock(int(reader.Fd()), unix.LOCK_EX|unix.LOCK_NB))
	if lock, err = (OS{}).LockDirectory(directory); err == nil {
		require.NoError(t, lock.Close())
	}
	knownbug.ExpectFailure(t, "N497", err, unix.EWOULDBLOCK.Error())
}
