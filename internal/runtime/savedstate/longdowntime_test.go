package savedstate

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/protocol/verification"
)

func TestLongDowntimeThatAProvisionalHostFindsOutlastsItsProcess(t *testing.T) {
	state, err := Open(storage.Options{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir()}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, state.Close()) }()
	state.SaveProgress(verification.Progress{Phase: verification.Provisional})
	require.True(t, state.LoadProgress().IsRecent)

	ctx, cancel := context.WithCancel(t.Context())
	updates := make(chan bool)
	go func() {
		updates <- true
		updates <- false
		cancel()
	}()
	state.RecordLastAlive(ctx, "192.0.2.1:7946", false, updates)
	require.False(t, state.LoadProgress().IsRecent)
}

// syncObserver reports whether a sync of a directory has covered its file longDowntimeFileName.
type syncObserver struct {
	filesystem.OS
	isSynced *atomic.Bool
}

func (o syncObserver) SyncDirectory(path string) error {
	if _, err := os.Stat(filepath.Join(path, longDowntimeFileName)); err == nil {
		o.isSynced.Store(true)
	}
	return o.OS.SyncDirectory(path)
}

// N621: a refused snapshot lost the file in a power loss, and then counted as recent.
func TestLongDowntimeIsSynced(t *testing.T) {
	observer := syncObserver{isSynced: &atomic.Bool{}}
	state, err := Open(storage.Options{DataDirectory: t.TempDir(), RuntimeDirectory: t.TempDir(), FileSystem: observer}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer func() { require.NoError(t, state.Close()) }()
	state.recordLongDowntime()
	require.True(t, observer.isSynced.Load())
}
