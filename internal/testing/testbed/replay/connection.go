package replay

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

const (
	closedDescriptor = -1
	minReadBytes     = 512
)

// connection is a non-blocking socket that carries one request at a time. Its
// sender's mutex guards it.
type connection struct {
	sender     *sender
	descriptor int
	buffer     []byte // the encoded request, then the part of the reply received so far

	isBusy   bool
	request  history.Record
	waitTime time.Duration
}

func (c *connection) openSocket() error {
	descriptor, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	c.descriptor = descriptor
	// A Unix socket connects or fails at once.
	if err = unix.Connect(descriptor, &unix.SockaddrUnix{Name: c.sender.getSocketPath()}); err == nil {
		err = c.sender.loop.watchConnection(c)
	}
	if err != nil {
		c.closeSocket()
	}
	return err
}

func (c *connection) closeSocket() {
	if c.descriptor != closedDescriptor {
		c.sender.loop.unwatchConnection(c)
		_ = unix.Close(c.descriptor)
		c.descriptor = closedDescriptor
	}
}

// sendRequest returns false if the daemon did not receive all of request.
func (c *connection) sendRequest(request history.Record) bool {
	c.request, c.isBusy, c.waitTime = request, true, 0
	c.request.Lag = c.sender.host.driver.clock.getElapsed() - request.At
	switch {
	case request.Op == trace.Release:
		c.buffer = localapi.AppendRelease(c.buffer[:0], request.Container)
	case request.IsConfigured:
		c.buffer = localapi.AppendImport(c.buffer[:0], request.Container, request.Claimed)
	case request.Pool != "":
		c.buffer = localapi.AppendPoolAllocation(c.buffer[:0], request.Container, request.Pool, request.Claimed)
	default:
		c.buffer = localapi.AppendAllocation(c.buffer[:0], request.Container, request.Claimed)
	}
	if request.Op == trace.Allocate {
		c.buffer = localapi.RequestTiming(c.buffer)
	}
	// A write to a socket that the daemon has closed fails, so it is safe to repeat.
	isSent := (c.descriptor != closedDescriptor && c.writeBuffer()) || (c.openSocket() == nil && c.writeBuffer())
	c.buffer = c.buffer[:0]
	return isSent
}

func (c *connection) writeBuffer() bool {
	byteCount, _ := unix.Write(c.descriptor, c.buffer)
	if byteCount != len(c.buffer) {
		c.closeSocket()
	}
	return byteCount == len(c.buffer)
}

// receiveReply runs when the socket may be readable.
func (c *connection) receiveReply(decoder *localapi.Decoder) {
	c.sender.mutex.Lock()
	defer c.sender.mutex.Unlock()
	if c.descriptor == closedDescriptor {
		return
	}
	c.buffer = slices.Grow(c.buffer, minReadBytes)
	byteCount, err := unix.Read(c.descriptor, c.buffer[len(c.buffer):cap(c.buffer)])
	switch {
	case errors.Is(err, unix.EAGAIN):
	case !c.isBusy:
		c.closeSocket()
	case byteCount <= 0:
		c.closeSocket()
		c.sender.completeRequest(c, localapi.Reply{Outcome: localapi.ConnectionLost})
	default:
		c.buffer = c.buffer[:len(c.buffer)+byteCount]
		if reply, isComplete := decoder.DecodeReply(c.buffer, c.request.Op != trace.Release); isComplete {
			c.sender.completeRequest(c, reply)
		}
	}
}
