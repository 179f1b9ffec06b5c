package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFailedMirrorIsWrittenAgain(t *testing.T) {
	t.Parallel()
	host := startHost(t)
	require.NoError(t, host.store.writer.mirror.file.Close())
	host.saveEntries(1)
	require.NoFileExists(t, host.store.writer.MirrorPath)
	go host.store.RunIdleMaintenance(t.Context())
	require.Eventually(t, host.store.NeedsSnapshot, time.Minute, 10*time.Millisecond)
	require.NoError(t, host.store.BeginSnapshot().Commit())
	require.FileExists(t, host.store.writer.MirrorPath)
	require.False(t, host.store.NeedsSnapshot())
}
