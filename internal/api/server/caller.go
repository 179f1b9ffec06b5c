package server

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Caller is the other end of a request's connection.
type Caller struct{ connection net.Conn }

// IsDisconnected reports whether the caller has closed its connection. It is false
// for one that has closed only its sending side.
func (c Caller) IsDisconnected() bool {
	socket, hasDescriptor := c.connection.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return true
	}
	descriptors := make([]unix.PollFd, 1)
	err = raw.Control(func(descriptor uintptr) {
		descriptors[0].Fd = int32(descriptor)
		_, _ = unix.Poll(descriptors, 0) // It can be interrupted only if there is no event.
	})
	return err != nil || descriptors[0].Revents&unix.POLLHUP != 0
}
