package server

import (
	"errors"

	"golang.org/x/sys/unix"
)

// AwaitDelivery calls deliver once, after the handler has returned. Its argument send
// never blocks: it writes the reply, and reports false if the caller cannot receive it.
func (c Caller) AwaitDelivery(deliver func(send func() (isSent bool))) {
	c.connection.delivery.Store(&deliver)
}

func (c *connection) finishDelivery(send func() (isSent bool)) {
	if deliver := c.delivery.Swap(nil); deliver != nil {
		(*deliver)(send)
	}
}

// deliverReply returns the number of bytes of reply that a pending delivery has written.
func (c *connection) deliverReply(reply []byte) int {
	if c.delivery.Load() == nil || c.poller.socket == nil {
		return 0
	}
	count := 0
	c.finishDelivery(func() bool {
		var writeErr error
		err := c.poller.socket.Control(func(descriptor uintptr) { count, writeErr = unix.Write(int(descriptor), reply) })
		return err == nil && (writeErr == nil || errors.Is(writeErr, unix.EAGAIN))
	})
	return max(0, count)
}

// finishBufferedDelivery covers a reply that fasthttp holds back, because the caller has sent further requests.
func (c *connection) finishBufferedDelivery() {
	if c.delivery.Load() != nil {
		c.finishDelivery(func() bool { return !Caller{c}.IsDisconnected() })
	}
}
