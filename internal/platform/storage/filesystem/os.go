package filesystem

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// OS is the FileSystem of the operating system.
type OS struct{}

// CreateFile implements FileSystem.
func (OS) CreateFile(path string) (File, error) {
	return openFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
}

// OpenFile implements FileSystem.
func (OS) OpenFile(path string) (File, error) {
	return openFile(path, os.O_RDWR)
}

// OpenReadOnly implements FileSystem.
func (OS) OpenReadOnly(path string) (File, error) {
	return openFile(path, os.O_RDONLY)
}

func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o600)
	if err != nil {
		return nil, err
	}
	// The read after each commit would otherwise dirty the inode. This fails, at
	// no cost but speed, if another user owns the file.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_NOATIME)
	return osFile{file}, nil
}

// CreateDirectory implements FileSystem.
func (system OS) CreateDirectory(path string) error {
	path = filepath.Clean(path)
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(path)
	if err := system.CreateDirectory(parent); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return system.SyncDirectory(parent)
}

// ListDirectory implements FileSystem.
func (OS) ListDirectory(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = entry.Name()
	}
	return names, err
}

// SyncDirectory implements FileSystem.
func (OS) SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// LockDirectory implements FileSystem.
func (OS) LockDirectory(path string) (io.Closer, error) {
	directory, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	restrictListing(directory)
	err = runSyscall("flock", path, func() error { return unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB) })
	if err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directoryLock{directory}, nil
}

// restrictListing removes the read permission of the group and of others, unless they also have write permission.
// It ignores errors, because the filesystem may be read-only, or another user may own directory.
func restrictListing(directory *os.File) {
	var status unix.Stat_t
	if unix.Fstat(int(directory.Fd()), &status) != nil {
		return
	}
	if readBits := status.Mode & 0o044 &^ (status.Mode << 1); readBits != 0 {
		_ = unix.Fchmod(int(directory.Fd()), status.Mode&^readBits)
	}
}

type directoryLock struct{ directory *os.File }

// Close unlocks explicitly, because a child process shares the descriptor,
// and so the lock, between its fork and its exec.
func (lock directoryLock) Close() error {
	return errors.Join(unix.Flock(int(lock.directory.Fd()), unix.LOCK_UN), lock.directory.Close())
}

// ResolvePath implements FileSystem.
func (OS) ResolvePath(path string) (string, error) {
	absolutePath, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolutePath)
}

// FindMountPoint implements FileSystem.
func (OS) FindMountPoint(path string) (string, error) {
	for ; path != filepath.Dir(path); path = filepath.Dir(path) {
		isMounted, err := mountinfo.Mounted(path)
		if (isMounted && !isBoundToItself(path)) || (err != nil && !errors.Is(err, fs.ErrNotExist)) {
			return path, err
		}
	}
	return path, nil
}

// IsTmpfs implements FileSystem.
func (OS) IsTmpfs(path string) bool {
	var status unix.Statfs_t
	for unix.Statfs(path, &status) != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
	}
	return status.Type == unix.TMPFS_MAGIC || uint32(status.Type) == unix.RAMFS_MAGIC
}

// ReadFile implements FileSystem.
func (OS) ReadFile(path string) ([]byte, error) { return os.ReadFile(path) }

// ReadFileID implements FileSystem.
func (OS) ReadFileID(path string) (FileID, error) {
	var status unix.Statx_t
	err := runSyscall("statx", path, func() error {
		return unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &status)
	})
	id := FileID{Device: unix.Mkdev(status.Dev_major, status.Dev_minor), Inode: status.Ino}
	if status.Mask&unix.STATX_BTIME != 0 {
		id.Birth = uint64(time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano())
	} else if err == nil {
		id.Birth, err = readInodeGeneration(path)
	}
	return id, err
}

// readInodeGeneration returns 0 if the filesystem has no generation numbers.
func readInodeGeneration(path string) (uint64, error) {
	// FS_IOC_GETVERSION differs from FS_IOC_GETFLAGS only in the type byte.
	const getVersionRequest = unix.FS_IOC_GETFLAGS + ('v'-'f')<<8
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	generation, _ := unix.IoctlGetUint32(int(file.Fd()), getVersionRequest)
	return uint64(generation), file.Close()
}

// Rename implements FileSystem.
func (OS) Rename(oldPath, newPath string) error {
	// os.Rename would add an lstat to every commit.
	return runSyscall("rename", oldPath, func() error { return unix.Rename(oldPath, newPath) })
}

// Remove implements FileSystem.
func (OS) Remove(path string) error { return os.Remove(path) }

type osFile struct{ *os.File }

func (file osFile) Size() (int64, error) { return file.Seek(0, io.SeekEnd) }

func (file osFile) ReadStatus() (FileStatus, error) {
	var status unix.Stat_t
	err := runSyscall("fstat", file.Name(), func() error { return unix.Fstat(int(file.Fd()), &status) })
	return FileStatus{ChangeTime: status.Ctim.Nano(), IsLinked: status.Nlink > 0}, err
}

func (file osFile) SyncData() error {
	return runSyscall("fdatasync", file.Name(), func() error { return unix.Fdatasync(int(file.Fd())) })
}

func (file osFile) DropCache() error {
	return runSyscall("fadvise", file.Name(), func() error { return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) })
}

// runSyscall repeats call while it fails with EINTR, and adds operation and
// path to any other error.
func runSyscall(operation, path string, call func() error) error {
	for {
		err := call()
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: operation, Path: path, Err: err}
		}
	}
}
