// Package crashfs is an in-memory filesystem.FileSystem for tests that inject
// I/O errors, process crashes and power loss.
//
// Its fault model is as weak as the store tolerates:
//
//   - At power loss, each sector of each unsynced write survives independently,
//     and the file's length is anywhere between the synced and the current one.
//   - Each unsynced creation, rename and removal survives independently.
//   - A failed write stores an arbitrary prefix of its bytes.
//   - A failed sync stores arbitrary sectors. The others stay readable from the
//     cache, and no later sync writes them.
//   - Files under VolatileDirectory vanish at power loss.
package crashfs

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"ringlet/internal/platform/storage/filesystem"
)

// VolatileDirectory is the root of the files that behave as if on tmpfs.
const VolatileDirectory = "/run"

// Operation is a kind of call that changes the filesystem.
type Operation string

// The operations that an Interceptor sees.
const (
	Create        Operation = "create"
	Write         Operation = "write"
	SyncData      Operation = "fdatasync"
	SyncDirectory Operation = "fsync"
	Rename        Operation = "rename"
	Remove        Operation = "remove"
)

// Interceptor runs before each operation, with no lock held. A non-nil result
// fails the operation. For an open file, path is its name when it was opened.
type Interceptor func(operation Operation, path string) error

// FileSystem implements filesystem.FileSystem. Paths must be clean and absolute.
type FileSystem struct {
	mutex       sync.Mutex
	random      *rand.Rand
	interceptor Interceptor
	// inodes is indexed by inode number.
	inodes []*inode
	// directories, names and durableNames map paths to inode numbers.
	directories  map[string]int
	names        map[string]int
	durableNames map[string]int
	// unsyncedLinks turn durableNames into names.
	unsyncedLinks []link
	lockedPaths   map[string]bool
}

// link is a creation (no oldPath), a rename, or a removal (no newPath).
type link struct {
	inodeNumber      int
	oldPath, newPath string
}

func (l link) applyTo(names map[string]int) {
	for path, inodeNumber := range names {
		if inodeNumber == l.inodeNumber {
			delete(names, path)
		}
	}
	if l.newPath != "" {
		names[l.newPath] = l.inodeNumber
	}
}

// New returns an empty filesystem whose faults are drawn from seed.
func New(seed uint64) *FileSystem {
	return &FileSystem{
		random:       rand.New(rand.NewPCG(seed, 0)),
		directories:  map[string]int{},
		names:        map[string]int{},
		durableNames: map[string]int{},
		lockedPaths:  map[string]bool{},
	}
}

// SetInterceptor replaces the interceptor. nil removes it.
func (s *FileSystem) SetInterceptor(interceptor Interceptor) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.interceptor = interceptor
}

func (s *FileSystem) callInterceptor(operation Operation, path string) error {
	s.mutex.Lock()
	interceptor := s.interceptor
	s.mutex.Unlock()
	if interceptor == nil {
		return nil
	}
	return interceptor(operation, path)
}

func (s *FileSystem) allocateInode() int {
	s.inodes = append(s.inodes, &inode{})
	return len(s.inodes) - 1
}

func (s *FileSystem) addLink(added link) {
	added.applyTo(s.names)
	s.unsyncedLinks = append(s.unsyncedLinks, added)
}

// CreateFile implements filesystem.FileSystem.
func (s *FileSystem) CreateFile(path string) (filesystem.File, error) {
	if err := s.callInterceptor(Create, path); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.names[path]; exists {
		return nil, fs.ErrExist
	}
	inodeNumber := s.allocateInode()
	s.addLink(link{inodeNumber: inodeNumber, newPath: path})
	return &file{system: s, inode: s.inodes[inodeNumber], path: path}, nil
}

// OpenFile implements filesystem.FileSystem.
func (s *FileSystem) OpenFile(path string) (filesystem.File, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	inodeNumber, exists := s.names[path]
	if !exists {
		return nil, fs.ErrNotExist
	}
	return &file{system: s, inode: s.inodes[inodeNumber], path: path}, nil
}

