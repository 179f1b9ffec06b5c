package transport

import "net"

// maxComputingHandshakeCount limits the inbound handshakes that use a processor. Without
// it, a local request queues behind the cryptography of every host that dials.
const maxComputingHandshakeCount = 2

// computeLimit is a semaphore. No holder waits for the network, so a slow dialer delays no other.
type computeLimit chan struct{}

func (l computeLimit) acquirePermit() { l <- struct{}{} }

func (l computeLimit) releasePermit() { <-l }

// limitedConn releases its handshake's permit during each read and write.
type limitedConn struct {
	net.Conn
	// limit is nil outside runHandshake.
	limit computeLimit
}

// runHandshake calls handshake with a permit of limit. No other goroutine may use c meanwhile.
func (c *limitedConn) runHandshake(limit computeLimit, handshake func() error) error {
	limit.acquirePermit()
	defer limit.releasePermit()
	c.limit = limit
	defer func() { c.limit = nil }()
	return handshake()
}

func (c *limitedConn) Read(buffer []byte) (int, error) {
	if c.limit != nil {
		c.limit.releasePermit()
		defer c.limit.acquirePermit()
	}
	return c.Conn.Read(buffer)
}

func (c *limitedConn) Write(buffer []byte) (int, error) {
	if c.limit != nil {
		c.limit.releasePermit()
		defer c.limit.acquirePermit()
	}
	return c.Conn.Write(buffer)
}
