package storage

import (
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/crashfs"
)

// The test stops its own process, so it must not be parallel.
func TestPauseDoesNotEndTheWaitForAPreservedRollback(t *testing.T) {
	fileSystem := crashfs.New(1)
	store, _ := openPreservingStore(t, fileSystem)
	store.preserved.timeout = 2 * time.Second
	pauseProcess := sync.OnceFunc(func() {
		assert.NoError(t, exec.Command("sh", "-c", "kill -STOP $PPID; sleep 2.1; kill -CONT $PPID; sleep 0.1").Run())
	})
	fileSystem.SetInterceptor(func(_ crashfs.Operation, path string) error {
		if filepath.Dir(path) == store.writer.DataDirectory {
			return syscall.EIO
		}
		if filepath.Dir(path) == store.writer.MirrorDirectory && path != store.writer.MirrorPath && store.getFailure() != nil {
			pauseProcess()
		}
		return nil
	})
	require.Error(t, store.Sync(store.Append(rollbackKind, []byte("rollback"))))
	_, payloads := openPreservingStore(t, fileSystem.CloneAfterKill(1))
	require.Equal(t, []string{"rollback"}, payloads)
}
