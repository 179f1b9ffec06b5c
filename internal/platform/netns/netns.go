// Package netns inspects the IPv4 addresses of other network namespaces.
//
// It never keeps a namespace open, since that would keep its interfaces alive.
// The CNI plugin links this package, so it uses syscall instead of net.
package netns

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
)

const currentThreadPath = "/proc/thread-self/ns/net"

// ErrNotVisible means that a path does not refer to the expected namespace: the
// namespace is gone, or it is mounted in another mount namespace.
var ErrNotVisible = errors.New("the network namespace is not visible")

// Reference identifies a network namespace. The zero value refers to none.
type Reference struct {
	Path  string `json:"path"`
	Inode uint64 `json:"inode"`
	// Cookie, unlike Inode, is never reused within a boot. It is zero if it is unknown.
	Cookie uint64 `json:"cookie,omitempty"`
}

// Identify is Resolve with the Cookie, which requires CAP_SYS_ADMIN and Linux 5.14.
func Identify(path string) (Reference, error) {
	reference, err := Resolve(path)
	if err == nil {
		_ = reference.runInside(func() error {
			socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
			if err != nil {
				return err
			}
			reference.Cookie, _ = unix.GetsockoptUint64(socket, unix.SOL_SOCKET, unix.SO_NETNS_COOKIE)
			return unix.Close(socket)
		})
	}
	return reference, err
}

// Resolve returns a reference to the namespace at path, or ErrNotVisible.
func Resolve(path string) (Reference, error) {
	file, inode, err := openNamespace(path)
	if err != nil {
		return Reference{}, err
	}
	return Reference{Path: path, Inode: inode}, file.Close()
}

// MayBeHidden reports whether the namespace could be mounted at its path in
// another mount namespace: the caller either lacks the path's directory, or sees
// the mount point without a mount.
func (r Reference) MayBeHidden() bool {
	if _, err := Resolve(r.Path); err == nil || strings.HasPrefix(r.Path, "/proc/") {
		return false
	}
	_, directoryErr := os.Stat(filepath.Dir(r.Path))
	_, pathErr := os.Stat(r.Path)
	return directoryErr != nil || pathErr == nil
}

// ListMounted returns the namespaces that are mounted in directory.
func ListMounted(directory string) ([]Reference, error) {
	entries, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var references []Reference
	for _, entry := range entries {
		reference, err := Resolve(filepath.Join(directory, entry.Name()))
		if err == nil {
			references = append(references, reference)
		} else if !errors.Is(err, ErrNotVisible) {
			return nil, err
		}
	}
	return references, nil
}

// IndexProcessNamespaces returns, by inode, the namespaces of the processes that
// the caller may inspect. A process keeps its namespace alive after the
// namespace's path has been unmounted.
func IndexProcessNamespaces() (map[uint64]Reference, error) {
	entries, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	references := make(map[uint64]Reference)
	for _, entry := range entries {
		path := "/proc/" + entry.Name() + "/ns/net"
		var status unix.Stat_t
		if unix.Stat(path, &status) == nil {
			references[status.Ino] = Reference{Path: path, Inode: status.Ino}
		}
	}
	return references, nil
}

func openNamespace(path string) (file *os.File, inode uint64, err error) {
	file, err = os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || errors.Is(err, unix.ENOTDIR) {
		return nil, 0, ErrNotVisible
	} else if err != nil {
		return nil, 0, err
	}
	var status unix.Stat_t
	var filesystem unix.Statfs_t
	err = errors.Join(unix.Fstat(int(file.Fd()), &status), unix.Fstatfs(int(file.Fd()), &filesystem))
	if err == nil && filesystem.Type != unix.NSFS_MAGIC {
		err = ErrNotVisible
	}
	if err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, status.Ino, nil
}

// runInside calls action on a thread that is in the namespace. Entering another
// namespace requires CAP_SYS_ADMIN.
func (r Reference) runInside(action func() error) error {
	target, targetInode, err := openNamespace(r.Path)
	if err != nil {
		return err
	}
	defer target.Close()
	if targetInode != r.Inode {
		return ErrNotVisible
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, originalInode, err := openNamespace(currentThreadPath)
	if err != nil {
		// The error is not wrapped: ErrNotVisible would describe the wrong namespace.
		return fmt.Errorf("open %s: %s", currentThreadPath, err.Error())
	}
	defer original.Close()
	if originalInode == targetInode {
		return action()
	}
	if err := unix.Setns(int(target.Fd()), unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter network namespace %q: %w", r.Path, err)
	}
	actionErr := action()
	if err := unix.Setns(int(original.Fd()), unix.CLONE_NEWNET); err != nil {
		// The extra lock keeps other goroutines off a thread in the wrong namespace.
		runtime.LockOSThread()
		return fmt.Errorf("leave network namespace %q: %w", r.Path, err)
	}
	return actionErr
}
