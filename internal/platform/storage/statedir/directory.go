// Package statedir manages the files around the write-ahead log: the locks of the data and runtime directories,
// the marker, the archives, the runtime manifest and the location record. Observe describes them for
// provenance.Decide. The package never writes a state file, which is the job of package storage.
package statedir

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"ringlet/internal/core/provenance"
	"ringlet/internal/platform/storage/filesystem"
	"ringlet/internal/platform/storage/logformat"
)

const (
	// StateFileName names the state file in the data directory and in an archive, and the mirror.
	StateFileName = "state.log"
	// LongDowntimeFileName names an empty file in the data directory. While it exists, a host that has
	// rebooted returns no address without a confirmation, whatever its clock shows.
	LongDowntimeFileName = "long-downtime"
	// MirrorDirectoryName names the subdirectory of the runtime directory that holds the mirror.
	MirrorDirectoryName = "mirror"
	temporaryNameFormat = "state-%016x.tmp"
	// defaultLockTimeout covers a daemon that has been killed but has not exited yet.
	defaultLockTimeout = 2 * time.Second
	lockRetryInterval  = 5 * time.Millisecond
)

var (
	// ErrLocked reports that another process uses the data or runtime directory.
	ErrLocked = errors.New("the directory is in use by another ringlet process; stop that process first")
	// ErrChanged reports that the path of the data directory no longer leads to the files that are in use.
	ErrChanged = errors.New("another process deleted or replaced files in the data directory")
)

// Config names the directories of one daemon. storage.Options describes the fields.
type Config struct {
	// DataDirectory keeps its symbolic links, because the next start follows them anew.
	DataDirectory, RuntimeDirectory, LocationDirectory string

	FileSystem filesystem.FileSystem
	Machine    MachineIdentity
	Logger     *slog.Logger
	// LockTimeout defaults to defaultLockTimeout.
	LockTimeout time.Duration
}

// Directories is the locked pair of data directory and runtime directory.
// Unless a method says otherwise, only one goroutine at a time may call it.
type Directories struct {
	Config
	StatePath, MirrorDirectory, MirrorPath string

	dataLock, mirrorLock io.Closer
	// lockedDirectoryID identifies the directory of dataLock.
	lockedDirectoryID filesystem.FileID
	manifest          manifestFile
	record            recordFile
	// diskSerial is the serial that RecordDiskSerial has last read, or nil.
	diskSerial atomic.Pointer[string]
}

// Lock creates and locks the directories, and reads the runtime manifest and the location record.
func Lock(config Config) (*Directories, error) {
	d := &Directories{Config: config, MirrorDirectory: filepath.Join(config.RuntimeDirectory, MirrorDirectoryName)}
	d.StatePath = filepath.Join(d.DataDirectory, StateFileName)
	d.MirrorPath = filepath.Join(d.MirrorDirectory, StateFileName)
	err := d.lockDataDirectory()
	if err == nil {
		d.mirrorLock, err = d.lockDirectory(d.MirrorDirectory)
	}
	if err == nil {
		err = d.loadRecord()
	}
	if err != nil {
		d.Unlock()
		return nil, err
	}
	d.loadManifest()
	return d, nil
}

// lockDirectory creates path if necessary and locks it. The lock is on the
// directory itself, so that it survives deletion of the directory's files.
func (d *Directories) lockDirectory(path string) (io.Closer, error) {
	if err := d.FileSystem.CreateDirectory(path); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(cmp.Or(d.LockTimeout, defaultLockTimeout))
	lock, err := d.FileSystem.LockDirectory(path)
	for errors.Is(err, syscall.EWOULDBLOCK) && time.Now().Before(deadline) {
		time.Sleep(lockRetryInterval)
		lock, err = d.FileSystem.LockDirectory(path)
	}
	if errors.Is(err, syscall.EWOULDBLOCK) {
		return nil, fmt.Errorf("%s: %w", path, ErrLocked)
	}
	return lock, err
}

