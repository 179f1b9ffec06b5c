package storage

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ringlet/internal/platform/storage/logformat"
	"ringlet/internal/testing/crashfs"
	"ringlet/internal/testing/knownbug"
)

func TestRollbackSurvivesAKillWhileTheWriteOfItsFileStalls(t *testing.T) {
	fileSystem, resumed := crashfs.New(1), make(chan struct{})
	defer close(resumed)
	store, _ := openPreservingStore(t, fileSystem)
	fileSystem.SetInterceptor(func(_ crashfs.Operation, path string) error {
		if filepath.Dir(path) == store.writer.DataDirectory {
			return syscall.EIO
		}
		if filepath.Dir(path) == store.writer.MirrorDirectory && path != store.writer.MirrorPath && store.getFailure() != nil {
			<-resumed
		}
		return nil
	})
	require.Error(t, store.Sync(store.Append(rollbackKind, []byte("rollback"))))
	var violation error
	if _, payloads := openPreservingStore(t, fileSystem.CloneAfterKill(1)); len(payloads) == 0 {
		violation = errors.New("the next start lacks the rollback")
	}
	knownbug.ExpectFailure(t, "N51", violation, "the next start lacks the rollback")
}

func TestStateSurvivesAPowerLossBeforeThePollOfAReplacedMemberDisk(t *testing.T) {
	host, disk := startHostOnSerialDisk(t, "member/serial=1")
	disk.serial = "member/serial=2"
	host.saveEntries(1)
	host.rebootMachine()
	store, recovery, err := Open(host.options)
	require.NoError(t, err)
	defer killStore(store)
	var violation error
	if recovery.Outcome != IntactWithoutMirror {
		violation = fmt.Errorf("the outcome is %s: %s", recovery.Outcome, recovery.Reason)
	}
	knownbug.ExpectFailure(t, "N599", violation, "the outcome is set_aside: the state was written on the disk with")
}

func TestCommitRepairsAnOverwriteThatKeepsTheChangeTime(t *testing.T) {
	host := startHost(t)
	host.saveEntries(1)
	editFile(t, host.getStatePath(), func(data []byte) []byte { data[logformat.HeaderSize] = 0; return data })
	host.store.writer.log.changes.updateChangeTime()
	host.saveEntries(1)
	host.rebootMachine()
	store, recovery, err := Open(host.options)
	require.NoError(t, err)
	defer killStore(store)
	var violation error
	if recovery.Outcome != IntactWithoutMirror {
		violation = fmt.Errorf("the outcome is %s: %s", recovery.Outcome, recovery.Reason)
	}
	knownbug.ExpectFailure(t, "N15", violation, "the outcome is set_aside: state file is corrupt")
}

func TestBootWithTheSourceOfABlockLevelCopyIsRefusedWithoutSerials(t *testing.T) {
	host := startBlockCopyHost(t, "")
	host.rebootMachine()
	host.switchDisk(1, "")
	host.openStore(IntactWithoutMirror)
	host.saveEntries(1)
	host.rebootMachine()
	host.switchDisk(0, "")
	store, recovery, err := Open(host.options)
	var violation error
	if !errors.Is(err, ErrUnmounted) {
		require.NoError(t, err)
		defer killStore(store)
		violation = fmt.Errorf("the outdated disk is opened as %s, with %d of %d entries", recovery.Outcome, len(replayEntries(t, store)), len(host.expected))
	}
	knownbug.ExpectFailure(t, "N597", violation, "with 3 of 4 entries")
}
