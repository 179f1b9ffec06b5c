package netns

import (
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"ringlet/internal/platform/rtnetlink"
)

// Handle keeps a namespace alive until Close. Only the short-lived CNI plugins use it.
type Handle struct {
	Reference
	Descriptor int
	// Socket configures the namespace from any thread.
	Socket rtnetlink.Socket
}

// OpenHandle opens the namespace at path, or returns ErrNotVisible. Its socket receives into buffer.
func OpenHandle(path string, buffer []byte) (*Handle, error) {
	descriptor, inode, err := openNamespace(path)
	if err != nil {
		return nil, err
	}
	handle := &Handle{Reference{Path: path, Inode: inode}, descriptor, rtnetlink.Socket{Descriptor: -1}}
	err = restoreNamespaceAfter(func() (err error) {
		if err = unix.Setns(descriptor, unix.CLONE_NEWNET); err == nil {
			handle.Socket, err = rtnetlink.Open(buffer)
		}
		return err
	})
	if err != nil {
		handle.Close()
		return nil, fmt.Errorf("enter network namespace %q: %w", path, err)
	}
	handle.Cookie = handle.Socket.GetCookie()
	return handle, nil
}

// isHostOwned reports whether the namespace belongs to the caller's user namespace or to one outside it.
// An unprivileged process can create only those of a nested user namespace.
func (h *Handle) isHostOwned() (bool, error) {
	owner, err := unix.IoctlRetInt(h.Descriptor, unix.NS_GET_USERNS)
	if errors.Is(err, unix.EPERM) {
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("read the owner of the network namespace %q: %w", h.Path, err)
	}
	defer unix.Close(owner)
	var ownerStatus, ownStatus unix.Stat_t
	if err := errors.Join(unix.Fstat(owner, &ownerStatus), unix.Stat("/proc/self/ns/user", &ownStatus)); err != nil {
		return false, fmt.Errorf("identify the owner of the network namespace %q: %w", h.Path, err)
	}
	return ownerStatus.Ino == ownStatus.Ino, nil
}

// Close releases the namespace.
func (h *Handle) Close() {
	h.Socket.Close()
	_ = unix.Close(h.Descriptor)
}
