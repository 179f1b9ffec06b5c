package netns

import (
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

// readOwnerInode returns the inode of the user namespace that owns the namespace, or zero if the caller may not see it.
func (h *Handle) readOwnerInode() uint64 {
	var status unix.Stat_t
	if owner, err := unix.IoctlRetInt(h.Descriptor, unix.NS_GET_USERNS); err == nil {
		_ = unix.Fstat(owner, &status)
		_ = unix.Close(owner)
	}
	return status.Ino
}

// Close releases the namespace.
func (h *Handle) Close() {
	h.Socket.Close()
	_ = unix.Close(h.Descriptor)
}
