// Package netns inspects the addresses of other network namespaces.
//
// It never keeps a namespace open, since that would keep its interfaces alive.
// The CNI plugin links this package, so it uses syscall instead of net.
package netns

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"runtime"
	"slices"

	"ringlet/internal/platform/rtnetlink"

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

// Resolve returns a reference to the namespace at path, or ErrNotVisible.
func Resolve(path string) (Reference, error) {
	descriptor, inode, err := openNamespace(path)
	if err != nil {
		return Reference{}, err
	}
	return Reference{Path: path, Inode: inode}, unix.Close(descriptor)
}

// Identify is Resolve with the Cookie, which requires CAP_SYS_ADMIN and Linux 5.14.
func Identify(path string) (Reference, error) {
	reference, err := Resolve(path)
	if err == nil {
		_ = reference.useSocket(nil, func(socket routeSocket) error {
			reference.Cookie = socket.GetCookie()
			return nil
		})
	}
	return reference, err
}

// CanInspect reports whether the caller sees the namespace at its path, and may enter it.
func (r Reference) CanInspect() bool {
	return r.useSocket(nil, func(routeSocket) error { return nil }) == nil
}

// RemoveAddress removes address from every interface that has it.
func (r Reference) RemoveAddress(address netip.Addr) error {
	return r.useSocket(make([]byte, rtnetlink.DatagramBytes), func(socket routeSocket) error {
		messages, err := dumpObjects(socket, unix.RTM_GETADDR, make([]byte, unix.SizeofIfAddrmsg), slices.Clone)
		for _, message := range messages {
			if parseAddress(message).Addr == address {
				err = errors.Join(err, socket.Send(rtnetlink.Request{Kind: unix.RTM_DELADDR, Payload: message}))
			}
		}
		return err
	})
}

// useSocket calls action with a socket of the namespace.
func (r Reference) useSocket(buffer []byte, action func(routeSocket) error) error {
	handle, err := r.openHandle(buffer)
	if err != nil {
		return err
	}
	defer handle.Close()
	return action(routeSocket{handle.Socket})
}

// openHandle returns ErrNotVisible unless Path still refers to the namespace.
func (r Reference) openHandle(buffer []byte) (*Handle, error) {
	handle, err := OpenHandle(r.Path, buffer)
	if err == nil && !r.mayEqual(handle.Reference) {
		handle.Close()
		return nil, ErrNotVisible
	}
	return handle, err
}

// mayEqual reports whether r and other can be the same namespace.
func (r Reference) mayEqual(other Reference) bool {
	hasCookies := r.Cookie != 0 && other.Cookie != 0
	return r.Inode == other.Inode && (!hasCookies || r.Cookie == other.Cookie)
}

// restoreNamespaceAfter runs action on a thread that it may move to other namespaces.
func restoreNamespaceAfter(action func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := unix.Open(currentThreadPath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return fmt.Errorf("open %s: %w", currentThreadPath, err)
	}
	defer unix.Close(original)
	// A thread that may not enter its own namespace could leave it and not return.
	if err := unix.Setns(original, unix.CLONE_NEWNET); err != nil {
		return fmt.Errorf("enter a network namespace: %w", err)
	}
	actionErr := action()
	if err := unix.Setns(original, unix.CLONE_NEWNET); err != nil {
		// The extra lock keeps other goroutines off a thread in the wrong namespace.
		runtime.LockOSThread()
		return fmt.Errorf("return to the original network namespace: %w", err)
	}
	return actionErr
}

func openNamespace(path string) (descriptor int, inode uint64, err error) {
	descriptor, err = unix.Open(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) || errors.Is(err, unix.ENOTDIR) {
		return 0, 0, ErrNotVisible
	} else if err != nil {
		return 0, 0, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	var status unix.Stat_t
	var filesystem unix.Statfs_t
	err = errors.Join(unix.Fstat(descriptor, &status), unix.Fstatfs(descriptor, &filesystem))
	if err == nil && filesystem.Type != unix.NSFS_MAGIC {
		err = ErrNotVisible
	}
	if err != nil {
		return 0, 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, status.Ino, nil
}
