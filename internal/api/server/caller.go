package server

import (
	"syscall"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"
)

// Caller is the other end of a request's connection. It is valid until the handler returns.
type Caller struct{ connection *connection }

// GetCaller returns the caller of request.
func GetCaller(request *fasthttp.RequestCtx) Caller { return Caller{request.Conn().(*connection)} }

// IsDisconnected reports whether the caller has closed its connection. It is false
// for one that has closed only its sending side.
func (c Caller) IsDisconnected() bool { return pollSocket(c.connection.raw)&unix.POLLHUP != 0 }

// MeasureDelays returns the latency that the caller would see if the handler replied now, without
// pauses of the process, and a running total of those pauses. On a starved machine
// a reply waits for the CPU about as long as its request did.
func (c Caller) MeasureDelays() (latency, totalPausedTime time.Duration) {
	now, totalPausedTime := c.connection.table.clock.readTime()
	return now - c.connection.arrival + c.connection.queueTime, totalPausedTime
}

// pollSocket returns the current events of socket, which may be nil.
func pollSocket(socket syscall.RawConn) int16 {
	if socket == nil {
		return 0
	}
	descriptors := []unix.PollFd{{Events: unix.POLLIN}}
	err := socket.Control(func(descriptor uintptr) {
		descriptors[0].Fd = int32(descriptor)
		_, _ = unix.Poll(descriptors, 0) // It can be interrupted only if there is no event.
	})
	if err != nil {
		return unix.POLLHUP
	}
	return descriptors[0].Revents
}

// getRawSocket returns nil for a connection or listener without a descriptor.
func getRawSocket(socket any) (raw syscall.RawConn) {
	if withDescriptor, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		raw, _ = withDescriptor.SyscallConn() // It fails only for a nil socket.
	}
	return raw
}
