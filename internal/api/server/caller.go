package server

import (
	"syscall"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"
)

// Caller is the other end of a request's connection.
type Caller struct{ raw syscall.RawConn }

// GetCaller returns the caller of request.
func GetCaller(request *fasthttp.RequestCtx) Caller { return Caller{request.Conn().(*connection).raw} }

// IsDisconnected reports whether the caller has closed its connection. It is false
// for one that has closed only its sending side.
func (c Caller) IsDisconnected() bool {
	if c.raw == nil {
		return false
	}
	descriptors := make([]unix.PollFd, 1)
	err := c.raw.Control(func(descriptor uintptr) {
		descriptors[0].Fd = int32(descriptor)
		_, _ = unix.Poll(descriptors, 0) // It can be interrupted only if there is no event.
	})
	return err != nil || descriptors[0].Revents&unix.POLLHUP != 0
}
