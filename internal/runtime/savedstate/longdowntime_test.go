package savedstate

import (
	"context"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage"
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
