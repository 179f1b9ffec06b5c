package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"time"

	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

const (
	stateFileName       = "state.log"
	mirrorDirectoryName = "mirror"
	temporaryNameFormat = "state-%016x.tmp"
	// defaultLockTimeout covers a daemon that has been killed but has not exited yet.
	defaultLockTimeout = 2 * time.Second
	lockRetryInterval  = 5 * time.Millisecond
)

// directories is the locked pair of data directory and mirror directory.
type directories struct {
	// mirrorFailures receives a signal after each failed write of a mirror.
	mirrorFailures chan struct{}

	fileSystem        filesystem.FileSystem
	machine           MachineIdentity
	logger            *slog.Logger
	paddingSize       int
	lockTimeout       time.Duration
	checkAbandon      func(replay func(visit func(kind uint8, payload []byte) error) error) error
	checkDisplacement func(running, found ReplayFunc, isCopy bool) error
	isReplicatedEntry func(kind uint8) bool
	// dataDirectory keeps its symbolic links, because the next start follows them anew.
	dataDirectory   string
	mirrorDirectory string
	statePath       string
	mirrorPath      string
	dataLock        io.Closer
	mirrorLock      io.Closer
	// mirrorSalt stays the same while the mirror continues without a gap.
	mirrorSalt uint64
	// lockedDirectoryID identifies the directory of dataLock.
	lockedDirectoryID filesystem.FileID
	// location is where this boot last saved the state. It is zero if that is unknown.
	location location
	// isUnmountAccepted is set by AdoptState, which declares that no disk will cover the data directory again.
	isUnmountAccepted bool
}

func lockDirectories(options Options) (*directories, error) {
	err := options.applyDefaults()
	if err != nil {
		return nil, err
	}
	d := &directories{
		fileSystem:        options.FileSystem,
		machine:           options.Machine,
		logger:            options.Logger,
		paddingSize:       cmp.Or(options.paddingSize, defaultPaddingSize),
		lockTimeout:       cmp.Or(options.lockTimeout, defaultLockTimeout),
		mirrorFailures:    make(chan struct{}, 1),
		mirrorSalt:        rand.Uint64(),
		checkAbandon:      options.CheckAbandon,
		checkDisplacement: options.CheckDisplacement,
		isReplicatedEntry: options.IsReplicatedEntry,
		dataDirectory:     options.DataDirectory,
		mirrorDirectory:   filepath.Join(options.RuntimeDirectory, mirrorDirectoryName),
	}
	if err := d.lockDataDirectory(); err != nil {
		d.releaseLocks()
		return nil, err
	}
	if d.mirrorLock, err = d.lockDirectory(d.mirrorDirectory); err != nil {
		d.releaseLocks()
		return nil, err
	}
	d.location = d.loadLocation()
	d.statePath = filepath.Join(d.dataDirectory, stateFileName)
	d.mirrorPath = filepath.Join(d.mirrorDirectory, stateFileName)
	return d, nil
}

// lockDirectory creates path if necessary and locks it. The lock is on the
// directory itself, so that it survives deletion of the directory's files.
func (d *directories) lockDirectory(path string) (io.Closer, error) {
	if err := d.fileSystem.CreateDirectory(path); err != nil {
		return nil, err
	}
	lock, err := d.fileSystem.LockDirectory(path)
	for deadline := time.Now().Add(d.lockTimeout); errors.Is(err, syscall.EWOULDBLOCK) && time.Now().Before(deadline); {
		time.Sleep(lockRetryInterval)
		lock, err = d.fileSystem.LockDirectory(path)
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s: %w", path, ErrLocked)
	}
	return lock, err
}

// relockDataDirectory locks the directory that is now at the configured path.
func (d *directories) relockDataDirectory() error {
	current, err := d.readLocation()
	if err != nil {
		return err
	}
	if err := d.checkMounted(current); err != nil {
		return err
	}
	// The configured path may be a symbolic link whose target was deleted.
	if err := d.fileSystem.CreateDirectory(current.ResolvedPath); err != nil {
		return err
	}
	closeHandle(d.dataLock)
	return d.lockDataDirectory()
}

func (d *directories) lockDataDirectory() (err error) {
	if d.dataLock, err = d.lockDirectory(d.dataDirectory); err == nil {
		d.lockedDirectoryID, err = d.fileSystem.ReadFileID(d.dataDirectory)
	}
	return err
}

func (d *directories) releaseLocks() {
	closeHandle(d.mirrorLock)
	closeHandle(d.dataLock)
}

// closeHandle closes handle unless it is nil. The error is of no use, because
// durability never depends on a close.
func closeHandle(handle io.Closer) {
	if handle != nil {
		_ = handle.Close()
	}
}

func (d *directories) removeIfPresent(path string) error {
	if err := d.fileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// removeTemporaryFiles deletes what interrupted snapshots left.
func (d *directories) removeTemporaryFiles() error {
	for _, directory := range []string{d.dataDirectory, d.mirrorDirectory} {
		names, err := d.fileSystem.ListDirectory(directory)
		if err != nil {
			return err
		}
		for _, name := range names {
			if _, err := fmt.Sscanf(name, temporaryNameFormat, new(uint64)); err != nil {
				continue
			}
			if err := d.removeIfPresent(filepath.Join(directory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// writeFile atomically and durably replaces the file name in directory.
func (d *directories) writeFile(directory, name string, content []byte) error {
	temporaryPath := filepath.Join(directory, fmt.Sprintf(temporaryNameFormat, rand.Uint64()))
	file, err := d.fileSystem.CreateFile(temporaryPath)
	if err != nil {
		return err
	}
	defer closeHandle(file)
	_, err = file.WriteAt(content, 0)
	if err = errors.Join(err, file.SyncData()); err == nil {
		err = d.fileSystem.Rename(temporaryPath, filepath.Join(directory, name))
	}
	if err != nil {
		return errors.Join(err, d.removeIfPresent(temporaryPath))
	}
	return d.fileSystem.SyncDirectory(directory)
}

func (d *directories) readFile(path string) ([]byte, error) {
	file, err := d.fileSystem.OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer closeHandle(file)
	return readContents(file)
}

func readContents(file filesystem.File) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if size > logformat.MaxFileSize {
		return nil, fmt.Errorf("%w: its %d bytes exceed the limit of %d", logformat.ErrCorrupt, size, logformat.MaxFileSize)
	}
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	return data, err
}
