package disk_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ringlet/internal/core/env"
	"ringlet/internal/testing/simulator/clock"
	"ringlet/internal/testing/simulator/disk"
)

type fixture struct {
	clock.Scheduler
	disk.Disk
}

// openDisk starts a process whose snapshot is one entry, and returns the replayed payloads.
func (f *fixture) openDisk(t *testing.T) (payloads []string) {
	process := disk.Process{Loop: clock.NewLoop(&f.Scheduler, 1, func() {}), Snapshot: func(markCut func(), emit env.Emit) {
		markCut()
		emit(env.NodeEntries, []byte("snapshot"))
	}}
	require.NoError(t, f.Open(process, func(_ env.EntryKind, payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	}))
	return payloads
}

func (f *fixture) appendText(text string) uint64 { return f.Append(env.NodeEntries, []byte(text)) }

func (f *fixture) runAllEvents() {
	for f.RunNext(f.Now() + time.Hour) {
	}
}

func TestCrashKeepsAPrefixThatIncludesSyncedEntries(t *testing.T) {
	for survivorCount := range 3 {
		var f fixture
		f.openDisk(t)
		f.Sync(f.appendText("synced"), func(err error) { require.NoError(t, err) })
		f.appendText("during the sync")
		f.runAllEvents()
		f.appendText("after the sync")
		f.Crash(survivorCount)
		require.Equal(t, []string{"synced", "during the sync", "after the sync"}[:1+survivorCount], f.openDisk(t))
	}
}

func TestFailedSyncPersistsUntilASnapshot(t *testing.T) {
	var f fixture
	var results []error
	recordResult := func(err error) { results = append(results, err) }
	f.openDisk(t)
	f.SetBroken(true)
	f.Sync(f.appendText("while broken"), recordResult)
	f.runAllEvents()
	f.SetBroken(false)
	f.Sync(f.appendText("before the snapshot"), recordResult)
	f.runAllEvents()
	f.Sync(f.appendText("after the snapshot"), recordResult)
	f.runAllEvents()
	require.Equal(t, []error{disk.ErrFailed, disk.ErrFailed, nil}, results)
	f.Crash(0)
	require.Equal(t, []string{"snapshot", "after the snapshot"}, f.openDisk(t))
}
