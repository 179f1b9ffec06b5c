package storage

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"ringlet/internal/testing/crashfs"
)

const rollbackKind = testKind + 1

func openPreservingStore(t *testing.T, fileSystem *crashfs.FileSystem) (store *Store, payloads []string) {
	options := createMemoryOptions(fileSystem)
	options.IsPreservedEntry = func(kind uint8) bool { return kind == rollbackKind }
	store, _, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { killStore(store) })
	require.NoError(t, store.Replay(func(_ uint8, payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	}))
	return store, payloads
}

func TestRollbackOfAFailedSyncSurvivesAKill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		workload := &crashWorkload{fileSystem: crashfs.New(1)}
		store, _ := openPreservingStore(t, workload.fileSystem)
		defer workload.blockOperations(crashfs.Rename)()
		require.ErrorIs(t, store.Sync(store.Append(testKind, []byte("refused"))), ErrStalled)
		store.Append(testKind, []byte("dropped"))
		store.Append(testKind, []byte("dropped"))
		require.ErrorIs(t, store.Sync(store.Append(rollbackKind, []byte("rollback"))), ErrStalled)

		// The next entry has a lower sequence than the rollback had, and must not be rolled back.
		afterKill := workload.fileSystem.CloneAfterKill(1)
		store, payloads := openPreservingStore(t, afterKill)
		require.Equal(t, []string{"refused", "rollback"}, payloads)
		require.NoError(t, store.Sync(store.Append(testKind, []byte("later"))))
		_, payloads = openPreservingStore(t, afterKill.CloneAfterKill(1))
		require.Equal(t, []string{"refused", "rollback", "later"}, payloads)

		// Without the mirror, another process may have used the sequences.
		withoutMirror := workload.fileSystem.CloneAfterKill(1)
		require.NoError(t, withoutMirror.Remove(store.writer.MirrorPath))
		_, payloads = openPreservingStore(t, withoutMirror)
		require.Equal(t, []string{"refused"}, payloads)
	})
}