// RelockDataDirectory locks the directory that is now at the configured path. After provenance.ErrUnmounted
// it holds no lock, so that the kernel can discard the unmounted filesystem.
func (d *Directories) RelockDataDirectory() error {
	current, err := d.readMountedLocation()
	if err == nil {
		// The configured path may be a symbolic link whose target was deleted.
		err = d.FileSystem.CreateDirectory(current.ResolvedPath)
	}
	if err == nil || errors.Is(err, provenance.ErrUnmounted) {
		filesystem.Close(d.dataLock)
		d.dataLock = nil
	}
	if err != nil {
		return err
	}
	return d.lockDataDirectory()
}

func (d *Directories) lockDataDirectory() (err error) {
	if d.dataLock, err = d.lockDirectory(d.DataDirectory); err == nil {
		d.lockedDirectoryID, err = d.FileSystem.ReadFileID(d.DataDirectory)
	}
	return err
}

// CheckLocked returns ErrChanged unless the configured path still leads to the locked directory.
func (d *Directories) CheckLocked() error {
	if directoryID, err := d.FileSystem.ReadFileID(d.DataDirectory); err != nil || directoryID != d.lockedDirectoryID {
		return errors.Join(ErrChanged, err)
	}
	return nil
}

// Unlock releases both directories.
func (d *Directories) Unlock() {
	filesystem.Close(d.mirrorLock)
	filesystem.Close(d.dataLock)
}

// RemoveIfPresent removes the file at path, without a sync. It is safe for concurrent use.
func (d *Directories) RemoveIfPresent(path string) error {
	if err := d.FileSystem.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// DrawTemporaryPath returns a new path in directory that RemoveTemporaryFiles recognizes.
func DrawTemporaryPath(directory string) string {
	return filepath.Join(directory, fmt.Sprintf(temporaryNameFormat, rand.Uint64()))
}

// RemoveTemporaryFiles deletes what interrupted writes have left.
func (d *Directories) RemoveTemporaryFiles() error {
	for _, directory := range []string{d.DataDirectory, d.MirrorDirectory} {
		names, err := d.FileSystem.ListDirectory(directory)
		if err != nil {
			return err
		}
		for _, name := range names {
			if _, err := fmt.Sscanf(name, temporaryNameFormat, new(uint64)); err != nil || name == memberSerialFileName {
				continue
			}
			if err := d.RemoveIfPresent(filepath.Join(directory, name)); err != nil {
				return err
			}
		}
	}
	return nil
}

// WriteFile atomically and durably replaces the file at path. It is safe for concurrent use.
func (d *Directories) WriteFile(path string, content []byte) error {
	temporaryPath := DrawTemporaryPath(filepath.Dir(path))
	file, err := d.FileSystem.CreateFile(temporaryPath)
	if err != nil {
		return err
	}
	defer filesystem.Close(file)
	_, err = file.WriteAt(content, 0)
	if err = errors.Join(err, file.SyncData()); err == nil {
		err = d.FileSystem.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, d.RemoveIfPresent(temporaryPath))
	}
	return d.FileSystem.SyncDirectory(filepath.Dir(path))
}

// readStateFile is ReadContents for the file at path.
func (d *Directories) readStateFile(path string) ([]byte, error) {
	file, err := d.FileSystem.OpenReadOnly(path)
	if err != nil {
		return nil, err
	}
	defer filesystem.Close(file)
	return ReadContents(file)
}

// ReadContents returns the bytes of a state file or a mirror.
func ReadContents(file filesystem.File) ([]byte, error) {
	size, err := file.Size()
	if err != nil {
		return nil, err
	}
	if size > logformat.MaxFileSize {
		return nil, fmt.Errorf("%w: its %d bytes exceed the limit of %d", logformat.ErrCorrupt, size,
			logformat.MaxFileSize)
	}
	data := make([]byte, size)
	_, err = file.ReadAt(data, 0)
	return data, err
}
