package netns

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// firstPassEntryCount is the number of threads, and of descriptors, that a search visits in every process before it visits more in any.
const firstPassEntryCount = 128

// holderSearch finds the namespaces that only a thread, a descriptor or a mount of another mount
// namespace keeps alive. Its cost grows with the host's threads and descriptors.
type holderSearch struct {
	scanner *Scanner
	// namespaceFile is a file of the filesystem that holds all namespaces.
	namespaceFile unix.Statx_t
	// isVisited holds the inodes of the namespaces, of any type, that need no further visit.
	isVisited map[uint64]bool
	// hasReadMounts holds the inodes of mount namespaces.
	hasReadMounts map[uint64]bool
	err           error
}

// TrackHeldNamespaces is TrackNamespace for each namespace that a thread, a descriptor or a
// mount of any process keeps alive. It may run during a scan.
func (s *Scanner) TrackHeldNamespaces() error {
	if s.ReadsOnlyPeers || errors.Is(restoreNamespaceAfter(func() error { return nil }), fs.ErrPermission) {
		return nil
	}
	search := holderSearch{scanner: s, isVisited: map[uint64]bool{}, hasReadMounts: map[uint64]bool{}}
	// A new namespace may have the inode of one whose end has not been applied.
	s.mutex.Lock()
	eventErr := s.index.applyEvents()
	s.mutex.Unlock()
	names, err := listDirectory("/proc")
	if err = cmp.Or(eventErr, err, readCachedStatus(unix.AT_FDCWD, currentThreadPath, &search.namespaceFile)); err != nil {
		return err
	}
	// Every search reads these mount tables.
	search.markMountsRead("/proc/self")
	search.markMountsRead("/proc/1")
	// A scan may stop waiting for the search, so what one process can make slow comes last.
	names = slices.DeleteFunc(names, func(name string) bool { return name[0] > '9' })
	var largeProcesses []string
	for _, name := range names {
		if search.visitProcess("/proc/"+name, firstPassEntryCount) {
			largeProcesses = append(largeProcesses, "/proc/"+name)
		}
	}
	for _, name := range names {
		search.visitMounts("/proc/" + name)
	}
	for _, process := range largeProcesses {
		search.visitProcess(process, 0)
	}
	return search.err
}

// readCachedStatus does not wait for the server of a network or FUSE filesystem.
func readCachedStatus(directory int, path string, status *unix.Statx_t) error {
	return unix.Statx(directory, path, unix.AT_STATX_DONT_SYNC|unix.AT_EMPTY_PATH, unix.STATX_INO, status)
}

// recordError keeps only a lack of the caller's own resources. Any process can cause
// other errors, by exiting or by changing its descriptors and mounts.
func (h *holderSearch) recordError(path string, err error) {
	if errors.Is(err, unix.EMFILE) || errors.Is(err, unix.ENFILE) || errors.Is(err, unix.ENOMEM) {
		h.err = cmp.Or(h.err, fmt.Errorf("search %q for network namespaces: %w", path, err))
	}
}

// findNewNamespace returns the inode of the file at path if it is a namespace that needs a visit, and else zero.
func (h *holderSearch) findNewNamespace(directory int, path string) (inode uint64) {
	var status unix.Statx_t
	if readCachedStatus(directory, path, &status) != nil || status.Dev_major != h.namespaceFile.Dev_major || status.Dev_minor != h.namespaceFile.Dev_minor {
		return 0
	}
	if h.isVisited[status.Ino] = h.isVisited[status.Ino] || h.scanner.isIndexed(Reference{Inode: status.Ino}); h.isVisited[status.Ino] {
		return 0
	}
	return status.Ino
}

// visitProcess visits maxEntryCount threads and descriptors, or all if that is 0.
func (h *holderSearch) visitProcess(process string, maxEntryCount int) (mayHaveMore bool) {
	threadCount, descriptorCount := h.visitDirectory(process+"/task", "/ns/net", maxEntryCount), h.visitDirectory(process+"/fd", "", maxEntryCount)
	return max(threadCount, descriptorCount) == maxEntryCount
}

// visitDirectory visits the name of each entry of the directory at path, followed by suffix. It stops after maxEntryCount, unless that is 0.
func (h *holderSearch) visitDirectory(path, suffix string, maxEntryCount int) (entryCount int) {
	directory, err := os.Open(path)
	if h.recordError(path, err); err != nil {
		return 0
	}
	defer directory.Close()
	names, err := directory.Readdirnames(maxEntryCount)
	h.recordError(path, err)
	descriptor := int(directory.Fd())
	for _, name := range names {
		if h.findNewNamespace(descriptor, name+suffix) != 0 {
			location, err := unix.Openat(descriptor, name+suffix, unix.O_PATH|unix.O_CLOEXEC, 0)
			h.visitLocation(path+"/"+name+suffix, location, err)
		}
	}
	return len(names)
}

// markMountsRead reports whether the mount namespace of process has been marked before, or is unknown.
func (h *holderSearch) markMountsRead(process string) (wasRead bool) {
	var status unix.Statx_t
	wasRead = readCachedStatus(unix.AT_FDCWD, process+"/ns/mnt", &status) != nil || h.hasReadMounts[status.Ino]
	h.hasReadMounts[status.Ino] = true
	return wasRead
}

func (h *holderSearch) visitMounts(process string) {
	if h.markMountsRead(process) {
		return
	}
	content, err := os.ReadFile(process + "/mountinfo")
	h.recordError(process, err)
	for mountPoint, inode := range listMountedNamespaces(content) {
		if !h.isVisited[inode] && !h.scanner.isIndexed(Reference{Inode: inode}) {
			location, err := openMountPoint(process+"/root", mountPoint)
			h.visitLocation(process+"/mountinfo", location, err)
		}
	}
}

// openMountPoint opens path with O_PATH. From Linux 5.12 it never waits for a filesystem, which a container may serve.
func openMountPoint(root, path string) (int, error) {
	const flags, resolveCached = unix.O_PATH | unix.O_CLOEXEC, 0x20 // RESOLVE_CACHED of linux/openat2.h
	directory, err := unix.Open(root, flags, 0)
	if err != nil {
		return 0, err
	}
	defer unix.Close(directory)
	var location int
	// Any change of a mount during the lookup also causes EAGAIN.
	const maxLookupAttempts = 32
	for range maxLookupAttempts {
		if location, err = unix.Openat2(directory, "."+path, &unix.OpenHow{Flags: flags, Resolve: resolveCached | unix.RESOLVE_NO_SYMLINKS}); !errors.Is(err, unix.EAGAIN) {
			break
		}
	}
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EINVAL) {
		return unix.Openat(directory, "."+path, flags, 0)
	}
	return location, err
}

// visitLocation takes the result of an open with O_PATH. A process can replace the file at any
// time, so it is opened for reading only through location, and its path is never used again.
func (h *holderSearch) visitLocation(holder string, location int, openErr error) {
	if h.recordError(holder, openErr); openErr != nil {
		return
	}
	defer unix.Close(location)
	inode := h.findNewNamespace(location, "")
	if inode == 0 {
		return
	}
	h.isVisited[inode] = true
	// This fails for the other types of namespace.
	handle, err := OpenHandle("/proc/self/fd/"+strconv.Itoa(location), nil)
	if err == nil {
		handle.Path = heldPathPrefix + holder
		err = h.scanner.addToIndex(handle)
		handle.Close()
	}
	h.recordError(holder, err)
}
