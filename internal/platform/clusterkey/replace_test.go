package clusterkey

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"ringlet/internal/testing/prerequisite"
)

func TestReplaceFileWritesTheTargetOfASymbolicLink(t *testing.T) {
	target, link := t.TempDir()+"/key", t.TempDir()+"/link"
	require.NoError(t, Keyring{{1}, {2}}.CreateFile(target))
	require.NoError(t, os.Symlink(target, link))
	require.NoError(t, Keyring{{1}}.ReplaceFile(link))
	actual, err := ReadFile(target)
	require.NoError(t, err)
	require.Equal(t, Keyring{{1}}, actual)
}

func TestReplaceFileKeepsTheOwnerAndTheGroup(t *testing.T) {
	prerequisite.RequireRoot(t)
	path := t.TempDir() + "/key"
	require.NoError(t, Keyring{{1}}.CreateFile(path))
	require.NoError(t, os.Chown(path, 12, 34))
	require.NoError(t, os.Chmod(path, 0o640))
	require.NoError(t, Keyring{{2}}.ReplaceFile(path))
	var actual unix.Stat_t
	require.NoError(t, unix.Stat(path, &actual))
	require.Equal(t, []uint32{12, 34, 0o640}, []uint32{actual.Uid, actual.Gid, actual.Mode & 0o777})
}
