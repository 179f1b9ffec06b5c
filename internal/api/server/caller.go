package server

import (
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sys/unix"
)

// Caller is the other end of a request's connection. Only IsDisconnected is valid after the handler returns.
type Caller struct{ connection *connection }

// GetCaller returns the caller of request.
func GetCaller(request *fasthttp.RequestCtx) Caller { return Caller{request.Conn().(*connection)} }

// IsDisconnected reports whether the caller has closed its connection. It is false
// for one that has closed only its sending side.
func (c Caller) IsDisconnected() bool { return c.connection.poller.pollEvents()&unix.POLLHUP != 0 }

// GetQueueTime returns how long the request waited in the socket, or 0 if the caller has not stated its send time.
func (c Caller) GetQueueTime() time.Duration { return c.connection.queueTime }

// MeasureDelays returns the time since the request arrived, without pauses of the
// process, and a running total of those pauses.
func (c Caller) MeasureDelays() (latency, totalPausedTime time.Duration) {
	now, totalPausedTime := c.connection.table.clock.readTime()
	return now - c.connection.arrival, totalPausedTime
}
