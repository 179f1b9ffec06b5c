// Package filesystem is the interface through which the store performs all
// file I/O, and its implementation on Linux.
package filesystem

import "io"

// FileID identifies an inode. Renaming a file or changing its owner, mode or
// contents preserves the FileID. A copy has a different one.
type FileID struct {
	// Device distinguishes a block-level copy. It can change at a reboot.
	Device uint64
	Inode  uint64
	// Birth distinguishes files that reuse an inode number. It is the birth
	// time in nanoseconds, or the inode generation if the filesystem records no
	// birth time.
	Birth uint64
}

// FileStatus is the metadata through which changes by other processes show.
type FileStatus struct {
	// ChangeTime is that of the last write, link or rename, in nanoseconds.
	ChangeTime int64
	// IsLinked is false once the file has no name.
	IsLinked bool
}

// File is an open regular file.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the file's length in bytes.
	Size() (int64, error)
	// ReadStatus returns the file's metadata.
	ReadStatus() (FileStatus, error)
	// WatchWrites starts to report the accesses to the file, including the caller's.
	WatchWrites() (WriteWatch, error)
	// SyncData makes the contents and the length durable, like fdatasync.
	SyncData() error
	// DropCache evicts clean cached pages, so that reads reach the device.
	DropCache() error
}

// FileSystem is the set of operations that the store needs. Implementations
// are safe for concurrent use and report a missing path as fs.ErrNotExist.
type FileSystem interface {
	// CreateFile creates a file that only its owner can access. It fails if
	// path exists.
	CreateFile(path string) (File, error)
	// ReserveInodes keeps the files that are created in directory before release
	// out of the inode blocks of the existing ones, where possible.
	ReserveInodes(directory string) (release func())
	// OpenFile opens an existing file for reading and writing.
	OpenFile(path string) (File, error)
	// OpenReadOnly opens an existing file without write access, which a read-only filesystem permits.
	OpenReadOnly(path string) (File, error)
	// ReadFile returns the contents of a file. It needs no write access.
	ReadFile(path string) ([]byte, error)
	// CreateDirectory durably creates path and its missing parents.
	CreateDirectory(path string) error
	// ListDirectory returns the names in a directory, sorted.
	ListDirectory(path string) ([]string, error)
	// SyncDirectory makes creations, renames and removals in path durable.
	SyncDirectory(path string) error
	// LockDirectory takes an exclusive lock that ends with Close or with the
	// process. It fails with syscall.EWOULDBLOCK if the lock is held.
	// Users who cannot write to path lose the permission to list it, which suffices to take the lock.
	LockDirectory(path string) (io.Closer, error)
	// ResolvePath returns the absolute path without symbolic links.
	ResolvePath(path string) (string, error)
	// FindMountPoint returns the longest prefix of a resolved path that is a mount
	// point, other than of a directory that is bound to itself. path need not exist.
	FindMountPoint(path string) (string, error)
	// IsTmpfs reports whether path, or its nearest existing parent, is on a tmpfs or a ramfs.
	IsTmpfs(path string) bool
	// ReadDiskSerial returns a line ATTRIBUTE=SERIAL for each disk that holds directory, or its nearest existing
	// parent, and has a serial. The lines are sorted. Those of Btrfs or a stacked device start with MemberPrefix.
	// On Btrfs, a line with ReplacementPrefix may follow.
	ReadDiskSerial(directory string) string
	// ReadFileID returns the identity of a file or directory.
	ReadFileID(path string) (FileID, error)
	// Rename atomically moves a file, replacing newPath if it exists.
	Rename(oldPath, newPath string) error
	// Remove unlinks a file.
	Remove(path string) error
}

// Close closes handle unless it is nil. The error is of no use, because durability never depends on a close.
func Close(handle io.Closer) {
	if handle != nil {
		_ = handle.Close()
	}
}
