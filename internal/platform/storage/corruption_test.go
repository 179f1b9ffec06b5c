package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/platform/storage/statedir"
	"ringlet/internal/testing/crashfs"
)

// Acknowledged bytes are bit-flipped or zeroed, at every offset. The mirror
// restores them, or the state is archived. It is never silently shortened.
func TestDamageAtEveryOffset(t *testing.T) {
	t.Parallel()
	workload := startMemoryWorkload(t)
	require.NoError(t, workload.commitSnapshot())
	require.NoError(t, workload.saveEntry(10, false))
	require.NoError(t, workload.saveEntry(10, false))
	killStore(workload.store)
	w := workload.store.writer
	original, err := w.FileSystem.ReadFile(w.StatePath)
	require.NoError(t, err)

	requireOutcome := func(fileSystem *crashfs.FileSystem, offset int, outcome Outcome, expected []string) {
		store, recovery, err := Open(createMemoryOptions(fileSystem))
		require.NoError(t, err)
		require.Equal(t, outcome, recovery.Outcome, "offset %d", offset)
		require.Equal(t, expected, replayEntries(t, store))
	}
	for offset := range w.log.end {
		for _, damage := range [][]byte{{original[offset] ^ 1<<(offset%8)}, make([]byte, w.log.end-offset)} {
			withMirror := workload.fileSystem.CloneAfterKill(0)
			file, err := withMirror.OpenFile(w.StatePath)
			require.NoError(t, err)
			_, err = file.WriteAt(damage, int64(offset))
			require.NoError(t, err)
			withoutMirror := withMirror.CloneAfterKill(0)
			require.NoError(t, withoutMirror.Remove(w.MirrorPath))
			requireOutcome(withMirror, offset, RestoredFromMirror, workload.appended)
			requireOutcome(withoutMirror, offset, StateArchived, nil)
		}
	}
}

// The state file is truncated, or extended beyond the size limit.
func TestChangedFileSize(t *testing.T) {
	for _, size := range []int64{0, 10, logformat.HeaderSize, 150, 200, 1 << 32} {
		host := startHost(t)
		killStore(host.store)
		require.NoError(t, os.Truncate(host.getStatePath(), size))
		host.openStore(RestoredFromMirror)
		host.saveEntries(3)
		host.rebootMachine()
		require.NoError(t, os.Truncate(host.getStatePath(), size))
		recovery := host.openStore(StateArchived)
		require.Equal(t, provenance.CauseCorrupt, recovery.Cause)
		require.FileExists(t, filepath.Join(recovery.Path, statedir.StateFileName))
	}
}

func FuzzParseMirror(f *testing.F) {
	const seed = 1
	mirror := append(logformat.EncodeMirrorPreamble(2, seed), logformat.EncodeHeader(logformat.Header{})...)
	for sequence := range uint64(3) {
		frame := logformat.Frame{Sequence: sequence, Entries: logformat.AppendEntry(nil, testKind, []byte("payload"))}
		mirror = logformat.AppendFrame(mirror, frame, 0, len(mirror)-logformat.MirrorPreambleSize)
		f.Add(mirror)
	}
	expected, err := logformat.ParseMirror(mirror, seed)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, data []byte) {
		if contents, err := logformat.ParseMirror(data, seed); err == nil {
			require.Equal(t, expected.State, contents.State)
		}
	})
}

// The rewrite after a failure reports success but stores wrong bytes.
func TestCorruptRewriteKeepsStoreFailed(t *testing.T) {
	workload := startMemoryWorkload(t)
	workload.failOperations(false, crashfs.SyncData)
	require.Error(t, workload.saveEntry(80, false))
	workload.fileSystem.SetInterceptor(func(operation crashfs.Operation, path string) error {
		if operation != crashfs.SyncData {
			return nil
		}
		workload.fileSystem.SetInterceptor(nil)
		file, err := workload.fileSystem.OpenFile(path)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), logformat.HeaderSize+logformat.FrameHeaderSize)
		return err
	})
	require.ErrorIs(t, workload.commitSnapshot(), logformat.ErrCorrupt)
	require.Error(t, workload.store.Err())
	require.NoError(t, workload.checkCrash(1))
}
