package savedstate

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage"
)

func TestResetDiscardsInheritedAllocations(t *testing.T) {
	t.Parallel()
	options := storage.Options{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir()}
	path := filepath.Join(options.DataDirectory, inheritanceFileName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, Reset(options))
	require.NoFileExists(t, path)
}
