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

// Close releases the namespace.
func (h *Handle) Close() {
	h.Socket.Close()
	_ = unix.Close(h.Descriptor)
}
