package server

import (
	"bytes"
	"net"
	"net/url"
	"syscall"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"

	"ringlet/internal/api"
)

// SkipCancelledAllocations makes the server refuse to allocate for an ID that
// starts with idPrefix if the caller has already disconnected. Such a request has
// timed out in the socket of a paused daemon, and would take effect after the
// release that the caller sent next. It must follow AddAllocationRoutes.
func (s *Server) SkipCancelledAllocations(idPrefix string) {
	allocate := s.routes[api.AllocationPrefix][fasthttp.MethodPut]
	targetPrefix := []byte(api.AllocationPrefix + url.PathEscape(idPrefix))
	s.AddRoute(fasthttp.MethodPut, api.AllocationPrefix, func(request *fasthttp.RequestCtx) error {
		if bytes.HasPrefix(request.Request.Header.RequestURI(), targetPrefix) && isDisconnected(request.Conn()) {
			return api.NewError(api.OperationFailed, "the caller has disconnected")
		}
		return allocate(request)
	})
}

// isDisconnected is false for a peer that has closed only its sending side.
func isDisconnected(connection net.Conn) bool {
	socket, hasDescriptor := connection.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return false
	}
	descriptors := make([]unix.PollFd, 1)
	err = raw.Control(func(descriptor uintptr) {
		descriptors[0].Fd = int32(descriptor)
		_, _ = unix.Poll(descriptors, 0) // It can be interrupted only if there is no event.
	})
	return err == nil && descriptors[0].Revents&unix.POLLHUP != 0
}
