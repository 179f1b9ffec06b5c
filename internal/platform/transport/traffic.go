package transport

import (
	"net"
	"sync"
	"sync/atomic"
)

// Traffic counts bytes at the socket, so it includes TLS handshakes and records.
type Traffic struct {
	BytesSent, BytesReceived uint64
	// FramesSent includes heartbeats.
	FramesSent uint64
	// BytesSentBySite omits datagrams, and the links that failed before the peer named its site.
	BytesSentBySite map[string]uint64
}

// Traffic returns the totals since Listen.
func (t *Transport) Traffic() Traffic {
	t.traffic.mutex.Lock()
	defer t.traffic.mutex.Unlock()
	bySite := make(map[string]uint64, len(t.traffic.sentBySite))
	for site, count := range t.traffic.sentBySite {
		bySite[site] = count.Load()
	}
	return Traffic{t.traffic.sent.Load(), t.traffic.received.Load(), t.traffic.sentFrames.Load(), bySite}
}

type trafficCounter struct {
	sent, received atomic.Uint64
	sentFrames     atomic.Uint64
	mutex          sync.Mutex
	sentBySite     map[string]*atomic.Uint64
}

func (c *trafficCounter) getSiteCounter(site string) *atomic.Uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sentBySite == nil {
		c.sentBySite = make(map[string]*atomic.Uint64)
	}
	if c.sentBySite[site] == nil {
		c.sentBySite[site] = new(atomic.Uint64)
	}
	return c.sentBySite[site]
}

// countedConn counts a socket's bytes, and limits each read and write to env.IdleTimeout.
type countedConn struct {
	net.Conn
	counter     *trafficCounter
	siteCounter atomic.Pointer[atomic.Uint64]
	// unattributed counts the sent bytes that siteCounter does not include yet.
	unattributed atomic.Uint64

	readDeadline, writeDeadline lazyDeadline
}

func (c *countedConn) Read(buffer []byte) (int, error) {
	if err := c.readDeadline.startOperation(); err != nil {
		return 0, err
	}
	count, err := c.Conn.Read(buffer)
	c.counter.received.Add(uint64(count))
	return count, err
}

func (c *countedConn) Write(buffer []byte) (int, error) {
	if err := c.writeDeadline.startOperation(); err != nil {
		return 0, err
	}
	count, err := c.Conn.Write(buffer)
	c.counter.sent.Add(uint64(count))
	c.unattributed.Add(uint64(count))
	c.attributeBytes()
	return count, err
}

func (c *countedConn) hasSite() bool { return c.siteCounter.Load() != nil }

func (c *countedConn) setSite(site string) {
	if site != "" {
		c.siteCounter.Store(c.counter.getSiteCounter(site))
		c.attributeBytes()
	}
}

func (c *countedConn) attributeBytes() {
	if siteCounter := c.siteCounter.Load(); siteCounter != nil {
		siteCounter.Add(c.unattributed.Swap(0))
	}
}
