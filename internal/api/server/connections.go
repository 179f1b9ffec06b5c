package server

import (
	"cmp"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxSmallReplyBytes is the size of a reply that counts toward no limit.
	maxSmallReplyBytes = 4 << 10
	// maxUnreadBytes limits the larger replies that callers have yet to read. The
	// newest is kept whatever its size.
	maxUnreadBytes = 32 << 20
	// streamedReplyBytes is the assumed memory of a streamed reply.
	streamedReplyBytes = 2 << 20
)

// Values of connection.idleOrder that are no position in the order.
const (
	busy    = 0
	evicted = -1
)

// connection is idle whenever the server waits for its caller: for a request, for
// the rest of one, or to read a reply.
type connection struct {
	net.Conn
	// input reads from Conn.
	input io.Reader
	table *connectionTable
	// idleOrder is greater for a connection that became idle later.
	idleOrder atomic.Int64
	// delivery, if not nil, awaits the write of the current reply.
	delivery atomic.Pointer[func(send func() (isSent bool))]

	// Only the goroutine that serves the connection uses the following fields.
	hasLargeReply               bool
	readDeadline, writeDeadline lazyDeadline
	poller                      *socketPoller
	// arrival is when the last input arrived, on the table's clock.
	arrival time.Duration
	// queueTime is the age of the current request when it was read, if its caller has stated the send time.
	queueTime time.Duration
	// hasEarlyInput means that the next Read returns input that preceded the accept.
	hasEarlyInput bool
	// isUnused means that no byte has arrived since the accept.
	isUnused bool
}

// connectionTable bounds the number of connections and the memory of their replies,
// by closing those that have been idle for longest.
type connectionTable struct {
	maxCount      int
	lastIdleOrder atomic.Int64
	clock         *arrivalClock

	mutex sync.Mutex
	open  map[*connection]struct{}
	// unread holds the size of each large reply that is being written.
	unread map[*connection]int
}

func newConnectionTable(maxCount int) *connectionTable {
	return &connectionTable{maxCount: maxCount, clock: newArrivalClock(), open: make(map[*connection]struct{}), unread: make(map[*connection]int)}
}

// addConnection returns nil if the table is full of busy connections.
func (t *connectionTable) addConnection(accepted net.Conn) *connection {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.open) >= t.maxCount && !t.evictOldestLocked() {
		return nil
	}
	added := &connection{Conn: accepted, input: accepted, table: t, poller: newSocketPoller(accepted)}
	added.readDeadline.setOnSocket, added.writeDeadline.setOnSocket = accepted.SetReadDeadline, accepted.SetWriteDeadline
	added.idleOrder.Store(t.lastIdleOrder.Add(1))
	t.open[added] = struct{}{}
	return added
}

func (t *connectionTable) evictOldest() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.evictOldestLocked()
}

func (t *connectionTable) evictOldestLocked() bool {
	for {
		var oldest *connection
		var oldestOrder int64
		for candidate := range t.open {
			if order := candidate.idleOrder.Load(); order > busy && (oldest == nil || order < oldestOrder) {
				oldest, oldestOrder = candidate, order
			}
		}
		if oldest == nil {
			return false
		}
		if t.evictLocked(oldest, oldestOrder) {
			return true
		}
	}
}

// evictLocked closes candidate, unless it has begun a request since it had idleOrder.
func (t *connectionTable) evictLocked(candidate *connection, idleOrder int64) bool {
	if idleOrder <= busy || !candidate.idleOrder.CompareAndSwap(idleOrder, evicted) {
		return false
	}
	delete(t.open, candidate)
	delete(t.unread, candidate)
	_ = candidate.Conn.Close()
	return true
}

func (t *connectionTable) addLargeReply(owner *connection, byteCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	totalBytes := byteCount
	others := make([]*connection, 0, len(t.unread))
	for other, otherBytes := range t.unread {
		others, totalBytes = append(others, other), totalBytes+otherBytes
	}
	if totalBytes > maxUnreadBytes {
		slices.SortFunc(others, func(left, right *connection) int { return cmp.Compare(left.idleOrder.Load(), right.idleOrder.Load()) })
	}
	for ; totalBytes > maxUnreadBytes && len(others) > 0; others = others[1:] {
		totalBytes -= t.unread[others[0]]
		t.evictLocked(others[0], others[0].idleOrder.Load())
	}
	t.unread[owner] = byteCount
}

// beginRequest returns false if the connection has been evicted.
func (c *connection) beginRequest() bool {
	c.finishBufferedDelivery()
	c.releaseLargeReply()
	order := c.idleOrder.Load()
	return order != evicted && c.idleOrder.CompareAndSwap(order, busy)
}

// endRequest follows a successful beginRequest, and precedes the write of the reply.
func (c *connection) endRequest(replyBytes int) {
	c.idleOrder.Store(c.table.lastIdleOrder.Add(1))
	if c.hasLargeReply = replyBytes > maxSmallReplyBytes; c.hasLargeReply {
		c.table.addLargeReply(c, replyBytes)
	}
}

func (c *connection) releaseLargeReply() {
	if c.hasLargeReply {
		c.hasLargeReply = false
		c.table.mutex.Lock()
		defer c.table.mutex.Unlock()
		delete(c.table.unread, c)
	}
}

// Read follows the write of the previous reply.
func (c *connection) Read(buffer []byte) (int, error) {
	growStack(0)
	c.finishBufferedDelivery()
	c.releaseLargeReply()
	count, err := c.input.Read(buffer)
	for count == 0 && c.readDeadline.extendAfterTimeout(err, c.poller, unix.POLLIN) {
		count, err = c.input.Read(buffer)
	}
	if c.isUnused {
		if count == 0 {
			return 0, io.EOF // For any other error, fasthttp writes a reply to no request.
		}
		c.isUnused = false
		_ = c.SetReadDeadline(time.Now().Add(transferTimeout)) // The next Read reports a closed socket.
	}
	if count > 0 && !c.hasEarlyInput {
		c.arrival = c.table.clock.estimateArrival()
	}
	c.hasEarlyInput = false
	return count, err
}

func (c *connection) Write(buffer []byte) (int, error) {
	count := c.deliverReply(buffer)
	for count < len(buffer) {
		writtenCount, err := c.Conn.Write(buffer[count:])
		if count += writtenCount; err != nil && !c.writeDeadline.extendAfterTimeout(err, c.poller, unix.POLLOUT) {
			return count, err
		}
	}
	return count, nil
}

// SetReadDeadline gives an unused connection idleTimeout. fasthttp counts the transferTimeout of a first request from the accept.
func (c *connection) SetReadDeadline(deadline time.Time) error {
	if c.isUnused {
		deadline = time.Now().Add(idleTimeout)
	}
	return c.readDeadline.setDeadline(deadline)
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	return c.writeDeadline.setDeadline(deadline)
}

func (c *connection) Close() error {
	c.finishDelivery(func() bool { return false })
	c.table.mutex.Lock()
	delete(c.table.open, c)
	delete(c.table.unread, c)
	c.table.mutex.Unlock()
	return c.Conn.Close()
}