// OpenReadOnly implements filesystem.FileSystem.
func (s *FileSystem) OpenReadOnly(path string) (filesystem.File, error) { return s.OpenFile(path) }

// CreateDirectory implements filesystem.FileSystem.
func (s *FileSystem) CreateDirectory(path string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, exists := s.directories[path]; !exists {
		s.directories[path] = s.allocateInode()
	}
	return nil
}

// ListDirectory implements filesystem.FileSystem.
func (s *FileSystem) ListDirectory(directory string) ([]string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var names []string
	for _, paths := range []map[string]int{s.names, s.directories} {
		for path := range paths {
			if filepath.Dir(path) == directory {
				names = append(names, filepath.Base(path))
			}
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDirectory implements filesystem.FileSystem.
func (s *FileSystem) SyncDirectory(path string) error {
	if err := s.callInterceptor(SyncDirectory, path); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// A synced link also makes the earlier links of its inode durable.
	syncedCounts := map[int]int{}
	for index, unsynced := range s.unsyncedLinks {
		if filepath.Dir(unsynced.oldPath) == path || filepath.Dir(unsynced.newPath) == path {
			syncedCounts[unsynced.inodeNumber] = index + 1
		}
	}
	var remaining []link
	for index, unsynced := range s.unsyncedLinks {
		if index < syncedCounts[unsynced.inodeNumber] {
			unsynced.applyTo(s.durableNames)
		} else {
			remaining = append(remaining, unsynced)
		}
	}
	s.unsyncedLinks = remaining
	return nil
}

// LockDirectory implements filesystem.FileSystem.
func (s *FileSystem) LockDirectory(path string) (io.Closer, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.lockedPaths[path] {
		return nil, syscall.EWOULDBLOCK
	}
	s.lockedPaths[path] = true
	return directoryLock{system: s, path: path}, nil
}

type directoryLock struct {
	system *FileSystem
	path   string
}

func (l directoryLock) Close() error {
	l.system.mutex.Lock()
	defer l.system.mutex.Unlock()
	delete(l.system.lockedPaths, l.path)
	return nil
}

// ResolvePath implements filesystem.FileSystem.
func (*FileSystem) ResolvePath(path string) (string, error) { return path, nil }

// FindMountPoint implements filesystem.FileSystem. The model has no mounts.
func (*FileSystem) FindMountPoint(string) (string, error) { return "/", nil }

// IsTmpfs implements filesystem.FileSystem.
func (*FileSystem) IsTmpfs(path string) bool { return IsVolatile(path) }

// ReadFile implements filesystem.FileSystem.
func (s *FileSystem) ReadFile(path string) ([]byte, error) {
	opened, err := s.OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	size, err := opened.Size()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(opened, 0, size))
}

// ReadDiskSerial implements filesystem.FileSystem.
func (*FileSystem) ReadDiskSerial(string) string { return "" }

// ReadFileID implements filesystem.FileSystem.
func (s *FileSystem) ReadFileID(path string) (filesystem.FileID, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, paths := range []map[string]int{s.names, s.directories} {
		if inodeNumber, exists := paths[path]; exists {
			return filesystem.FileID{Inode: uint64(inodeNumber), Birth: uint64(inodeNumber) + 1}, nil
		}
	}
	return filesystem.FileID{}, fs.ErrNotExist
}

// Rename implements filesystem.FileSystem.
func (s *FileSystem) Rename(oldPath, newPath string) error {
	return s.relinkFile(Rename, oldPath, newPath)
}

// Remove implements filesystem.FileSystem.
func (s *FileSystem) Remove(path string) error { return s.relinkFile(Remove, path, "") }

func (s *FileSystem) relinkFile(operation Operation, oldPath, newPath string) error {
	if err := s.callInterceptor(operation, oldPath); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	inodeNumber, exists := s.names[oldPath]
	if !exists {
		return fs.ErrNotExist
	}
	s.addLink(link{inodeNumber: inodeNumber, oldPath: oldPath, newPath: newPath})
	return nil
}

// ReserveInodes implements filesystem.FileSystem. The model has no inode blocks.
func (*FileSystem) ReserveInodes(string) (release func()) { return func() {} }
