package wakeup

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// socket reads and writes with raw system calls, which do not wake sysmon. They never block, because
// package net makes every socket nonblocking.
type socket struct {
	net.Conn
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer holds the arguments and results of one direction's system call, so that a call allocates nothing.
type transfer struct {
	trap      uintptr
	buffer    []byte
	byteCount uintptr
	errno     syscall.Errno
	attempt   func(descriptor uintptr) (isDone bool)
}

// WrapSocket returns connection with a Read and a Write that wake no other thread.
// Neither may be called concurrently with itself.
func WrapSocket(connection *net.TCPConn) net.Conn {
	s := &socket{Conn: connection, reader: transfer{trap: syscall.SYS_READ}, writer: transfer{trap: syscall.SYS_WRITE}}
	s.raw, _ = connection.SyscallConn() // It fails only for a nil connection.
	s.reader.attempt, s.writer.attempt = s.reader.callKernel, s.writer.callKernel
	return s
}

func (t *transfer) callKernel(descriptor uintptr) (isDone bool) {
	for t.errno = syscall.EINTR; t.errno == syscall.EINTR; {
		t.byteCount, _, t.errno = syscall.RawSyscall(
			t.trap, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)))
	}
	return t.errno != syscall.EAGAIN
}

func (s *socket) Read(buffer []byte) (int, error) {
	s.reader.buffer = buffer
	err := s.raw.Read(s.reader.attempt)
	s.reader.buffer = nil
	switch {
	case err != nil || s.reader.errno != 0:
		return 0, s.describeFailure("read", err, s.reader.errno)
	case s.reader.byteCount == 0 && len(buffer) > 0:
		return 0, io.EOF
	}
	return int(s.reader.byteCount), nil
}

func (s *socket) Write(buffer []byte) (totalCount int, _ error) {
	defer func() { s.writer.buffer = nil }()
	for ; totalCount < len(buffer); totalCount += int(s.writer.byteCount) {
		s.writer.buffer = buffer[totalCount:]
		if err := s.raw.Write(s.writer.attempt); err != nil || s.writer.errno != 0 {
			return totalCount, s.describeFailure("write", err, s.writer.errno)
		}
	}
	return totalCount, nil
}

// describeFailure returns the error that package net would. pollErr is a deadline's or a Close's, or nil.
func (s *socket) describeFailure(operation string, pollErr error, errno syscall.Errno) error {
	cause := os.NewSyscallError(operation, errno)
	if pollErr != nil {
		cause = errors.Unwrap(pollErr)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: cause}
}
