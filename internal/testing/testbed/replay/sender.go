package replay

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"ringlet/internal/testing/testbed/history"
	"ringlet/internal/testing/testbed/localapi"
	"ringlet/internal/testing/testbed/trace"
)

const (
	// maxConnectionsPerHost admits a whole burst at once. Further requests wait in
	// the sender, and the wait counts toward their latency.
	maxConnectionsPerHost = 512
	// idleConnectionsPerHost stay open outside bursts.
	idleConnectionsPerHost = 2
)

// sender sends one host's requests over a pool of connections: concurrently
// for different containers, and in order for each container. No method blocks
// on a socket.
type sender struct {
	host          *hostDriver
	loop          *eventLoop
	getSocketPath func() string
	// isInBurst keeps the connections that were opened for a burst.
	isInBurst atomic.Bool

	mutex           sync.Mutex
	connections     map[*connection]bool
	idleConnections []*connection
	backlog         []history.Record // requests that wait for a connection
	inFlight        map[string]inFlightRequest
	// isLive is true for each running container, and false for each that has
	// ended but whose release the daemon has not acknowledged.
	isLive map[string]bool
}

type inFlightRequest struct {
	scheduled history.Microseconds
	followers []history.Record // later requests for the same container
}

func newSender(host *hostDriver, loop *eventLoop, getSocketPath func() string) *sender {
	return &sender{
		host: host, loop: loop, getSocketPath: getSocketPath,
		connections: map[*connection]bool{}, inFlight: map[string]inFlightRequest{}, isLive: map[string]bool{},
	}
}

func (s *sender) submitRequest(request history.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.submitLocked(request)
}

func (s *sender) submitLocked(request history.Record) {
	if earlier, exists := s.inFlight[request.Container]; exists {
		request.IsQueued = true
		earlier.followers = append(earlier.followers, request)
		s.inFlight[request.Container] = earlier
		return
	}
	s.inFlight[request.Container] = inFlightRequest{scheduled: request.At}
	if len(s.idleConnections) == 0 && !s.addConnection() {
		request.IsQueued = true
		s.backlog = append(s.backlog, request)
		return
	}
	if c := s.popIdleConnection(); !c.sendRequest(request) {
		s.completeRequest(c, localapi.Reply{Outcome: localapi.NotSent})
	}
}

func (s *sender) popIdleConnection() *connection {
	last := s.idleConnections[len(s.idleConnections)-1]
	s.idleConnections = s.idleConnections[:len(s.idleConnections)-1]
	return last
}

func (s *sender) addConnection() bool {
	if len(s.connections) >= maxConnectionsPerHost || (len(s.connections) > 0 && !s.host.driver.budget.tryAcquire()) {
		return false
	}
	c := &connection{sender: s, descriptor: closedDescriptor}
	_ = c.openSocket() // the first request retries, and records a failure
	s.connections[c] = true
	s.idleConnections = append(s.idleConnections, c)
	return true
}

// completeRequest records reply to the request on c, then sends the next
// waiting request on c or marks it idle.
func (s *sender) completeRequest(c *connection, reply localapi.Reply) {
	for driver := s.host.driver; ; reply = (localapi.Reply{Outcome: localapi.NotSent}) {
		c.isBusy, c.request.Reply = false, reply
		c.request.Duration = driver.clock.getElapsed() - c.request.SentAt()
		driver.writer.Append(c.request)
		s.trackLocked(c.request)
		next, hasNext := s.popNextRequest(c.request.Container)
		if !hasNext {
			s.idleConnections = append(s.idleConnections, c)
			return
		}
		if c.sendRequest(next) {
			return
		}
	}
}

func (s *sender) popNextRequest(completedContainer string) (next history.Record, hasNext bool) {
	if followers := s.inFlight[completedContainer].followers; len(followers) > 0 {
		s.inFlight[completedContainer] = inFlightRequest{followers[0].At, followers[1:]}
		return followers[0], true
	}
	delete(s.inFlight, completedContainer)
	if hasNext = len(s.backlog) > 0; hasNext {
		next, s.backlog = s.backlog[0], s.backlog[1:]
	}
	return next, hasNext
}

// expireRequests counts elapsed toward the timeout of each request in flight.
// Time in which the daemon is paused does not count: after a timeout, a request
// could take effect out of order.
func (s *sender) expireRequests(elapsed time.Duration) {
	if s.host.getState() == paused {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if c.waitTime += elapsed; c.isBusy && c.waitTime > localapi.RequestTimeout {
			c.closeSocket()
			s.completeRequest(c, localapi.Reply{Outcome: localapi.Timeout})
		}
	}
}

// trackRequest updates the set of containers from a request sent by an earlier driver.
func (s *sender) trackRequest(completed history.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.trackLocked(completed)
}

func (s *sender) trackLocked(completed history.Record) {
	if completed.Op == trace.Release && completed.Outcome == localapi.OK {
		delete(s.isLive, completed.Container)
	} else {
		s.isLive[completed.Container] = completed.Op == trace.Allocate
	}
}

// releaseContainers repeats each unacknowledged release, as a container runtime
// does. With shouldIncludeLive it also ends the running containers.
func (s *sender) releaseContainers(shouldIncludeLive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := s.host.driver.clock.getElapsed()
	for container, isLive := range s.isLive {
		if _, isInFlight := s.inFlight[container]; !isInFlight && (shouldIncludeLive || !isLive) {
			s.submitLocked(history.Record{Op: trace.Release, Host: s.host.name, Container: container, At: now, IsSynthetic: true})
		}
	}
}

// findOldestRequest returns when the oldest unanswered request was scheduled.
func (s *sender) findOldestRequest() (scheduled history.Microseconds, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, request := range s.inFlight {
		if !exists || request.scheduled < scheduled {
			scheduled, exists = request.scheduled, true
		}
	}
	return scheduled, exists
}

func (s *sender) waitUntilIdle(ctx context.Context) {
	for {
		if _, isBusy := s.findOldestRequest(); !isBusy || !sleepFor(ctx, idlePollInterval) {
			return
		}
	}
}

// openConnections grows the pool to count, as far as the budget allows. It
// takes the lock once per connection, so that requests can pass in between.
func (s *sender) openConnections(count int) {
	for isGrowing := true; isGrowing; {
		s.mutex.Lock()
		isGrowing = len(s.connections) < count && s.addConnection()
		s.mutex.Unlock()
	}
}

func (s *sender) closeIdleConnections(keepCount int) {
	for s.closeIdleConnection(keepCount) {
		runtime.Gosched()
	}
}

func (s *sender) closeIdleConnection(keepCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.idleConnections) <= keepCount {
		return false
	}
	c := s.popIdleConnection()
	c.closeSocket()
	if delete(s.connections, c); len(s.connections) > 0 {
		s.host.driver.budget.releaseConnection()
	}
	return true
}
