package apiserver

import (
	"net"
	"runtime"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// usesDirectWait is off until it has been measured. See journal/local-path.md.
const usesDirectWait = false

// directWaitMilliseconds exceeds the interval between the requests of a deploy.
const directWaitMilliseconds = 3

// directWaiter lets the only active connection wait for its next request in
// poll(2). A return from Go's poller would first wake two other threads.
type directWaiter struct {
	lastReader atomic.Pointer[directConnection]
	// isWaiting limits the wait, which occupies a processor, to one connection.
	isWaiting atomic.Bool
}

type directConnection struct {
	net.Conn
	socket syscall.RawConn
	waiter *directWaiter
	// isSequential means that no other connection read between this one's last two reads.
	isSequential bool
}

func (w *directWaiter) wrapConnection(connection net.Conn) net.Conn {
	// The wait and an fdatasync must leave a processor for other work.
	if unixConnection, isUnix := connection.(*net.UnixConn); usesDirectWait && isUnix && runtime.GOMAXPROCS(0) > 2 {
		if socket, err := unixConnection.SyscallConn(); err == nil {
			return &directConnection{Conn: connection, socket: socket, waiter: w}
		}
	}
	return connection
}

func (c *directConnection) Read(buffer []byte) (int, error) {
	if c.isSequential && c.waiter.lastReader.Load() == c && c.waiter.isWaiting.CompareAndSwap(false, true) {
		// After an error or a timeout, the read below waits in Go's poller.
		_ = c.socket.Control(func(descriptor uintptr) {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, directWaitMilliseconds)
		})
		c.waiter.isWaiting.Store(false)
	}
	byteCount, err := c.Conn.Read(buffer)
	c.isSequential = c.waiter.lastReader.Swap(c) == c
	return byteCount, err
}
