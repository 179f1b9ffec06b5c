package server

import (
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketPoller reads the current events of a socket, without allocating. Each
// request needs it twice. It is safe for concurrent use.
type socketPoller struct {
	mutex sync.Mutex
	// socket is nil for a connection without a descriptor.
	socket   syscall.RawConn
	request  unix.PollFd
	timeout  unix.Timespec
	callPoll func(descriptor uintptr)
}

// newSocketPoller takes a connection or a listener.
func newSocketPoller(socket any) *socketPoller {
	p := new(socketPoller)
	if withDescriptor, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		p.socket, _ = withDescriptor.SyscallConn() // It fails only for a nil socket.
	}
	p.callPoll = func(descriptor uintptr) {
		p.request = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN | unix.POLLOUT}
		// It does not block, and can be interrupted only if there is no event.
		_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&p.request)), 1, uintptr(unsafe.Pointer(&p.timeout)), 0, 0, 0)
	}
	return p
}

func (p *socketPoller) pollEvents() int16 {
	if p.socket == nil {
		return 0
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.socket.Control(p.callPoll) != nil {
		return unix.POLLHUP
	}
	return p.request.Revents
}
